package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import java.util.ArrayList;
import java.util.List;

/** Reads a value from a message. It has no side effects, so its failure can only mean bad input. */
@FunctionalInterface
public interface Decoder<T> {
  T read(ByteBuf input);

  /** Calls {@link #read}, and reports bad input as a {@link MalformedMessageException}. */
  default T decode(ByteBuf input) {
    try {
      return read(input);
    } catch (MalformedFrameException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedMessageException(e);
    }
  }

  /** Returns a decoder that also fails if bytes remain after the value. */
  default Decoder<T> rejectTrailingBytes() {
    return input -> {
      T value = read(input);
      checkEnd(input);
      return value;
    };
  }

  static void checkEnd(ByteBuf input) {
    if (input.isReadable()) {
      throw new MalformedMessageException(input.readableBytes() + " bytes follow the last field");
    }
  }

  /** Reads a count, and then that many elements. */
  static <E> List<E> readList(ByteBuf input, Decoder<E> elementDecoder) {
    List<E> elements = new ArrayList<>();
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      elements.add(elementDecoder.read(input));
    }
    return List.copyOf(elements);
  }

  /** Reads elements up to the end of {@code input}. */
  static <E> List<E> readRemaining(ByteBuf input, Decoder<E> elementDecoder) {
    List<E> elements = new ArrayList<>();
    while (input.isReadable()) {
      elements.add(elementDecoder.read(input));
    }
    return elements;
  }
}
