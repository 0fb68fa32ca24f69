package io.tandemlog.server.gateway.commit;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the bytes that a loop's connections may have in flight together, so that the backlog of an
 * overloaded CPU waits in the clients. An {@link InFlightLimit} does not see that overload, because
 * some transactions still pass at once. The window applies to an idle loop too, because the
 * overloaded one can be any other. See {@code journal/decisions/windows-under-overload.md}.
 */
final class WindowSizer {
  /** The window covers the loop's rate for this long, or for a multiple of the lowest latency. */
  private static final long COVERED_NANOS = TimeUnit.MILLISECONDS.toNanos(45);

  // That multiple falls as the loop fills. On a full loop the lowest latency is itself a queue, and
  // a multiple above the ratio of the mean to the lowest latency would let that queue grow.
  private static final double IDLE_UTILIZATION = 0.5;
  private static final double IDLE_LATENCY_FACTOR = 6;
  private static final double FULL_UTILIZATION = 0.9;
  private static final double FULL_LATENCY_FACTOR = 2;

  /**
   * A low rate never takes the window below this part of the budget, and so cannot lower itself.
   */
  private static final int FLOOR_DIVISOR = 4;

  // More bytes in flight only add latency on a saturated loop, so its floor falls by up to this
  // share. A window that is too small lowers the utilization, which restores the floor.
  private static final double SATURATING_UTILIZATION = 0.8;
  private static final double MAX_FLOOR_REDUCTION = 2.0 / 3;

  /**
   * After a failover, a short round trip matters more than large batches, for this many updates.
   */
  private static final int FAILOVER_UPDATE_COUNT = 10;

  /** If most commits take longer, the slower ones start recoveries, which add to the overload. */
  private static final long MAX_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The weight of one update in {@code bytesPerNano}. */
  private static final double UPDATE_WEIGHT = 0.25;

  /** A smaller cluster has the windows of one with this many nodes. */
  private static final int MIN_NODE_COUNT = 3;

  private final long budgetBytes;
  private int nodeCount = MIN_NODE_COUNT;
  private double utilization;
  private double bytesPerNano;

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

  void recordFailover() {
    failoverUpdateCount = FAILOVER_UPDATE_COUNT;
  }

  long getWindowBytes() {
    // A failover concerns the exchanges that have one of their two partitions on one node.
    double failoverShare = failoverUpdateCount > 0 ? 2.0 / nodeCount : 0;
    double reduction =
        Math.max(failoverShare, MAX_FLOOR_REDUCTION * getFullness(SATURATING_UTILIZATION, 1));
    long floorBytes = Math.round((1 - reduction) * budgetBytes / FLOOR_DIVISOR);
    return Math.min(maxWindowBytes, Math.max(floorBytes, coveredBytes));
  }

  void updateWindow(double loopUtilization, int clusterNodeCount, long nowNanos) {
    nodeCount = Math.max(MIN_NODE_COUNT, clusterNodeCount);
    utilization = loopUtilization;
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
    long minBytes = Math.max(InFlightLimit.MIN_LIMIT_BYTES, 3 * budgetBytes / 8 / nodeCount);
    maxWindowBytes = Math.min(budgetBytes, Math.max(minBytes, maxWindowBytes));
    coveredBytes = getCoveredBytes(COVERED_NANOS, getLatencyFactor());
    failoverUpdateCount = Math.max(0, failoverUpdateCount - 1);
    startNanos = nowNanos;
    committedBytes = 0;
    slowCountExcess = 0;
  }

  private double getLatencyFactor() {
    return IDLE_LATENCY_FACTOR
        - (IDLE_LATENCY_FACTOR - FULL_LATENCY_FACTOR)
            * getFullness(IDLE_UTILIZATION, FULL_UTILIZATION);
  }

  /** Returns 0 up to a utilization of {@code start}, 1 from {@code end}, and is linear between. */
  private double getFullness(double start, double end) {
    return Math.clamp((utilization - start) / (end - start), 0, 1);
  }

  private long getCoveredBytes(long minNanos, double latencyFactor) {
    return (long) (bytesPerNano * Math.max((double) minNanos, latencyFactor * lowestLatencyNanos));
  }
}
