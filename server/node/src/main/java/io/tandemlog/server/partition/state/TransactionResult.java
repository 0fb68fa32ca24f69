package io.tandemlog.server.partition.state;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.Vote;

/**
 * What remains of a finished transaction while its client may still repeat it.
 *
 * @param vote the answer to the other partitions
 * @param offsets the answer to the client, if this partition coordinated a commit. It is empty
 *     otherwise, and if a participant has lost or forgotten its offsets.
 */
@SuppressWarnings("ArrayRecordComponent")
public record TransactionResult(long sequence, long submitMicros, Vote vote, long[] offsets) {
  private static final int OVERHEAD_BYTES = 144;

  static TransactionResult read(ByteBuf input) {
    return new TransactionResult(
        Wire.readVarint(input), input.readLong(), Vote.read(input), Wire.readVarints(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, sequence);
    vote.toLogged().write(output.writeLong(submitMicros));
    Wire.writeVarints(output, offsets);
  }

  int getHeapBytes() {
    int reasonBytes =
        switch (vote.reason()) {
          case AbortReason.UsedKey key -> Long.BYTES * key.offsets().length;
          case AbortReason.Refusal refusal ->
              refusal.isFinal() ? OVERHEAD_BYTES + 2 * refusal.error().message().length() : 0;
        };
    return OVERHEAD_BYTES + reasonBytes + Long.BYTES * (offsets.length + vote.offsets().length);
  }
}
