package io.tandemlog.client;

import java.util.random.RandomGenerator;

/**
 * Decides when a client that a failure has moved draws its gateway again.
 *
 * <p>Failures move clients only to surviving nodes, so they collect on the nodes with the longest
 * uptime. A move delays every follow, so only a client with a lasting backlog draws again, and only
 * once per failure. See {@code journal/separate-machines.md}.
 */
final class GatewayRedraw {
  /** The limit is random up to twice this, so that the clients of one gateway leave one by one. */
  private static final int MIN_BACKLOG_TICKS = 30;

  private int backlogTickLimit;
  private int backlogTickCount;

  void onGatewayLost(RandomGenerator random) {
    backlogTickLimit = MIN_BACKLOG_TICKS + random.nextInt(MIN_BACKLOG_TICKS);
    backlogTickCount = 0;
  }

  /** Returns whether the client should draw a gateway now. */
  boolean recordTick(boolean hasBacklog) {
    if (backlogTickLimit == 0) {
      return false;
    }
    backlogTickCount = Math.max(0, backlogTickCount + (hasBacklog ? 1 : -1));
    if (backlogTickCount < backlogTickLimit) {
      return false;
    }
    backlogTickLimit = 0;
    return true;
  }
}
