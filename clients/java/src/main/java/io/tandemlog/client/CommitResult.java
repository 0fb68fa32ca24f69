package io.tandemlog.client;

import java.util.Arrays;

/** The result of a committed transaction. */
public final class CommitResult {
  private final long timestamp;
  private final long[] offsets;
  private final boolean isDuplicate;
  private final long sequence;

  CommitResult(long timestamp, long[] offsets, boolean isDuplicate, long sequence) {
    this.timestamp = timestamp;
    this.offsets = offsets;
    this.isDuplicate = isDuplicate;
    this.sequence = sequence;
  }

  /** Returns the commit timestamp, in microseconds of cluster time. */
  public long getTimestamp() {
    return timestamp;
  }

  /** Returns the offset of each record, in the order of the appends. */
  public long[] getOffsets() {
    return offsets.clone();
  }

  public long getOffset(int appendIndex) {
    return offsets[appendIndex];
  }

  /** Returns whether this is the result of an earlier transaction with the same idempotency key. */
  public boolean isDuplicate() {
    return isDuplicate;
  }

  /** Returns the second half of the transaction id, or 0 for a duplicate. */
  public long getSequence() {
    return sequence;
  }

  @Override
  public String toString() {
    return "CommitResult[timestamp=%d, offsets=%s, isDuplicate=%b]"
        .formatted(timestamp, Arrays.toString(offsets), isDuplicate);
  }
}
