package io.tandemlog.simulator.scenarios;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.FieldTag;
import io.tandemlog.protocol.TaggedFields;
import io.tandemlog.protocol.Wire;
import io.tandemlog.protocol.ZstdFrames;
import java.util.List;

/** The fields of a COMMIT that appends {@code frame} to each stream, and declares it compressed. */
@SuppressWarnings("ArrayRecordComponent")
record CompressedCommit(
    long sequence, String key, List<String> streams, byte[] frame, int codec, long dataLength) {
  static byte[] compressZeros(int length) {
    return ZstdFrames.compress(new byte[length], 0, length);
  }

  RawClient.Commit toCommit() {
    return new RawClient.Commit(sequence, 0, sequence - 1, key, "", streams);
  }

  void writeBody(ByteBuf output, long submitMicros) {
    toCommit().writeBody(output, submitMicros, frame);
    TaggedFields.writeField(
        output,
        FieldTag.COMMIT_COMPRESSED_RECORDS,
        value -> {
          Wire.writeVarint(value, streams.size());
          for (int index = 0; index < streams.size(); index++) {
            Wire.writeVarint(value.writeByte(index).writeByte(codec), dataLength);
          }
        });
  }
}
