package io.tandemlog.server.gateway.commit;

import org.jspecify.annotations.Nullable;
import java.util.function.DoubleSupplier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Limits the bytes in flight on one path, so that a backlog waits at the gateway and not on the
 * path. See {@code journal/decisions/destination-limits.md}.
 *
 * <p>The limit changes once per <em>round</em>, to keep the latency near the <em>base latency</em>.
 * A round's latency is a geometric mean, which a slow minority hardly moves. A queue raises it, but
 * so does a longer distance. To tell the two apart, all gateways that limit a path reduce their
 * bytes in flight at each full second of cluster time, for one round. The latency of that
 * <em>probe</em> is the next base latency.
 */
final class InFlightLimit {
  static final long MIN_LIMIT_BYTES = 16 << 10;

  // The target is this far above the base latency, or half of the base latency if that is more. It
  // is higher until a probe has shown a queue, so that a load below the capacity is never limited.
  private static final long QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(18);
  private static final long UNPROVEN_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  // A round lasts this long after its first sample. With few samples it takes the longer time.
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_SAMPLE_COUNT = 8;

  /**
   * Below this, only the lowest latency of a round counts against the target. The mean also falls
   * with the load if records only wait for a slow one before them in their stream. A limit that
   * costs throughput for that reason lowers the utilization, and so ends itself.
   */
  private static final double BUSY_UTILIZATION = 0.7;

  private static final int MAX_SPREAD = 4;

  /** Two latencies within this factor count as equal. */
  private static final double TOLERANCE = 1.25;

