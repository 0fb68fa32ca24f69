package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.Set;
import java.util.zip.CRC32;

/** Assigns a group's inboxes to its hosts, as docs/internals/consumer-groups.md defines. */
final class GroupAssignment {
  static final int SLOT_COUNT = 4096;

  private GroupAssignment() {}

  static int getSlot(String stream) {
    CRC32 checksum = new CRC32();
    checksum.update(stream.getBytes(UTF_8));
    return (int) (checksum.getValue() % SLOT_COUNT);
  }

  static long computeScore(long hostId, int slot) {
    int value = (int) hostId + slot * 0x9E3779B9;
    value = (value ^ (value >>> 16)) * 0x85EBCA6B;
    value = (value ^ (value >>> 13)) * 0xC2B2AE35;
    return Integer.toUnsignedLong(value ^ (value >>> 16));
  }

  static BitSet listAssignedSlots(long hostId, Set<Long> activeIds) {
    BitSet slots = new BitSet();
    for (int slot = 0; slot < SLOT_COUNT && activeIds.contains(hostId); slot++) {
      slots.set(slot, hasHighestScore(hostId, activeIds, slot));
    }
    return slots;
  }

  private static boolean hasHighestScore(long hostId, Set<Long> activeIds, int slot) {
    long ownScore = computeScore(hostId, slot);
    for (long otherId : activeIds) {
      long score = computeScore(otherId, slot);
      if (score > ownScore || (score == ownScore && otherId > hostId)) {
        return false;
      }
    }
    return true;
  }
}
