package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.MalformedMessageException;

/** Why a transaction aborted. The encoding is the status and fields of a COMMIT_RESULT frame. */
public sealed interface AbortReason {
  /** Stands for every retryable reason once the leader that knew it has dropped it. */
  AbortReason UNKNOWN =
      new Refusal(ErrorDetail.of(ErrorCode.ABORTED, "the transaction was aborted during recovery"));

  /** Returns whether a retry would fail too. Only such a reason is logged. */
  boolean isFinal();

  void write(ByteBuf output);

  static AbortReason read(ByteBuf input) {
    int status = input.readUnsignedByte();
    return switch (status) {
      case CommitStatus.ABORTED -> new Refusal(ErrorDetail.read(input));
      case CommitStatus.DUPLICATE, CommitStatus.KEY_MISMATCH ->
          new UsedKey(status == CommitStatus.DUPLICATE, input.readLong(), Wire.readVarints(input));
      default -> throw new MalformedMessageException("unknown abort status " + status);
    };
  }

  /** A partition voted no. */
  record Refusal(ErrorDetail error) implements AbortReason {
    @Override
    public boolean isFinal() {
      return !error.code().isRetryable();
    }

    @Override
    public void write(ByteBuf output) {
      error.write(output.writeByte(CommitStatus.ABORTED));
    }
  }

  /** The idempotency key belongs to a committed transaction with this result. */
  @SuppressWarnings("ArrayRecordComponent")
  record UsedKey(boolean hasSameContent, long timestamp, long[] offsets) implements AbortReason {
    @Override
    public boolean isFinal() {
      return true;
    }

    @Override
    public void write(ByteBuf output) {
      output.writeByte(hasSameContent ? CommitStatus.DUPLICATE : CommitStatus.KEY_MISMATCH);
      Wire.writeVarints(output.writeLong(timestamp), offsets);
    }
  }
}
