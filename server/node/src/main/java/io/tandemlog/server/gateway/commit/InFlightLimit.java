package io.tandemlog.server.gateway.commit;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes in flight on one path, so that a backlog waits at the gateway and not on the
 * path. See {@code journal/decisions/destination-limits.md}.
 *
 * <p>The limit changes once per <em>round</em>, to keep the round's lowest latency near the
 * <em>base latency</em>. Stalls and jitter do not raise the lowest latency, but a standing queue
 * does. So does a longer distance. To tell the two apart, all gateways that limit a path reduce
 * their bytes in flight at each full second of cluster time, for one round. The latency of that
 * <em>probe</em> is the next base latency.
 */
final class InFlightLimit {
  static final long MIN_LIMIT_BYTES = 16 << 10;

  /** The target is this far above the base latency, or half of the base latency if that is more. */
  private static final long MIN_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  // A round lasts this long after its first sample. With few samples it takes the longer time.
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final long MAX_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MIN_SAMPLE_COUNT = 8;

  /** A child's target is at least this multiple of its parent's latest lowest latency. */
  private static final int PARENT_LATENCY_FACTOR = 3;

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

  private static final long EAGER_MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long UNKNOWN_NANOS = Long.MAX_VALUE / 16;

  private final LongSupplier getClusterMicros;
  private final long maxLimitBytes;
  private @Nullable InFlightLimit parent;
  private long limitBytes;
  private long inFlightBytes;
  private int unansweredCount;
  private long firstUnansweredNanos;

  // The first transmission since the last final result. Unlike a stall, no retry or timeout ends
  // that.
  private boolean awaitsCommit;
  private long firstUncommittedNanos;
  private long lastSentNanos;
  private long lastCommitNanos;

  private long latestLatencyNanos;
  private long lowestLatencyNanos = UNKNOWN_NANOS;
  private long baseLatencyNanos = UNKNOWN_NANOS;

  // The current round. Only a transaction that was sent during it is a sample.
  private long roundStartNanos;
  private long roundStartBytes;
  private long peakBytes;
  private long firstSampleNanos;
  private long roundLatencyNanos;
  private int sampleCount;

  // All commits since the first sample, so that the mean includes the slow ones.
  private long totalLatencyNanos;
  private int commitCount;

  /** The last round, or {@link Round#NONE} if that was a probe. */
  private Round previous = Round.NONE;

  private long previousPeakBytes;
  private long nextProbeNanos;

  /** Whether a round since the last probe has had a queue at the limit, or missed the target. */
  private boolean needsProbe;

  /** Whether the last probe has lowered the latency, and the limit has applied since. */
  private boolean hasQueue;

  /** The limit before the current round if that is a probe, and otherwise 0. */
  private long unprobedLimitBytes;

  private record Round(long startBytes, long lowestNanos, long meanNanos) {
    static final Round NONE = new Round(0, 0, 0);
  }

  InFlightLimit(long maxLimitBytes, LongSupplier getClusterMicros, long nowNanos) {
    this.getClusterMicros = getClusterMicros;
    this.maxLimitBytes = Math.max(MIN_LIMIT_BYTES, maxLimitBytes);
    limitBytes = this.maxLimitBytes;
    roundStartNanos = nowNanos;
    nextProbeNanos = nowNanos;
    lastCommitNanos = nowNanos - UNKNOWN_NANOS;
  }

