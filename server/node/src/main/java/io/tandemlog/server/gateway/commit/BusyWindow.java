package io.tandemlog.server.gateway.commit;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the sum of a loop's commit windows. While the loop is busy, more transactions in flight
 * only lengthen every queue, so a backlog should wait in the clients. An {@link InFlightLimit} does
 * not see that overload, because some transactions still pass at once.
 */
final class BusyWindow {
  // The smoothed utilization at which the loop begins and ceases to count as busy.
  private static final double BUSY_UTILIZATION = 0.7;
  private static final double IDLE_UTILIZATION = 0.58;

  /** The window never falls below this part of the budget, so no delay can collapse the rate. */
  private static final int MIN_BUDGET_DIVISOR = 8;

  // The window covers the recent rate for this long, or for this multiple of the lowest latency.
  private static final long MIN_COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(45);
  private static final int LOWEST_LATENCY_FACTOR = 6;

  /** The weight of one update in the smoothed values. */
  private static final double UPDATE_WEIGHT = 0.25;

  private final long budgetBytes;
  private double utilization;
  private double bytesPerNano;
  private boolean isBusy;

  // Since the last update.
  private long startNanos;
  private long committedBytes;
  private long lowestLatencyNanos = Long.MAX_VALUE;

  BusyWindow(long budgetBytes, long nowNanos) {
    this.budgetBytes = budgetBytes;
    startNanos = nowNanos;
  }

  void recordCommit(int bytes, long latencyNanos) {
    committedBytes += bytes;
    lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
  }

  /** Returns the sum of the windows until the next call. */
  long updateWindow(double loopUtilization, long nowNanos) {
    utilization += UPDATE_WEIGHT * (loopUtilization - utilization);
    isBusy = utilization >= (isBusy ? IDLE_UTILIZATION : BUSY_UTILIZATION);
    double latestRate = (double) committedBytes / Math.max(1, nowNanos - startNanos);
    bytesPerNano += UPDATE_WEIGHT * (latestRate - bytesPerNano);
    double coveredNanos =
        committedBytes == 0
            ? MIN_COVERED_NANOS
            : Math.max(MIN_COVERED_NANOS, LOWEST_LATENCY_FACTOR * lowestLatencyNanos);
    startNanos = nowNanos;
    committedBytes = 0;
    lowestLatencyNanos = Long.MAX_VALUE;
    return isBusy
        ? Math.clamp(
            (long) (bytesPerNano * coveredNanos), budgetBytes / MIN_BUDGET_DIVISOR, budgetBytes)
        : budgetBytes;
  }
}
