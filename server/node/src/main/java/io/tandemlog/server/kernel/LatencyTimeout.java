package io.tandemlog.server.kernel;

import java.util.concurrent.TimeUnit;

/**
 * The shortest wait after which one loop repeats a request, which is a multiple of the mean latency
 * of its recent answers. Sessions lose nothing without a reset, so an answer that is only as late
 * as the others is in a queue, and a repeat would lengthen that queue. An outage does not raise it
 * while it lasts, and its late answers raise it only to a few seconds. See {@code
 * journal/decisions/repeated-messages.md}.
 */
public final class LatencyTimeout {
  private static final int LATENCY_FACTOR = 4;

  /** Samples lose their weight over this time, plus twice the mean latency. */
  private static final long MIN_DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The mean includes this many samples of 0, so that a few late answers hardly raise it. */
  private static final int ZERO_SAMPLE_COUNT = 16;

  /** A sample counts for at most the timeout plus this. */
  private static final long MAX_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A longer interval between two calls is a pause or an idle period, in which no queue grows. */
  private static final long MAX_GROWTH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The latency of a queue grows by at most the elapsed time, and so does this limit. The answers
   * after an outage or a pause arrive together, and are as late as it was long.
   */
  private long maxSampleNanos = MAX_EXCESS_NANOS;

  private double totalNanos;
  private double sampleCount;
  private long lastDecayNanos;

  public LatencyTimeout(long nowNanos) {
    lastDecayNanos = nowNanos;
  }

  public void recordLatency(long latencyNanos) {
    totalNanos += (double) Math.min(latencyNanos, maxSampleNanos);
    sampleCount++;
  }

  /** Returns the timeout. Samples decay only in this call, so the caller makes it periodically. */
  public long computeNanos(long nowNanos) {
    double decayNanos = MIN_DECAY_NANOS + 2 * getMeanNanos();
    long elapsedNanos = nowNanos - lastDecayNanos;
    double weight = decayNanos / (decayNanos + (double) elapsedNanos);
    lastDecayNanos = nowNanos;
    totalNanos *= weight;
    sampleCount *= weight;
    long timeoutNanos = (long) (LATENCY_FACTOR * getMeanNanos());
    maxSampleNanos =
        Math.min(
            maxSampleNanos + Math.min(elapsedNanos, MAX_GROWTH_NANOS),
            timeoutNanos + MAX_EXCESS_NANOS);
    return timeoutNanos;
  }

  private double getMeanNanos() {
    return totalNanos / (sampleCount + ZERO_SAMPLE_COUNT);
  }
}
