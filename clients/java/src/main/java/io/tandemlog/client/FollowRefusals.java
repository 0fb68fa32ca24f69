package io.tandemlog.client;

import io.tandemlog.protocol.transport.EventLoop;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to leave a gateway that has no room for the client's follows. The client tries the
 * nodes in rounds, with growing intervals between them, because every node may be full. A round
 * ends on the node that has opened the most follows.
 */
final class FollowRefusals {
  private static final long MOVE_DELAY_NANOS = 400_000_000;
  private static final long ROUND_INTERVAL_NANOS = 4_000_000_000L;
  private static final int MAX_ROUND_DOUBLINGS = 6;
  private static final int MAX_MOVES_PER_ROUND = 8;

  /** Refused follows are retried continually, so this long without a refusal ends a shortage. */
  private static final long RESET_INTERVAL_NANOS = 30_000_000_000L;

  /** A client stays while at least this part of its refused follows opens during each delay. */
  private static final int PROGRESS_DIVISOR = 32;

  /** It also stays while this many open during each delay, because a move repeats every opening. */
  private static final int SUFFICIENT_REOPENED_COUNT = 2048;

  private final EventLoop loop;
  private final IntSupplier addressCount;
  private long lastRefusalNanos;
  private long moveNanos;
  private int moveCount;
  private int reopenedCount;
  private boolean isMoveScheduled;
  private boolean hasRefusedOpenedFollow;
  private @Nullable String bestAddress;
  private int bestOpenCount;

  FollowRefusals(EventLoop loop, IntSupplier addressCount) {
    this.addressCount = addressCount;
    this.loop = loop;
  }

  void onDisconnected() {
    isMoveScheduled = false;
  }

  void recordReopen() {
    reopenedCount++;
  }

  /** Returns the destination of the move that is due, or null for any other node. */
  @Nullable String getTargetAddress() {
    return moveCount % getRoundSize() == 0 ? bestAddress : null;
  }

  /**
   * Returns whether the client should leave {@code address} now.
   *
   * @param wasOpened whether the refused follow has been open before
   */
  boolean recordRefusal(
      @Nullable String address, int refusedCount, int openCount, boolean wasOpened) {
    long now = loop.getNanos();
    if (now - lastRefusalNanos > RESET_INTERVAL_NANOS) {
      moveCount = 0;
      isMoveScheduled = false;
    }
    lastRefusalNanos = now;
    if (!isMoveScheduled) {
      isMoveScheduled = true;
      reopenedCount = 0;
      hasRefusedOpenedFollow = false;
      int roundSize = getRoundSize();
      long delayNanos =
          moveCount > 0 && moveCount % roundSize == 0
              ? ROUND_INTERVAL_NANOS << Math.min(moveCount / roundSize - 1, MAX_ROUND_DOUBLINGS)
              : MOVE_DELAY_NANOS;
      // Of two clients that crowd each other out, one should leave first.
      moveNanos = now + delayNanos + loop.getRandom().nextLong(delayNanos);
    }
    hasRefusedOpenedFollow |= wasOpened;
    if (now - moveNanos < 0) {
      return false;
    }
    isMoveScheduled = false;
    boolean isRoundStart = moveCount % getRoundSize() == 0;
    // A search interrupts every open follow, which a minority of new ones does not justify.
    if (reopenedCount > Math.min(refusedCount / PROGRESS_DIVISOR, SUFFICIENT_REOPENED_COUNT)
        || (isRoundStart && !hasRefusedOpenedFollow && refusedCount <= openCount)) {
      return false;
    }
    if (isRoundStart || openCount >= bestOpenCount) {
      bestOpenCount = openCount;
      bestAddress = openCount > 0 ? address : null;
    }
    moveCount++;
    return address == null || !address.equals(getTargetAddress());
  }

  private int getRoundSize() {
    return Math.min(addressCount.getAsInt(), MAX_MOVES_PER_ROUND);
  }
}
