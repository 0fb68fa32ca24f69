package io.tandemlog.server.kernel;

import com.google.protobuf.ByteString;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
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
