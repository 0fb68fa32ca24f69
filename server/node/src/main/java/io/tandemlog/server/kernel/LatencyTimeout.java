package io.tandemlog.server.kernel;

import java.util.concurrent.TimeUnit;

/**
 * The shortest wait after which one loop repeats a request, which is a multiple of the mean latency
 * of its recent answers. Sessions lose nothing without a reset, so an answer that is only as late
 * as the others is in a queue, and a repeat would lengthen that queue. Requests that get no answer,
 * as in an outage, do not raise it. See {@code journal/decisions/repeated-messages.md}.
 */
public final class LatencyTimeout {
  private static final int LATENCY_FACTOR = 4;

  /** Samples lose their weight over this time, plus twice the mean latency. */
  private static final long MIN_DECAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The mean includes this many samples of 0, so that a few late answers hardly raise it. */
  private static final int ZERO_SAMPLE_COUNT = 16;

  private double totalNanos;
  private double sampleCount;
  private long lastDecayNanos;

  public LatencyTimeout(long nowNanos) {
    lastDecayNanos = nowNanos;
  }

  public void recordLatency(long latencyNanos) {
    totalNanos += (double) latencyNanos;
    sampleCount++;
  }

  /** Returns the timeout. Samples decay only in this call, so the caller makes it periodically. */
  public long computeNanos(long nowNanos) {
    double decayNanos = MIN_DECAY_NANOS + 2 * getMeanNanos();
    double weight = decayNanos / (decayNanos + (double) (nowNanos - lastDecayNanos));
    lastDecayNanos = nowNanos;
    totalNanos *= weight;
    sampleCount *= weight;
    return (long) (LATENCY_FACTOR * getMeanNanos());
  }

  private double getMeanNanos() {
    return totalNanos / (sampleCount + ZERO_SAMPLE_COUNT);
  }
}
