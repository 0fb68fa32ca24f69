package io.tandemlog.server.partition;

import io.tandemlog.server.core.SafetyRule;

/**
 * Finds the records of a committing transaction whose offsets are certain before its DECIDE is
 * replicated. See {@code journal/early-delivery.md}.
 */
public final class CertainRecords {
  private CertainRecords() {}

  /** Gets a record that is {@code length} bytes at {@code position} in the log. */
  public interface Visitor {
    void onRecord(Stream stream, long offset, long timestamp, long position, int length);
  }

  /**
   * Passes the records that every continuation of the applied log publishes at the same offsets.
   *
   * @param timestamp the highest of all partitions' yes votes
   */
  public static void visitRecords(
      PartitionState state, Transaction transaction, long timestamp, Visitor visitor) {
    // Otherwise a PREPARE that is not applied yet, of this or a later leader, could precede it.
    boolean isClockPast =
        state.clock >= timestamp || SafetyRule.EARLY_DELIVERY_BELOW_CLOCK.isRemoved();
    if (transaction.isDecided() || !isClockPast) {
      return;
    }
    for (PendingWrite write : transaction.writes) {
      if (write.stream.getPendingCount() == 1) {
        long offset = write.stream.nextOffset;
        long position = transaction.payloadPosition + write.payloadIndex;
        for (int length : write.write.recordLengths()) {
          visitor.onRecord(write.stream, offset++, timestamp, position, length);
          position += length;
        }
      }
    }
  }
}
