package io.tandemlog.server.gateway.commit;

import io.tandemlog.server.kernel.NodeLoop;
import java.util.concurrent.TimeUnit;

/**
 * Sizes the sum of a loop's commit windows, so that the backlog of an overloaded CPU waits in the
 * clients. An {@link InFlightLimit} does not see that overload, because some transactions still
 * pass at once. See {@code journal/decisions/destination-limits.md}.
 */
final class WindowSizer {
  // The smoothed utilization at which the loop begins and ceases to count as busy.
  private static final double BUSY_UTILIZATION = 0.7;
  private static final double IDLE_UTILIZATION = 0.58;

  // A busy loop's windows cover its rate for this long, or for this multiple of the lowest latency.
  private static final long BUSY_COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(45);
  private static final int BUSY_LATENCY_FACTOR = 6;

  /** Being busy never takes them below this part of the budget, so it cannot collapse the rate. */
  private static final int BUSY_BUDGET_DIVISOR = 4;

  // After a failover, a short round trip matters more than large batches, for this many updates.
  private static final int FAILOVER_BUDGET_DIVISOR = 12;
  private static final int FAILOVER_UPDATE_COUNT = 10;

  /** If most commits take longer, the slower ones start recoveries, which add to the overload. */
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The weight of one update in the smoothed values. */
  private static final double UPDATE_WEIGHT = 0.25;

  private final long budgetBytes;
  private double utilization;
  private double bytesPerNano;
  private boolean isBusy;

  /** What keeps most commits within {@link #MAX_LATENCY_NANOS}. */
  private long maxWindowBytes;

  private long coveredBytes;
  private int failoverUpdateCount;

  // Since the last update.
  private long startNanos;
  private long committedBytes;
  private int slowCountExcess;
  private long lowestLatencyNanos;

  WindowSizer(long budgetBytes, long nowNanos) {
    this.budgetBytes = budgetBytes;
    maxWindowBytes = budgetBytes;
    startNanos = nowNanos;
  }

  void recordCommit(int bytes, long latencyNanos) {
    lowestLatencyNanos =
        committedBytes == 0 ? latencyNanos : Math.min(lowestLatencyNanos, latencyNanos);
    committedBytes += bytes;
    slowCountExcess += latencyNanos > MAX_LATENCY_NANOS ? 1 : -1;
  }

  /** Makes the loop count as busy, until its utilization shows that it is not. */
  void markBusy() {
    utilization = 1;
    isBusy = true;
  }

  void recordFailover() {
    failoverUpdateCount = FAILOVER_UPDATE_COUNT;
    markBusy();
  }

  /** Returns whether an overload has begun that the smoothed utilization does not show yet. */
  boolean isOverloadStarting(long usedBytes, NodeLoop loop) {
    return !isBusy && usedBytes > getBusyWindowBytes() && loop.getUtilization() >= BUSY_UTILIZATION;
  }

  /** Returns the sum of the windows. */
  long getWindowBytes() {
    return isBusy ? Math.min(maxWindowBytes, getBusyWindowBytes()) : maxWindowBytes;
  }

  void updateWindow(double loopUtilization, int nodeCount, long nowNanos) {
    utilization += UPDATE_WEIGHT * (loopUtilization - utilization);
    isBusy = utilization >= (isBusy ? IDLE_UTILIZATION : BUSY_UTILIZATION);
    double latestRate = (double) committedBytes / Math.max(1, nowNanos - startNanos);
    bytesPerNano += UPDATE_WEIGHT * (latestRate - bytesPerNano);
    if (slowCountExcess > 0) {
      // A latency that every commit has is a distance, or a queue that an InFlightLimit handles.
      long targetBytes = getCoveredBytes(MAX_LATENCY_NANOS, /* latencyFactor= */ 2);
      maxWindowBytes = Math.clamp(targetBytes, maxWindowBytes / 2, 2 * maxWindowBytes);
    } else if (committedBytes > 0) {
      maxWindowBytes += maxWindowBytes / 8;
    }
    // All gateways' minimums can wait at one leader, so their sum does not grow with the cluster.
    long minBytes =
        Math.max(InFlightLimit.MIN_LIMIT_BYTES, 3 * budgetBytes / 8 / Math.max(3, nodeCount));
    maxWindowBytes = Math.min(budgetBytes, Math.max(minBytes, maxWindowBytes));
    coveredBytes = getCoveredBytes(BUSY_COVERED_NANOS, BUSY_LATENCY_FACTOR);
    failoverUpdateCount = Math.max(0, failoverUpdateCount - 1);
    startNanos = nowNanos;
    committedBytes = 0;
    slowCountExcess = 0;
  }

  private long getBusyWindowBytes() {
    int divisor = failoverUpdateCount > 0 ? FAILOVER_BUDGET_DIVISOR : BUSY_BUDGET_DIVISOR;
    return Math.max(budgetBytes / divisor, coveredBytes);
  }

  private long getCoveredBytes(long minNanos, int latencyFactor) {
    return (long) (bytesPerNano * Math.max(minNanos, latencyFactor * lowestLatencyNanos));
  }
}
