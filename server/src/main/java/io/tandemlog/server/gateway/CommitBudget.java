package io.tandemlog.server.gateway;

import io.tandemlog.protocol.Limits;

/**
 * One loop's budget for transactions in flight, shared equally among the connections that commit. A
 * client that keeps to its window waits at home; one that does not is refused.
 */
final class CommitBudget {
  private final long budgetBytes;
  private final long minWindowBytes;
  private long inFlightBytes;
  private long windowBytes;

  CommitBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    minWindowBytes = Math.min(budgetBytes, 16 << 10);
    windowBytes = Math.max(minWindowBytes, budgetBytes / 8);
  }

  long getWindowBytes() {
    return windowBytes;
  }

  /** Shares the budget anew. Room for one more connection stays free. */
  void setActiveConnectionCount(int count) {
    windowBytes = Math.max(minWindowBytes, budgetBytes / (count + 1));
  }

  /** Returns whether a connection with {@code connectionBytes} in flight may add a transaction. */
  boolean admits(long connectionBytes) {
    return inFlightBytes < budgetBytes
        || (inFlightBytes < 4 * budgetBytes && connectionBytes < windowBytes)
        // Even the largest transactions of other connections do not shut out a light one.
        || (inFlightBytes < 4 * budgetBytes + Limits.MAX_FRAME_BYTES
            && connectionBytes < minWindowBytes);
  }

  void add(long bytes) {
    inFlightBytes += bytes;
  }
}
