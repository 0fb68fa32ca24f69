package io.tandemlog.server.control.liveness;

import java.util.concurrent.TimeUnit;

/**
 * How long a probe may be unanswered before its node counts as down.
 *
 * <p>Timeouts make a node probe all others. In a large cluster that is short of CPU, those probes
 * delay the answers further, and the overload sustains itself. So the timeout rises while more than
 * one answer in six takes over half of it. A cut produces no answers, so it leaves the timeout as
 * it is. See {@code journal/decisions/bootstrap.md}.
 */
final class ProbeTimeout {
  static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(650);

  private static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Limits the timeout by the cluster's size, so that it is constant up to 50 nodes. */
  private static final long MAX_NANOS_PER_NODE = TimeUnit.MILLISECONDS.toNanos(13);

  private long timeoutNanos = MIN_NANOS;

  long getNanos() {
    return timeoutNanos;
  }

  /** Returns the timeout under congestion. Its limit bounds how long a cut stays unnoticed. */
  long getExtendedNanos(long extensionNanos) {
    return Math.min(timeoutNanos + extensionNanos, MAX_NANOS);
  }

  void recordRoundTrip(long roundTripNanos, int nodeCount) {
    long stepNanos = roundTripNanos > timeoutNanos / 2 ? timeoutNanos / 20 : -timeoutNanos / 100;
    long limitNanos = Math.clamp(MAX_NANOS_PER_NODE * nodeCount, MIN_NANOS, MAX_NANOS);
    timeoutNanos = Math.clamp(timeoutNanos + stepNanos, MIN_NANOS, limitNanos);
  }
}
