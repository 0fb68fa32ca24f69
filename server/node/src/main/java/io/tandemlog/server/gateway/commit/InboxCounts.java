package io.tandemlog.server.gateway.commit;

/**
 * Estimates how often one loop's recent transactions have written to each stream other than their
 * sender. Those are the transactions that one in doubt on that stream would block.
 */
final class InboxCounts {
  /** Streams share a count by their hashes. All counts are halved after as many writes. */
  private static final int SLOT_COUNT = 1 << 14;

  /** Under 1% of the streams reach this by chance. */
  private static final int MIN_BUSY_COUNT = 4;

  private final byte[] counts = new byte[SLOT_COUNT];
  private int writeCount;

  /** Returns whether a stream with {@code count} is clearly busier than one with the other. */
  static boolean isBusier(int count, int otherCount) {
    return count >= 2 * otherCount + MIN_BUSY_COUNT;
  }

  int getCount(int nameHash) {
    return counts[nameHash & (SLOT_COUNT - 1)];
  }

  void recordWrite(int nameHash) {
    counts[nameHash & (SLOT_COUNT - 1)] = (byte) Math.min(Byte.MAX_VALUE, getCount(nameHash) + 1);
    if (++writeCount == SLOT_COUNT) {
      writeCount = 0;
      for (int index = 0; index < SLOT_COUNT; index++) {
        counts[index] >>= 1;
      }
    }
  }
}
