package io.tandemlog.server.gateway.commit;

import io.tandemlog.protocol.Limits;
import java.util.concurrent.TimeUnit;

/**
 * One loop's budget for transactions in flight, shared equally among the connections that commit.
 *
 * <p>The budget shrinks while most commits are slow, or some stay very slow, to what the cluster
 * completes within the target latency. A backlog then waits in the clients, where it costs nothing,
 * and not in the partitions, where it would trip recovery timers. See {@code
 * journal/decisions/overload.md}.
 */
public final class CommitBudget {
  private static final long TARGET_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** The lowest latency of the last one or two such periods stands for an unloaded cluster's. */
  private static final long BASE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * The completion rate decays this slowly, so that the backlog of a failover drains at full rate.
   */
  private static final double PEAK_DECAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** One overloaded leader delays a minority of the commits, which only the mean latency shows. */
  private static final int MEAN_LATENCY_FACTOR = 2;

  /** A failover also raises the mean, but not for this long. */
  private static final long MAX_HIGH_MEAN_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  public final LatencyHistogram latencies = new LatencyHistogram();
  private final long maxBudgetBytes;
  private final long minWindowBytes;
  private long budgetBytes;
  private long inFlightBytes;

  /** Each active connection's part of the budget. It can be far below the smallest window. */
  private long shareBytes;

  private long targetLatencyNanos = TARGET_LATENCY_NANOS;
  private long lowestLatencyNanos = Long.MAX_VALUE;
  private long previousLowestLatencyNanos = Long.MAX_VALUE;
  private long basePeriodStartNanos;
  private long highMeanNanos;
  private double peakBytesPerNano;

  // Since the last adjustment.
  private long sampleStartNanos;
  private long completedBytes;
  private int slowCountExcess;
  private long excessLatencyNanos;

  public CommitBudget(long maxBudgetBytes, long nowNanos) {
    this.maxBudgetBytes = maxBudgetBytes;
    minWindowBytes = Math.min(maxBudgetBytes, 16 << 10);
    budgetBytes = Math.max(minWindowBytes, maxBudgetBytes / 2);
    shareBytes = budgetBytes / 4;
    sampleStartNanos = nowNanos;
    basePeriodStartNanos = nowNanos;
  }

  public long getWindowBytes() {
    return Math.max(minWindowBytes, shareBytes);
  }

  /** Returns whether a connection with {@code connectionBytes} in flight may add a transaction. */
  boolean canAdmitTransaction(long connectionBytes, int transactionBytes) {
    // A client learns of a smaller window late, so the budget may be exceeded several times over.
    if (inFlightBytes < Math.min(maxBudgetBytes, 4 * budgetBytes)) {
      return true;
    }
    return connectionBytes < shareBytes
        && (inFlightBytes < 4 * maxBudgetBytes
            // A connection below minWindowBytes may exceed the limit by MAX_FRAME_BYTES.
            || (inFlightBytes < 4 * maxBudgetBytes + Limits.MAX_FRAME_BYTES
                && connectionBytes < minWindowBytes
                && transactionBytes <= Math.max(minWindowBytes, maxBudgetBytes / 8)));
  }

  public long getInFlightBytes() {
    return inFlightBytes;
  }

  void add(long bytes) {
    inFlightBytes += bytes;
  }

  void recordCommit(int bytes, long latencyNanos) {
    completedBytes += bytes;
    latencies.record(latencyNanos);
    excessLatencyNanos += latencyNanos - MEAN_LATENCY_FACTOR * targetLatencyNanos;
    slowCountExcess += latencyNanos > targetLatencyNanos ? 1 : -1;
    lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
  }

  /** Counts a transaction that timed out, or that a leader had no memory for, as a slow one. */
  void recordOverload() {
    slowCountExcess++;
  }

  /** Adapts the budget to the commits since the last call, and shares it anew. */
  public void updateBudget(long nowNanos, int nodeCount, int activeConnectionCount) {
    long sampleNanos = Math.max(1, nowNanos - sampleStartNanos);
    peakBytesPerNano =
        Math.max(
            (double) completedBytes / sampleNanos,
            peakBytesPerNano * PEAK_DECAY_NANOS / (PEAK_DECAY_NANOS + sampleNanos));
    long sustainableBytes = (long) (peakBytesPerNano * targetLatencyNanos);
    boolean isMeanHigh = excessLatencyNanos > 0;
    if (!isMeanHigh && completedBytes > 0) {
      highMeanNanos = 0;
    } else if (isMeanHigh) {
      highMeanNanos += Math.min(sampleNanos, MAX_HIGH_MEAN_NANOS / 4);
    }
    if (slowCountExcess > 0 || (isMeanHigh && highMeanNanos > MAX_HIGH_MEAN_NANOS)) {
      budgetBytes = Math.clamp(sustainableBytes, budgetBytes / 2, budgetBytes);
    } else if (completedBytes > 0) {
      budgetBytes = Math.max(sustainableBytes, budgetBytes + budgetBytes / 8);
    }
    budgetBytes = Math.clamp(budgetBytes, computeMinBudgetBytes(nodeCount), maxBudgetBytes);
    shareBytes = Math.max(1, budgetBytes / Math.max(1, activeConnectionCount));
    sampleStartNanos = nowNanos;
    completedBytes = 0;
    slowCountExcess = 0;
    excessLatencyNanos = 0;
    updateTargetLatency(nowNanos);
  }

  /** All gateways' minimums can wait at one leader, so their sum does not grow with the cluster. */
  private long computeMinBudgetBytes(int nodeCount) {
    return Math.max(minWindowBytes, 3 * maxBudgetBytes / 8 / Math.max(3, nodeCount));
  }

  /** Slow disks or long links raise the target, or the budget would shrink without need. */
  private void updateTargetLatency(long nowNanos) {
    long baseLatencyNanos = Math.min(lowestLatencyNanos, previousLowestLatencyNanos);
    if (baseLatencyNanos != Long.MAX_VALUE) {
      targetLatencyNanos = Math.max(TARGET_LATENCY_NANOS, 2 * baseLatencyNanos);
    }
    if (nowNanos - basePeriodStartNanos >= BASE_PERIOD_NANOS) {
      basePeriodStartNanos = nowNanos;
      previousLowestLatencyNanos = lowestLatencyNanos;
      lowestLatencyNanos = Long.MAX_VALUE;
    }
  }
}
