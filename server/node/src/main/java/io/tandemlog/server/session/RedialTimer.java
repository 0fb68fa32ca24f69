package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import java.util.concurrent.TimeUnit;

/** Spaces a session's dials: exponential backoff with jitter, capped lower while messages wait. */
final class RedialTimer {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long LIVE_PEER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A starting node gets about 70 dials a second from a cluster of any size. */
  private static final long LIVE_PEER_DELAY_NANOS_PER_SESSION = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long MAX_DELAY_WITH_MESSAGES_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final Timer timer;
  private long delayNanos;

  /** The least delay of the next dial, even if messages wait. */
  private long minDelayNanos;

  private long lastFailureNanos;

  private double jitterFactor = 1;

  RedialTimer(EventLoop loop, Runnable dial) {
    this.loop = loop;
    this.timer =
        new Timer(
            loop,
            () -> {
              clearMinDelay();
              dial.run();
            });
  }

  void recordFailure() {
    delayNanos = Math.clamp(delayNanos + delayNanos / 2, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
    jitterFactor = loop.getRandom().nextDouble(0.5, 1);
    lastFailureNanos = loop.getNanos();
  }

  /**
   * Skips the short delays, which only help to find a process that has just started to listen. All
   * {@code sessionCount} nodes dial a starting one, which dials them itself once it is ready.
   */
  void skipShortDelays(int sessionCount) {
    minDelayNanos = Math.min(LIVE_PEER_DELAY_NANOS_PER_SESSION * sessionCount, MAX_DELAY_NANOS);
    delayNanos = Math.max(delayNanos, LIVE_PEER_DELAY_NANOS);
  }

  void resetBackoff() {
    delayNanos = 0;
    clearMinDelay();
  }

  void clearMinDelay() {
    minDelayNanos = 0;
  }

  /** Schedules a dial, unless an earlier one is scheduled. */
  void schedule(boolean hasWaitingMessages) {
    long cappedNanos =
        Math.max(
            minDelayNanos,
            hasWaitingMessages ? Math.min(delayNanos, MAX_DELAY_WITH_MESSAGES_NANOS) : delayNanos);
    long nowNanos = loop.getNanos();
    long dialNanos =
        delayNanos == 0
            ? nowNanos
            : Math.max(nowNanos, lastFailureNanos + (long) (cappedNanos * jitterFactor));
    timer.scheduleBy(dialNanos);
  }

  void cancel() {
    timer.cancel();
  }
}