  private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONG_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);

  /** A path that is not limited, but has a raised base latency, gets one probe in this many. */
  private static final int RAISED_BASE_PROBE_INTERVALS = 16;

  /** A probe that starts later than this would not coincide with those of other gateways. */
  private static final long MAX_PROBE_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  // A path is stalled if this many transactions in a row are unanswered for this long.
  private static final int STALL_COUNT = 16;
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long UNKNOWN_NANOS = Long.MAX_VALUE / 16;

  private final LongSupplier getClusterMicros;
  private final DoubleSupplier getUtilization;
  private final long maxLimitBytes;
  private @Nullable InFlightLimit parent;
  private long limitBytes;
  private long inFlightBytes;
  private int unansweredCount;
  private long firstUnansweredNanos;

  private long latestLatencyNanos;
  private long lowestLatencyNanos = UNKNOWN_NANOS;
  private long baseLatencyNanos = UNKNOWN_NANOS;

  // The current round. Its samples begin once most older transactions have left.
  private long roundStartNanos;
  private long roundStartBytes;
  private long olderBytes;
  private long peakBytes;
  private long firstSampleNanos;
  private long logarithmSum;
  private long lowestSampleNanos;
  private int sampleCount;

  // The last round. Its latency is 0 if it was a probe.
  private long previousLatencyNanos;
  private long previousStartBytes;
  private long previousPeakBytes;

  private long nextProbeNanos;
  private long probeIntervalCount = 1;

  /** Whether the last round has reached the limit, or the last two were above the target. */
  private boolean needsProbe;

  /** Whether the last probe has lowered the latency, and the limit has applied since. */
  private boolean hasQueue;

  /** The limit before the current round if that is a probe, and otherwise 0. */
  private long unprobedLimitBytes;

  InFlightLimit(long maxLimitBytes, LongSupplier getClusterMicros, DoubleSupplier getUtilization, long nowNanos) {
    this.getUtilization = getUtilization;
    this.getClusterMicros = getClusterMicros;
    this.maxLimitBytes = Math.max(MIN_LIMIT_BYTES, maxLimitBytes);
    limitBytes = this.maxLimitBytes;
    roundStartNanos = nowNanos;
    nextProbeNanos = nowNanos;
  }

  /**
   * Returns the limit for a part of this path. It applies only while that part is slower than the
   * whole, because a general overload is cheapest to keep in the clients.
   */
  InFlightLimit createChild(long nowNanos) {
    InFlightLimit child = new InFlightLimit(maxLimitBytes, getClusterMicros, () -> 0, nowNanos);
    child.parent = this;
    return child;
  }

  /** Returns the limit, as it is outside a probe. */
  long getLimitBytes() {
    return Math.max(limitBytes, unprobedLimitBytes);
  }

  boolean hasCapacity(long nowNanos) {
    return inFlightBytes < limitBytes && getStallNanos(nowNanos) <= 0;
  }

  /** Returns for how long an answer has been overdue. It is not positive unless one is. */
  long getStallNanos(long nowNanos) {
    return unansweredCount < STALL_COUNT
        ? 0
        : nowNanos - firstUnansweredNanos - MIN_STALL_NANOS - 2 * baseLatencyNanos;
  }

  void chargeBytes(int bytes, long nowNanos) {
    inFlightBytes += bytes;
    peakBytes = Math.max(peakBytes, inFlightBytes);
    if (unansweredCount == 0) {
      firstUnansweredNanos = nowNanos;
    }
    unansweredCount = Math.min(STALL_COUNT, unansweredCount + 1);
  }

  void releaseBytes(int bytes, long sentNanos) {
    olderBytes -= sentNanos - roundStartNanos <= 0 ? bytes : 0;
    inFlightBytes -= bytes;
    if (inFlightBytes == 0) {
      clearStall();
    }
  }

  void clearStall() {
    unansweredCount = 0;
  }

  /** Records the commit of a transaction that was sent at {@code sentNanos}. */
  void recordCommit(long sentNanos, long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0) {
      startProbeIfNeeded(nowNanos);
    }
    if (sampleCount == 0) {
      // Older ones may also wait for an outage.
      boolean hasOlder =
          olderBytes > inFlightBytes / 3
              && nowNanos - roundStartNanos < MAX_ROUND_NANOS + 2 * previousLatencyNanos;
      if (sentNanos - roundStartNanos <= 0 || hasOlder) {
        return;
      }
      firstSampleNanos = nowNanos;
      lowestSampleNanos = UNKNOWN_NANOS;
    }
    long latencyNanos = Math.max(1, nowNanos - sentNanos);
    lowestSampleNanos = Math.min(lowestSampleNanos, latencyNanos);
    // The bits of a float are linear in its logarithm, to within 6% of the value.
    logarithmSum += Float.floatToRawIntBits((float) latencyNanos);
    sampleCount++;
    if (nowNanos - firstSampleNanos >= (sampleCount < MIN_SAMPLE_COUNT ? MAX_ROUND_NANOS : MIN_ROUND_NANOS)) {
      finishRound((long) Float.intBitsToFloat((int) (logarithmSum / sampleCount)));
      startRound(nowNanos);
    }
  }

  /** Records that a leader had no memory for a transaction that was sent at {@code sentNanos}. */
  void recordOverload(long sentNanos, long nowNanos) {
    if (sentNanos - roundStartNanos > 0) {
      unprobedLimitBytes = 0;
      setLimit(Math.min(limitBytes, peakBytes) / 2.0);
      startRound(nowNanos);
    }
  }

  /** Lets the bytes in flight at most double in this round, so that a backlog builds no queue. */
  void limitGrowth() {
    lowerLimit(2.0 * previousPeakBytes);
  }

  private long getTargetNanos() {
    long queueingNanos = hasQueue ? QUEUEING_NANOS : UNPROVEN_QUEUEING_NANOS;
    return Math.max(
        baseLatencyNanos + Math.max(queueingNanos, baseLatencyNanos / 2),
        parent == null ? 0 : parent.latestLatencyNanos * 3 / 2);
  }

  private void finishRound(long latencyNanos) {
    lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
    // After a probe, the faster of the transactions that it has held finish first.
    if (previousLatencyNanos > 0 || latestLatencyNanos == 0 || hasQueue) {
      baseLatencyNanos = Math.min(baseLatencyNanos, latencyNanos);
    }
    latestLatencyNanos = latencyNanos;
    if (unprobedLimitBytes > 0) {
      finishProbe(latencyNanos);
      previousLatencyNanos = 0;
    } else {
      updateLimit(latencyNanos);
      previousLatencyNanos = latencyNanos;
      previousStartBytes = roundStartBytes;
    }
  }

  private void updateLimit(long latencyNanos) {
    // A queue at a link or a disk delays every transaction. Busy loops still pass some at once.
    boolean isBusy = getUtilization.getAsDouble() >= BUSY_UTILIZATION;
    long judgedNanos = isBusy ? latencyNanos : lowestSampleNanos;
    double ratio = (double) getTargetNanos() / judgedNanos;
    // Half of the correction, because each round is noisy.
    double factor = (1 + ratio) / 2;
    boolean isLimited = peakBytes >= limitBytes;
    boolean isQueueEmpty = judgedNanos - baseLatencyNanos < QUEUEING_NANOS / 4;
    boolean wasAboveTarget = previousLatencyNanos > getTargetNanos();
    // A gateway that skips a probe makes its queue look like a distance to the others.
    needsProbe = isLimited || (ratio < 1 && (wasAboveTarget || previousLatencyNanos == 0));
    hasQueue &= isLimited || ratio < 1 || 2 * peakBytes > limitBytes;
    if (isQueueEmpty) {
      // Bytes above the limit wait for another partition.
      setLimit(Math.min(2, ratio) * Math.max(limitBytes, inFlightBytes));
    } else if (ratio >= 1) {
      // The second term favors small limits, so that the gateways' shares converge.
      setLimit(limitBytes * factor + Math.sqrt((double) limitBytes * MIN_LIMIT_BYTES) / 8);
    } else if (hasQueue || (wasAboveTarget && latencyNanos > TOLERANCE * previousLatencyNanos)) {
      setLimit(Math.min(limitBytes, peakBytes) * factor);
    } else if (peakBytes > MIN_LIMIT_BYTES) {
      // A new or a constant delay need not be a queue. But an overload must not multiply it.
      lowerLimit(TOLERANCE * peakBytes);
    }
  }

  private void startProbeIfNeeded(long nowNanos) {
    // The cluster time may be slightly before the full second for which this was scheduled.
    long clusterNanos = TimeUnit.MICROSECONDS.toNanos(getClusterMicros.getAsLong());
    long index = Math.floorDiv(clusterNanos + MAX_PROBE_LAG_NANOS, PROBE_INTERVAL_NANOS);
    long lagNanos = clusterNanos - index * PROBE_INTERVAL_NANOS;
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS - lagNanos;
    boolean isBaseDoubtful =
        baseLatencyNanos > lowestLatencyNanos + UNPROVEN_QUEUEING_NANOS
            && index % RAISED_BASE_PROBE_INTERVALS == 0;
    if ((needsProbe || hasQueue || isBaseDoubtful)
        && index % probeIntervalCount == 0
        && lagNanos < MAX_PROBE_LAG_NANOS
        && unprobedLimitBytes == 0
        && latestLatencyNanos > 0) {
      if (previousLatencyNanos == 0) {
        previousLatencyNanos = latestLatencyNanos;
        previousStartBytes = roundStartBytes;
      }
      unprobedLimitBytes = limitBytes;
      // The rounds of a long queue are far apart at different gateways, and need a clearer result.
      lowerLimit(previousStartBytes * (previousLatencyNanos > LONG_LATENCY_NANOS ? 0.25 : 0.5));
      startRound(nowNanos);
    }
  }

  private void finishProbe(long latencyNanos) {
    hasQueue = TOLERANCE * latencyNanos < previousLatencyNanos;
    // A latency that the load does not change is a distance, which needs rarer probes.
    boolean isConfirmed =
        isEqual(latencyNanos, previousLatencyNanos) || isEqual(latencyNanos, baseLatencyNanos);
    probeIntervalCount = isConfirmed ? Long.highestOneBit(1 + 24 * latencyNanos / PROBE_INTERVAL_NANOS) : 1;
    // A distance delays every transaction.
    baseLatencyNanos = Math.min(latencyNanos, MAX_SPREAD * lowestSampleNanos + QUEUEING_NANOS);
    double targetBytes = (double) limitBytes * getTargetNanos() / latencyNanos;
    setLimit(
        hasQueue ? Math.min((double) unprobedLimitBytes, targetBytes) : TOLERANCE * unprobedLimitBytes);
    unprobedLimitBytes = 0;
    needsProbe = false;
  }

  private static boolean isEqual(long firstNanos, long secondNanos) {
    return Math.max(firstNanos, secondNanos) < TOLERANCE * Math.min(firstNanos, secondNanos);
  }

  private void lowerLimit(double maxBytes) {
    setLimit(Math.min((double) limitBytes, maxBytes));
  }

  private void setLimit(double bytes) {
    limitBytes = Math.clamp((long) bytes, MIN_LIMIT_BYTES, maxLimitBytes);
  }

  private void startRound(long nowNanos) {
    roundStartNanos = nowNanos;
    roundStartBytes = Math.min(inFlightBytes, limitBytes);
    olderBytes = inFlightBytes;
    previousPeakBytes = peakBytes;
    peakBytes = inFlightBytes;
    logarithmSum = 0;
    sampleCount = 0;
  }
}
