package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.Limits;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;

/**
 * One loop's memory for the transactions that it holds or has in flight, shared equally among the
 * connections that commit. The {@link CommitScheduler} decides how many of them are in flight.
 */
public final class CommitBudget {
  /** A client learns of a smaller window late, so the budget may be exceeded by this factor. */
  private static final int MAX_EXCESS_FACTOR = 4;

  /** A transaction is large from this size, and from a quarter of the budget. */
  private static final int MIN_LARGE_BYTES = 1 << 20;

  /** About the time after which the leaders have forgotten the parts of an aborted transaction. */
  private static final long LARGE_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long LARGE_RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** The first windows leave room for this many connections, until the first update. */
  private static final int INITIAL_CONNECTION_COUNT = 8;

  public final LatencyHistogram latencies = new LatencyHistogram();
  private final WindowSizer windowSizer;
  private final long budgetBytes;
  private final long minWindowBytes;
  private long usedBytes;

  /** Each active connection's part of the budget. It can be far below the smallest window. */
  private long shareBytes;

  /** How many connections like the busiest one would use as many bytes as all of them have. */
  private double effectiveConnectionCount;

  /** When a leader last refused a large transaction with OVERLOADED. */
  private long largeRefusalNanos;

  public CommitBudget(long budgetBytes, long nowNanos) {
    windowSizer = new WindowSizer(budgetBytes, nowNanos);
    this.budgetBytes = budgetBytes;
    largeRefusalNanos = nowNanos - LARGE_RECOVERY_NANOS;
    minWindowBytes = Math.min(budgetBytes, InFlightLimit.MIN_LIMIT_BYTES);
    shareBytes = Math.max(1, budgetBytes / INITIAL_CONNECTION_COUNT);
    effectiveConnectionCount = 1;
  }

  public long getBudgetBytes() {
    return budgetBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the window of a connection whose {@code waitingBytes} are held for slow partitions. */
  public long getWindowBytes(long waitingBytes) {
    long windowBytes = (long) (windowSizer.getWindowBytes() / effectiveConnectionCount);
    return Math.max(minWindowBytes, Math.min(shareBytes, windowBytes + waitingBytes));
  }

  long getMaxWindowBytes() {
    return Math.max(minWindowBytes, shareBytes);
  }

  /**
   * Divides the budget equally, and the loop's window by use: what light connections leave of it
   * goes to those that fill their windows.
   *
   * @param peakBytes the most that each active connection has used since the last update
   */
  public void updateShares(
      LongSummaryStatistics peakBytes, double utilization, int nodeCount, long nowNanos) {
    shareBytes = Math.max(1, budgetBytes / Math.max(1, peakBytes.getCount()));
    effectiveConnectionCount =
        peakBytes.getSum() == 0 ? 1 : (double) peakBytes.getSum() / peakBytes.getMax();
    windowSizer.updateWindow(utilization, nodeCount, nowNanos);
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

  /** Records that a leader has aborted a transaction with OVERLOADED. */
  void recordLeaderOverload(int transactionBytes, long nowNanos) {
    if (isLarge(transactionBytes)) {
      largeRefusalNanos = nowNanos;
    }
  }

  /**
   * Returns whether a large transaction must wait, because leaders have refused one. Their budgets
   * would otherwise stay full of different parts of transactions that other leaders abort. None is
   * admitted during the backoff, and none above the budget during the recovery.
   */
  boolean isBackingOff(int transactionBytes, long nowNanos) {
    long elapsedNanos = nowNanos - largeRefusalNanos;
    return elapsedNanos < LARGE_RECOVERY_NANOS
        && isLarge(transactionBytes)
        && (elapsedNanos < LARGE_BACKOFF_NANOS || usedBytes >= budgetBytes);
  }

  private boolean isLarge(int transactionBytes) {
    return transactionBytes >= Math.max(MIN_LARGE_BYTES, budgetBytes / 4);
  }

  /** A negative value releases bytes. */
  void chargeBytes(long bytes) {
    usedBytes += bytes;
  }
}
