package io.tandemlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A stream's metadata: an immutable map that takes no more memory than its encoding. */
public final class StreamMetadata extends AbstractMap<String, String> {
  public static final StreamMetadata EMPTY = new StreamMetadata(new byte[0]);

  /** Pairs of {@code name:string value:string}, ascending by the bytes of their names. */
  private final byte[] encoded;

  private StreamMetadata(byte[] encoded) {
    this.encoded = encoded;
  }

  public static StreamMetadata copyOf(Map<String, String> values) {
    Map<byte[], String> sorted = new TreeMap<>(Arrays::compareUnsigned);
    values.forEach((name, value) -> sorted.put(name.getBytes(UTF_8), value));
    ByteBuf output = Unpooled.buffer();
    sorted.forEach(
        (name, value) -> {
          Wire.writeBytes(output, name);
          Wire.writeString(output, value);
        });
    return new StreamMetadata(ByteBufUtil.getBytes(output));
  }

  /**
   * Retains {@code encoded}.
   *
   * @throws MalformedFrameException unless it has pairs of UTF-8 strings with ascending names
   */
  public static StreamMetadata decode(byte[] encoded) {
    byte[] previousName = null;
    for (ByteBuf input = Unpooled.wrappedBuffer(encoded); input.isReadable(); ) {
      byte[] name = readText(input);
      readText(input);
      if (previousName != null && Arrays.compareUnsigned(previousName, name) >= 0) {
        throw new MalformedFrameException("the names of the metadata are not ascending");
      }
      previousName = name;
    }
    return encoded.length == 0 ? EMPTY : new StreamMetadata(encoded);
  }

  /** Returns the encoding, which the caller must not change. */
  public byte[] getEncoded() {
    return encoded;
  }

  @Override
  public boolean isEmpty() {
    return encoded.length == 0;
  }

  @Override
  public Set<Entry<String, String>> entrySet() {
    Map<String, String> values = new LinkedHashMap<>();
    for (ByteBuf input = Unpooled.wrappedBuffer(encoded); input.isReadable(); ) {
      values.put(Wire.readString(input), Wire.readString(input));
    }
    return Collections.unmodifiableMap(values).entrySet();
  }

  private static byte[] readText(ByteBuf input) {
    byte[] text = Wire.readBytes(input);
    if (!Utf8.isValid(text, 0, text.length)) {
      throw new MalformedFrameException("the metadata is not valid UTF-8");
    }
    return text;
  }
}
