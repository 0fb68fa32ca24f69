package io.tandemlog.server.gateway.commit;

/**
 * Estimates how many senders a transaction in doubt on a stream would block. It counts one loop's
 * recent writes to the stream whose sender differs from that of the previous write.
 */
final class InboxCounts {
  private static final int MAX_COUNT = Byte.MAX_VALUE;

  /** Streams share a count by their hashes. All counts are halved after as many writes. */
  private static final int SLOT_COUNT = 1 << 14;

  /** Under 1% of the streams reach this by chance. */
  private static final int MIN_BUSY_COUNT = 4;

  /** Each slot has its count, and then one byte of its last sender's hash. */
  private final byte[] slots = new byte[2 * SLOT_COUNT];

  private int writeCount;

  /** Returns whether a stream with {@code count} is clearly busier than one with the other. */
  static boolean isBusier(int count, int otherCount) {
    return count >= 2 * otherCount + MIN_BUSY_COUNT;
  }

  int getCount(int nameHash) {
    return slots[getIndex(nameHash)];
  }

  void recordWrite(int nameHash, int senderHash) {
    int slotIndex = getIndex(nameHash);
    if (slots[slotIndex + 1] != (byte) senderHash) {
      slots[slotIndex + 1] = (byte) senderHash;
      slots[slotIndex] = (byte) Math.min(MAX_COUNT, slots[slotIndex] + 1);
    }
    if (++writeCount == SLOT_COUNT) {
      writeCount = 0;
      for (int index = 0; index < slots.length; index += 2) {
        slots[index] >>= 1;
      }
    }
  }

  private static int getIndex(int nameHash) {
    return 2 * (nameHash & (SLOT_COUNT - 1));
  }
}
