package io.tandemlog.server.partition.backup;

import com.google.protobuf.ByteString;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.messages.StreamName;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A record's position in the order of an export. Its encoding sorts in the same order. */
@SuppressWarnings("ArrayRecordComponent")
record ExportPosition(byte[] stream, long offset) {
  private static final int SUFFIX_BYTES = 1 + Long.BYTES;

  /** No bytes stand for the start of the partition. */
  static ExportPosition decode(ByteString encoded) {
    if (encoded.isEmpty()) {
      return new ExportPosition(new byte[0], 0);
    } else if (encoded.size() < SUFFIX_BYTES) {
      throw new MalformedFrameException("an export position has only " + encoded.size() + " bytes");
    }
    return new ExportPosition(
        encoded.substring(0, encoded.size() - SUFFIX_BYTES).toByteArray(),
        encoded.substring(encoded.size() - Long.BYTES).asReadOnlyByteBuffer().getLong());
  }

  ByteString encode() {
    return ByteString.copyFrom(
        ByteBuffer.allocate(stream.length + SUFFIX_BYTES)
            .put(stream)
            .put((byte) 0)
            .putLong(offset)
            .flip());
  }

  boolean isAbove(StreamName name, long recordOffset) {
    int order = Arrays.compareUnsigned(stream, name.getBytes());
    return order > 0 || (order == 0 && offset > recordOffset);
  }
}
