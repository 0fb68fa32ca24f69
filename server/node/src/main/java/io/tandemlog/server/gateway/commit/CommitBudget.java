package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.Limits;

/**
 * One loop's memory for the transactions that it holds or has in flight, shared equally among the
 * connections that commit. The {@link CommitScheduler} decides how many of them are in flight.
 */
public final class CommitBudget {
  /** A client learns of a smaller window late, so the budget may be exceeded by this factor. */
  private static final int MAX_EXCESS_FACTOR = 4;

  public final LatencyHistogram latencies = new LatencyHistogram();
  private final long budgetBytes;
  private final long minWindowBytes;
  private long usedBytes;

  /** Each active connection's part of the budget. It can be far below the smallest window. */
  private long shareBytes;

  public CommitBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    minWindowBytes = Math.min(budgetBytes, InFlightLimit.MIN_LIMIT_BYTES);
    updateShares(/* activeConnectionCount= */ 8);
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  public long getWindowBytes() {
    return Math.max(minWindowBytes, shareBytes);
  }

  public void updateShares(int activeConnectionCount) {
    shareBytes = Math.max(1, budgetBytes / Math.max(1, activeConnectionCount));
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
