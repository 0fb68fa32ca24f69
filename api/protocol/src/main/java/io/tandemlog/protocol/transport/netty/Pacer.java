package io.tandemlog.protocol.transport.netty;

/**
 * Limits the iteration rate of a busy loop. A paused loop is not waiting on its sockets, so input
 * and tasks accumulate without waking it. See {@code journal/decisions/loop-pacing.md}.
 */
final class Pacer {
  /** The iterations that a loop may run back to back after a quiet period. */
  private static final int BURST_ITERATIONS = 32;

  private static final long SAMPLE_NANOS = 20_000_000;

  /** The cadence grows from zero to its maximum between these shares of time spent working. */
  private static final double LOW_UTILIZATION = 0.05;

  private static final double HIGH_UTILIZATION = 0.25;

  private final long maxCadenceNanos;
  private long cadenceNanos;
  private double utilization;
  private long sampleStartNanos;
  private long sampleWorkNanos;
  private long nextIterationNanos;

  Pacer(long maxCadenceNanos, long nowNanos) {
    this.maxCadenceNanos = maxCadenceNanos;
    this.sampleStartNanos = nowNanos;
    this.nextIterationNanos = nowNanos;
  }

  double getUtilization() {
    return utilization;
  }

  /** Records an iteration, and returns how long to pause before the next one. */
  long computePauseNanos(long startNanos, long endNanos) {
    sampleWorkNanos += endNanos - startNanos;
    long sampleNanos = endNanos - sampleStartNanos;
    if (sampleNanos >= SAMPLE_NANOS) {
      double weight = Math.min(1, sampleNanos / (4.0 * SAMPLE_NANOS));
      utilization += weight * ((double) sampleWorkNanos / sampleNanos - utilization);
      double share = (utilization - LOW_UTILIZATION) / (HIGH_UTILIZATION - LOW_UTILIZATION);
      cadenceNanos = (long) (maxCadenceNanos * Math.max(0, Math.min(1, share)));
      sampleStartNanos = endNanos;
      sampleWorkNanos = 0;
    }
    long earliestNanos = startNanos - BURST_ITERATIONS * cadenceNanos;
    nextIterationNanos =
        Math.min(Math.max(nextIterationNanos, earliestNanos), startNanos) + cadenceNanos;
    return Math.max(0, nextIterationNanos - endNanos);
  }
}