  /**
   * Returns the limit for a part of this path. It applies only while that part is much slower than
   * the whole, so that a general delay is judged once, and by many samples.
   */
  InFlightLimit createChild(long nowNanos) {
    InFlightLimit child = new InFlightLimit(maxLimitBytes, getClusterMicros, nowNanos);
    child.parent = this;
    return child;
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

  /**
   * Returns whether a commit is overdue, even of one transaction.
   *
   * @param isEager allows a short margin, for a choice that costs little if the path is only slow
   */
  boolean isOverdue(long nowNanos, boolean isEager) {
    return awaitsCommit && nowNanos - firstUncommittedNanos > getAllowedSilenceNanos(isEager);
  }

  /** Returns whether no commit has shortly preceded the present transmissions, or followed them. */
  boolean isUntested(long nowNanos) {
    long idleNanos = (awaitsCommit ? firstUncommittedNanos : nowNanos) - lastCommitNanos;
    return idleNanos > getAllowedSilenceNanos(/* isEager= */ false);
  }

  private long getAllowedSilenceNanos(boolean isEager) {
    return isEager && latestLatencyNanos > 0
        ? EAGER_MARGIN_NANOS + 2 * Math.max(baseLatencyNanos, latestLatencyNanos)
        : MIN_STALL_NANOS + 2 * (baseLatencyNanos == UNKNOWN_NANOS ? 0 : baseLatencyNanos);
  }

  /** Returns a positive value if this path has awaited a commit for longer than {@code other}. */
  int compareSilence(InFlightLimit other) {
    return Long.signum(other.firstUncommittedNanos - firstUncommittedNanos);
  }

  void chargeBytes(int bytes, long nowNanos) {
    if (!awaitsCommit) {
      awaitsCommit = true;
      firstUncommittedNanos = nowNanos;
    }
    lastSentNanos = nowNanos;
    inFlightBytes += bytes;
    peakBytes = Math.max(peakBytes, inFlightBytes);
    if (unansweredCount == 0) {
      firstUnansweredNanos = nowNanos;
    }
    unansweredCount = Math.min(STALL_COUNT, unansweredCount + 1);
  }

  void releaseBytes(int bytes) {
    inFlightBytes -= bytes;
    if (inFlightBytes == 0) {
      clearStall();
    }
  }

  void clearStall() {
    unansweredCount = 0;
  }

  /** Records a result that ends its transaction. Only that of a commit is a sample of latency. */
  void recordFinalResult(long sentNanos, long nowNanos) {
    // A result can wait long for a publication, and then arrive from a partition that has failed.
    // So an overdue path recovers only by its last transaction, or by one that was sent since.
    awaitsCommit =
        isOverdue(nowNanos, /* isEager= */ true)
            && !isOverdue(sentNanos, /* isEager= */ true)
            && sentNanos != lastSentNanos;
  }

  /** Records the commit of a transaction that was sent at {@code sentNanos}. */
  void recordCommit(long sentNanos, long nowNanos) {
    if (nowNanos - nextProbeNanos >= 0) {
      startProbeIfNeeded(nowNanos);
    }
    recordFinalResult(sentNanos, nowNanos);
    lastCommitNanos = nowNanos;
    long latencyNanos = nowNanos - sentNanos;
    totalLatencyNanos += latencyNanos;
    commitCount++;
    if (sentNanos - roundStartNanos <= 0) {
      return;
    }
    if (sampleCount++ == 0) {
      firstSampleNanos = nowNanos;
      roundLatencyNanos = UNKNOWN_NANOS;
      totalLatencyNanos = latencyNanos;
      commitCount = 1;
    }
    roundLatencyNanos = Math.min(roundLatencyNanos, Math.max(1, latencyNanos));
    if (nowNanos - firstSampleNanos
        >= (sampleCount < MIN_SAMPLE_COUNT ? MAX_ROUND_NANOS : MIN_ROUND_NANOS)) {
      finishRound();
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

  private long getQueueingNanos() {
    long parentNanos = parent == null ? 0 : PARENT_LATENCY_FACTOR * parent.latestLatencyNanos;
    return Math.max(
        Math.max(MIN_QUEUEING_NANOS, baseLatencyNanos / 2), parentNanos - baseLatencyNanos);
  }

  /** Returns the factor on the bytes in flight that takes a queue to the target. */
  private double getTargetRatio(Round round) {
    return (double) (baseLatencyNanos + getQueueingNanos()) / round.lowestNanos;
  }

  private void finishRound() {
    long meanNanos = Math.max(roundLatencyNanos, totalLatencyNanos / commitCount);
    Round round = new Round(roundStartBytes, roundLatencyNanos, meanNanos);
    latestLatencyNanos = round.lowestNanos;
    boolean isBaseRaised = baseLatencyNanos > lowestLatencyNanos;
    lowestLatencyNanos = Math.min(lowestLatencyNanos, round.lowestNanos);
    baseLatencyNanos = isBaseRaised ? Math.min(baseLatencyNanos, meanNanos) : lowestLatencyNanos;
    if (unprobedLimitBytes > 0) {
      finishProbe(round);
      previous = Round.NONE;
    } else {
      updateLimit(round);
      previous = round;
    }
  }

  private void updateLimit(Round round) {
    double ratio = getTargetRatio(round);
    // Half of the correction, because the mean latency moves more than the lowest.
    double factor = (1 + ratio) / 2;
    boolean isLimited = peakBytes >= limitBytes;
    boolean isQueueEmpty = round.lowestNanos - baseLatencyNanos < getQueueingNanos() / 4;
    needsProbe |= (isLimited && !isQueueEmpty) || ratio < 1;
    hasQueue &= isLimited || ratio < 1;
    boolean wasAboveTarget = previous.lowestNanos > baseLatencyNanos + getQueueingNanos();
    if (isQueueEmpty) {
      // Bytes above the limit wait for another partition.
      setLimit(Math.min(2, ratio) * Math.max(limitBytes, inFlightBytes));
    } else if (ratio >= 1) {
      // The second term favors small limits, so that the gateways' shares converge.
      setLimit(limitBytes * factor + Math.sqrt((double) limitBytes * MIN_LIMIT_BYTES) / 8);
    } else if (hasQueue || (wasAboveTarget && !isEqual(round.lowestNanos, previous.lowestNanos))) {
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
    // A long path needs several rounds between its probes.
    long intervalCount = Long.highestOneBit(1 + 12 * baseLatencyNanos / PROBE_INTERVAL_NANOS);
    boolean isBaseDoubtful =
        baseLatencyNanos > lowestLatencyNanos + MIN_QUEUEING_NANOS
            && index % RAISED_BASE_PROBE_INTERVALS == 0;
    if ((needsProbe || isBaseDoubtful)
        && index % intervalCount == 0
        && lagNanos < MAX_PROBE_LAG_NANOS
        && unprobedLimitBytes == 0
        && !previous.equals(Round.NONE)) {
      unprobedLimitBytes = limitBytes;
      lowerLimit(previous.startBytes * getProbeShare());
      startRound(nowNanos);
    }
  }

  /** The rounds of a long queue are far apart at different gateways, and need a clearer result. */
  private double getProbeShare() {
    return previous.lowestNanos > LONG_LATENCY_NANOS ? 0.25 : 0.5;
  }

  /**
   * The lowest latency also falls with the load if transactions only wait for a slow one before
   * them in a stream, or for a sync in progress. As the base, it would then cost throughput. So the
   * mean is the base, unless it has fallen nearly in proportion to the load.
   */
  private void finishProbe(Round probe) {
    hasQueue = TOLERANCE * probe.lowestNanos < previous.lowestNanos;
    boolean isOnlyQueue = probe.meanNanos < Math.sqrt(getProbeShare()) * previous.meanNanos;
    baseLatencyNanos = hasQueue && isOnlyQueue ? probe.lowestNanos : probe.meanNanos;
    setLimit(
        hasQueue
            ? Math.min((double) unprobedLimitBytes, limitBytes * getTargetRatio(probe))
            : TOLERANCE * unprobedLimitBytes);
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
    previousPeakBytes = peakBytes;
    peakBytes = inFlightBytes;
    sampleCount = 0;
  }
}
