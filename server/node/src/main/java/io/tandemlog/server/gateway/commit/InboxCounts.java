package io.tandemlog.server.gateway.commit;

/**
 * Estimates how many senders a transaction in doubt on a stream would block. It counts one loop's
 * recent writes to the stream whose sender differs from that of the previous write.
 */
final class InboxCounts {
  /** Streams share a count by their hashes. All counts are halved after as many writes. */
  private static final int SLOT_COUNT = 1 << 14;

  /** Under 1% of the streams reach this by chance. */
  private static final int MIN_BUSY_COUNT = 4;

  private static final int SENDER_BITS = 5;
  private static final int SENDER_MASK = (1 << SENDER_BITS) - 1;
  private static final int MAX_COUNT = Character.MAX_VALUE >> SENDER_BITS;

  /** Each slot has its count above {@link #SENDER_BITS} of its last sender's hash. */
  private final char[] slots = new char[SLOT_COUNT];

  private int writeCount;

  /** Returns whether a stream with {@code count} is clearly busier than one with the other. */
  static boolean isBusier(int count, int otherCount) {
    return count >= 2 * otherCount + MIN_BUSY_COUNT;
  }

  int getCount(int nameHash) {
    return slots[getIndex(nameHash)] >> SENDER_BITS;
  }

  void recordWrite(int nameHash, int senderHash) {
    int slotIndex = getIndex(nameHash);
    if (((slots[slotIndex] ^ senderHash) & SENDER_MASK) != 0) {
      setSlot(slotIndex, Math.min(MAX_COUNT, getCount(nameHash) + 1), senderHash);
    }
    if (++writeCount == SLOT_COUNT) {
      writeCount = 0;
      for (int index = 0; index < SLOT_COUNT; index++) {
        setSlot(index, (slots[index] >> SENDER_BITS) / 2, slots[index]);
      }
    }
  }

  private void setSlot(int index, int count, int senderHash) {
    slots[index] = (char) (count << SENDER_BITS | (senderHash & SENDER_MASK));
  }

  private static int getIndex(int nameHash) {
    return nameHash & (SLOT_COUNT - 1);
  }
}
