package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.Limits;
import io.tandemlog.server.kernel.NodeLoop;

/**
 * One loop's memory for the transactions that it holds or has in flight, shared equally among the
 * connections that commit. The {@link CommitScheduler} decides how many of them are in flight.
 */
public final class CommitBudget {
  /** A client learns of a smaller window late, so the budget may be exceeded by this factor. */
  private static final int MAX_EXCESS_FACTOR = 4;

  public final LatencyHistogram latencies = new LatencyHistogram();
  private final WindowSizer windowSizer;
  private final long budgetBytes;
  private final long minWindowBytes;
  private long usedBytes;

  /** Each active connection's part of the budget. It can be far below the smallest window. */
  private long shareBytes;

  private int connectionCount;

  public CommitBudget(long budgetBytes, long nowNanos) {
    windowSizer = new WindowSizer(budgetBytes, nowNanos);
    this.budgetBytes = budgetBytes;
    minWindowBytes = Math.min(budgetBytes, InFlightLimit.MIN_LIMIT_BYTES);
    updateShares(
        /* activeConnectionCount= */ 8, /* utilization= */ 0, /* nodeCount= */ 1, nowNanos);
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the window of a connection whose {@code waitingBytes} are held for slow partitions. */
  public long getWindowBytes(long waitingBytes) {
    long windowBytes = windowSizer.getWindowBytes() / connectionCount;
    return Math.max(minWindowBytes, Math.min(shareBytes, windowBytes + waitingBytes));
  }

  long getMaxWindowBytes() {
    return Math.max(minWindowBytes, shareBytes);
  }

  public void updateShares(
      int activeConnectionCount, double utilization, int nodeCount, long nowNanos) {
    connectionCount = Math.max(1, activeConnectionCount);
    shareBytes = Math.max(1, budgetBytes / connectionCount);
    windowSizer.updateWindow(utilization, nodeCount, nowNanos);
  }

  /** Shrinks the windows if an overload has just begun, and returns whether it has. */
  public boolean detectOverload(NodeLoop loop) {
    boolean isStarting = windowSizer.isOverloadStarting(usedBytes, loop);
    if (isStarting) {
      windowSizer.markBusy();
    }
    return isStarting;
  }

  /**
   * Shrinks the windows at once, so that a backlog stays in the clients. Their oldest transactions
   * then finish first, instead of sharing the loops with all the others.
   */
  public void expectBacklog() {
    windowSizer.recordFailover();
  }

  void recordCommit(GatewayCommit commit, long nowNanos) {
    latencies.record(nowNanos - commit.arrivalNanos());
    windowSizer.recordCommit(commit.chargedBytes(), nowNanos - commit.sentNanos());
  }

  /** Returns whether a connection that uses {@code connectionBytes} may add a transaction. */
  boolean canAdmitTransaction(long connectionBytes, int transactionBytes) {
    if (usedBytes < budgetBytes) {
      return true;
    }
    long maxBytes = MAX_EXCESS_FACTOR * budgetBytes;
    return connectionBytes < shareBytes
        && (usedBytes < maxBytes
            // A connection below minWindowBytes may exceed maxBytes by MAX_FRAME_BYTES.
            || (usedBytes < maxBytes + Limits.MAX_FRAME_BYTES
                && connectionBytes < minWindowBytes
                && transactionBytes <= Math.max(minWindowBytes, budgetBytes / 8)));
  }

  /** A negative value releases bytes. */
  void chargeBytes(long bytes) {
    usedBytes += bytes;
  }
}
