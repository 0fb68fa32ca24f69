package io.tandemlog.client;

import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes in flight of an outage's backlog, so that it uses only the cluster's spare
 * capacity. The limit grows while the backlog's commits take about the usual time, and shrinks
 * otherwise. A latency that remains at the smallest limit is not the backlog's queue, so it becomes
 * the usual one. Runs on the loop. See {@code journal/bugs/clients/backlog-never-drains.md}.
 */
final class BacklogWindow {
  private static final long MIN_LIMIT_BYTES = 16 << 10;

  /** The median of the backlog's latencies stays this far above {@code usualLatencyNanos}. */
  private static final long QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A successor also waits for its predecessors, so only a much higher latency proves a queue. */
  private static final int SUCCESSOR_LATENCY_FACTOR = 3;

  /** The weight of one commit in {@code usualLatencyNanos} is its inverse. */
  private static final int SAMPLE_COUNT = 64;

  /** The backlog gets at least this part of the others' bytes in flight, whatever the latency. */
  private static final int MIN_SHARE_DIVISOR = 4;

  /** A backlog has ended once none of it has been sent for this long. */
  private static final long END_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long limitBytes = MIN_LIMIT_BYTES;
  private long inFlightBytes;

  /** The mean of the recent commits that ran beside no backlog, or at its smallest limit. */
  private long usualLatencyNanos;

  private int sampleCount;
  private long endNanos;

  BacklogWindow(long nowNanos) {
    endNanos = nowNanos;
  }

  /**
   * Returns whether the backlog may send more. It leaves half of the gateway's {@code windowBytes}
   * to the other senders, of which all transmissions use {@code chargedBytes}.
   */
  boolean hasCapacity(long windowBytes, long chargedBytes) {
    long minBytes = (chargedBytes - inFlightBytes) / MIN_SHARE_DIVISOR;
    return inFlightBytes < Math.min(windowBytes / 2, Math.max(limitBytes, minBytes));
  }

  void recordTransmission(PendingCommit commit) {
    if (commit.isBacklog) {
      inFlightBytes += commit.chargedBytes;
      endNanos = commit.sentNanos + END_DELAY_NANOS;
    }
  }

  /** Records the answer to a transmission. Only a commit has crossed all paths. */
  void recordAnswer(PendingCommit commit, boolean isCommitted, long nowNanos) {
    long latencyNanos = nowNanos - commit.sentNanos;
    if (isCommitted && commit.isBacklog) {
      if (limitBytes == MIN_LIMIT_BYTES) {
        usualLatencyNanos += (latencyNanos - usualLatencyNanos) / SAMPLE_COUNT;
      }
      long limitNanos = usualLatencyNanos + QUEUEING_NANOS;
      if (latencyNanos > (commit.wasSentAsSuccessor ? SUCCESSOR_LATENCY_FACTOR : 1) * limitNanos) {
        limitBytes = Math.max(MIN_LIMIT_BYTES, limitBytes - commit.chargedBytes / 2);
      } else if (latencyNanos <= limitNanos && 2 * inFlightBytes >= limitBytes) {
        limitBytes += commit.chargedBytes / 2;
      }
    } else if (isCommitted && nowNanos - endNanos >= 0) {
      sampleCount = Math.min(SAMPLE_COUNT, sampleCount + 1);
      usualLatencyNanos += (latencyNanos - usualLatencyNanos) / sampleCount;
      limitBytes = MIN_LIMIT_BYTES;
    }
    inFlightBytes -= commit.isBacklog ? commit.chargedBytes : 0;
  }

  void clearTransmissions() {
    inFlightBytes = 0;
  }
}
