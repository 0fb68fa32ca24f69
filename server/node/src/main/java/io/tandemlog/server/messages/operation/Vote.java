package io.tandemlog.server.messages.operation;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * What one partition knows of a transaction.
 *
 * @param value a proposal or the commit timestamp, {@link #ABORT}, or {@link #UNDECIDED} for none
 * @param recoveryNumber the number under which {@code value} was logged, or {@link #MIXED}
 * @param offsets pairs of stream index and offset, once a participant has published all its writes
 * @param reason meaningful only with {@link #ABORT}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Vote(
    long value, int recoveryNumber, int contentDigest, long[] offsets, AbortReason reason) {
  /** The vote or outcome that stands for an abort. Every timestamp is above it. */
  public static final long ABORT = -1;

  public static final long UNDECIDED = 0;

  /** The recovery number of an outcome whose votes were logged under different numbers. */
  public static final int MIXED = -1;

  @SuppressWarnings("MutablePublicArray") // It is empty.
  public static final long[] NO_OFFSETS = {};

  private static final int REASON_FLAG = 1;

  /** Never set in an abort of data format 4. */
  private static final int DIGEST_FLAG = 2;

  public static Vote ofAbort(int recoveryNumber, AbortReason reason) {
    return ofAbort(recoveryNumber, 0, reason);
  }

  /** A final {@code reason} holds only for one content. A retryable one holds for the id. */
  public static Vote ofAbort(int recoveryNumber, int contentDigest, AbortReason reason) {
    return new Vote(
        ABORT, recoveryNumber, reason.isFinal() ? contentDigest : 0, NO_OFFSETS, reason);
  }

  public static Vote read(ByteBuf input) {
    long value = input.readLong();
    int recoveryNumber = Wire.readVarintAsInt(input) + MIXED;
    return value == ABORT
        ? readAbort(input, recoveryNumber)
        : new Vote(
            value, recoveryNumber, input.readInt(), Wire.readVarints(input), AbortReason.UNKNOWN);
  }

  private static Vote readAbort(ByteBuf input, int recoveryNumber) {
    int flags = input.readByte();
    int contentDigest = (flags & DIGEST_FLAG) == 0 ? 0 : input.readInt();
    AbortReason reason = (flags & REASON_FLAG) == 0 ? AbortReason.UNKNOWN : AbortReason.read(input);
    return ofAbort(recoveryNumber, contentDigest, reason);
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output.writeLong(value), recoveryNumber - MIXED);
    if (value != ABORT) {
      Wire.writeVarints(output.writeInt(contentDigest), offsets);
    } else if (reason.equals(AbortReason.UNKNOWN)) {
      output.writeByte(0);
    } else if (contentDigest == 0) {
      reason.write(output.writeByte(REASON_FLAG));
    } else {
      reason.write(output.writeByte(REASON_FLAG | DIGEST_FLAG).writeInt(contentDigest));
    }
  }

  /** Returns this vote as the log has it: without a retryable reason. */
  public Vote toLogged() {
    return value == ABORT && !reason.isFinal()
        ? ofAbort(recoveryNumber, AbortReason.UNKNOWN)
        : this;
  }
}
