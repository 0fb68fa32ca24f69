package io.tandemlog.server.control.liveness;

import java.util.concurrent.TimeUnit;

/**
 * Derives one peer's timeouts from how late its heartbeats have recently been. A punctual peer is
 * given up sooner; one on a machine that is short of CPU keeps the configured timeout. Its times
 * exclude the stalls of this node, which say nothing about the peer. See {@code
 * journal/decisions/failure-detection.md}.
 */
final class HeartbeatJitter {
  /** The lateness that a new peer is assumed to have. It gives the default timeout. */
  private static final long INITIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Bounds how long a real pause is remembered. */
  private static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Each heartbeat takes this part off the peak, which halves it in about 10 s. */
  private static final int DECAY_DIVISOR = 144;

  private static final double MIN_TIMEOUT_SHARE = 0.65;

  /** By default this allows a lateness of 350 ms, which covers one retransmission by TCP. */
  private static final double MIN_SILENCE_SHARE = 0.53;

  /** An echo is up to two intervals old in a healthy pair. */
  private static final long ECHO_ALLOWANCE_NANOS = 5 * PeerMonitor.INTERVAL_NANOS / 2;

  private long peakLatenessNanos = INITIAL_NANOS;
  private long lastArrivalNanos;

  HeartbeatJitter(long nowNanos) {
    lastArrivalNanos = nowNanos;
  }

  /** {@code isFirstOfSession} excludes the gap, which was then an outage. */
  void recordArrival(long nowNanos, boolean isFirstOfSession) {
    long latenessNanos =
        isFirstOfSession
            ? INITIAL_NANOS
            : Math.min(MAX_NANOS, nowNanos - lastArrivalNanos - PeerMonitor.INTERVAL_NANOS);
    peakLatenessNanos =
        Math.max(latenessNanos, peakLatenessNanos - peakLatenessNanos / DECAY_DIVISOR);
    lastArrivalNanos = nowNanos;
  }

  /** Returns whether the next heartbeat is overdue by much more than the recent ones were. */
  boolean isOverdue(long nowNanos) {
    long latenessNanos = nowNanos - lastArrivalNanos - PeerMonitor.INTERVAL_NANOS;
    return latenessNanos > Math.max(PeerMonitor.INTERVAL_NANOS, 2 * peakLatenessNanos);
  }

  /** Returns the time at which the peer is not alive, unless a heartbeat arrives. */
  long getSilenceDeadlineNanos(long maxTimeoutNanos) {
    return lastArrivalNanos
        + Math.clamp(
            PeerMonitor.INTERVAL_NANOS + 5 * peakLatenessNanos,
            (long) (MIN_SILENCE_SHARE * maxTimeoutNanos),
            maxTimeoutNanos);
  }

  /** Returns the age of an echo above which the peer is not alive. */
  long getTimeoutNanos(long maxTimeoutNanos) {
    return Math.clamp(
        ECHO_ALLOWANCE_NANOS + 4 * peakLatenessNanos,
        (long) (MIN_TIMEOUT_SHARE * maxTimeoutNanos),
        maxTimeoutNanos);
  }
}
