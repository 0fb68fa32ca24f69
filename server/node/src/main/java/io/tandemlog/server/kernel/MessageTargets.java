package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import java.util.stream.IntStream;

/** Addresses inside a node: a Raft group (non-negative) or a set of loops (negative). */
public final class MessageTargets {
  /** The controller's group id. A partition's id is its group id, and is lower. */
  public static final int CONTROLLER_GROUP = 1 << 20;

  /** Loop 0, which runs the control plane. */
  public static final int CONTROL_LOOP = ofLoop(0);

  /** A cluster of up to three nodes starts with this many partitions for each loop. */
  private static final int LOW_IDS_PER_LOOP = 3;

  /**
   * By loop count and group id, the loops of the lowest ids. Equal ranges of the hash would give
   * one of three loops 4 of 9 partitions, so these ids are divided evenly in the order of their
   * hashes.
   */
  private static final byte[][] LOW_ID_LOOP_INDEXES =
      IntStream.rangeClosed(0, NodeLoop.MAX_LOOP_COUNT)
          .mapToObj(MessageTargets::divideLowIds)
          .toArray(byte[][]::new);

  private MessageTargets() {}

  public static int ofLoop(int loopIndex) {
    return ofLoopMask(1 << loopIndex);
  }

  /** Reads the index of the loop that a message's answer goes to. */
  public static int readLoopIndex(ByteBuf input) {
    return checkLoopIndex(input.readByte());
  }

  public static int checkLoopIndex(int loopIndex) {
    return Objects.checkIndex(loopIndex, Integer.SIZE - 1);
  }

  /** Returns the target that delivers one message to each loop in {@code loopMask}. */
  public static int ofLoopMask(int loopMask) {
    return Integer.MIN_VALUE | loopMask;
  }

  /** Returns the index of the loop that owns {@code groupId}. Only the local node relies on it. */
  public static int getLoopIndex(int groupId, int loopCount) {
    byte[] loopIndexes = LOW_ID_LOOP_INDEXES[loopCount];
    if (groupId >= 0 && groupId < loopIndexes.length) {
      return loopIndexes[groupId];
    }
    return groupId == CONTROLLER_GROUP
        ? 0
        : (int) ((getLoopHash(groupId) * loopCount) >>> Integer.SIZE);
  }

  /**
   * Returns a hash of 32 bits, of which each loop owns a contiguous range. Fibonacci hashing
   * spreads every arithmetic progression of ids, such as one node's leaders.
   */
  public static long getLoopHash(int groupId) {
    return Integer.toUnsignedLong(groupId * 0x9E3779B9);
  }

  private static byte[] divideLowIds(int loopCount) {
    byte[] loopIndexes = new byte[LOW_IDS_PER_LOOP * loopCount];
    for (int id = 0; id < loopIndexes.length; id++) {
      int rank = 0;
      for (int otherId = 0; otherId < loopIndexes.length; otherId++) {
        rank += getLoopHash(otherId) < getLoopHash(id) ? 1 : 0;
      }
      loopIndexes[id] = (byte) (rank / LOW_IDS_PER_LOOP);
    }
    return loopIndexes;
  }
}
