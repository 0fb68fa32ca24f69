package io.tandemlog.server.kernel;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tandemlog.protocol.MalformedFrameException;

/** Parses Protocol Buffers. See {@code docs/internals/formats.md}. */
public final class Protos {
  private Protos() {}

  /**
   * Parses {@code bytes} from {@code offset} to the end.
   *
   * @throws MalformedFrameException if they are invalid, or have an unknown field at any depth,
   *     which this build would otherwise ignore and drop
   */
  public static <P extends Message> P parse(Parser<P> parser, byte[] bytes, int offset) {
    P message = parseKnownFields(parser, bytes, offset);
    // Unlike a walk over the fields, comparing the sizes needs no reflection and no descriptors.
    int unknownBytes = bytes.length - offset - message.getSerializedSize();
    if (unknownBytes != 0) {
      throw new MalformedFrameException(
          "%s has %d bytes of fields that this build does not know"
              .formatted(message.getClass().getSimpleName(), unknownBytes));
    }
    return message;
  }

  /** Consumes the rest of {@code input}, and parses it as {@link #parse} does. */
  public static <P extends Message> P read(Parser<P> parser, ByteBuf input) {
    return parse(parser, readRemaining(input), 0);
  }

  /**
   * Like {@link #read}, but ignores unknown fields. Only for messages that inform, and are not
   * stored.
   */
  public static <P extends Message> P readKnownFields(Parser<P> parser, ByteBuf input) {
    return parseKnownFields(parser, readRemaining(input), 0);
  }

  private static byte[] readRemaining(ByteBuf input) {
    return ByteBufUtil.getBytes(input.readSlice(input.readableBytes()));
  }

  private static <P extends Message> P parseKnownFields(
      Parser<P> parser, byte[] bytes, int offset) {
    try {
      return DiscardUnknownFieldsParser.wrap(parser)
          .parseFrom(bytes, offset, bytes.length - offset);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedFrameException("invalid Protocol Buffers message: " + e.getMessage());
    }
  }

  /** Returns {@code prefix}, followed by the encoding of {@code message}. */
  public static byte[] encodeWithPrefix(byte[] prefix, Message message) {
    return ByteString.copyFrom(prefix).concat(message.toByteString()).toByteArray();
  }
}
