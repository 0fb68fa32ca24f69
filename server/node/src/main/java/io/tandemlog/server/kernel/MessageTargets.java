package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import java.util.Objects;

/** Addresses inside a node: a Raft group (non-negative) or a set of loops (negative). */
public final class MessageTargets {
  /** The controller's group id. A partition's id is its group id, and is lower. */
  public static final int CONTROLLER_GROUP = 1 << 20;

  /** Loop 0, which runs the control plane. */
  public static final int CONTROL_LOOP = ofLoop(0);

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

  /** Returns the index of the loop that owns {@code groupId}. */
  public static int getLoopIndex(int groupId, int loopCount) {
    // Fibonacci hashing spreads every arithmetic progression of ids, such as one node's leaders.
    long fraction = Integer.toUnsignedLong(groupId * 0x9E3779B9);
    return groupId == CONTROLLER_GROUP ? 0 : (int) ((fraction * loopCount) >>> Integer.SIZE);
  }
}
