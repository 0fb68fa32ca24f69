package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import java.util.concurrent.TimeUnit;

/** Spaces a session's dials: exponential backoff with jitter, capped lower while messages wait. */
final class RedialTimer {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long LIVE_PEER_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_DELAY_WITH_MESSAGES_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final EventLoop loop;
  private final Timer timer;
  private long delayNanos;
  private long lastFailureNanos;

  private double jitterFactor = 1;

  RedialTimer(EventLoop loop, Runnable dial) {
    this.loop = loop;
    this.timer = new Timer(loop, dial);
  }

  void recordFailure() {
    delayNanos = Math.clamp(delayNanos + delayNanos / 2, FIRST_DELAY_NANOS, MAX_DELAY_NANOS);
    jitterFactor = loop.getRandom().nextDouble(0.5, 1);
    lastFailureNanos = loop.getNanos();
  }

  /** Skips the short delays, which only help to find a process that has just started to listen. */
  void skipShortDelays() {
    delayNanos = Math.max(delayNanos, LIVE_PEER_DELAY_NANOS);
  }

  void resetBackoff() {
    delayNanos = 0;
  }

  /** Schedules a dial, unless an earlier one is scheduled. */
  void schedule(boolean hasWaitingMessages) {
    long cappedNanos =
        hasWaitingMessages ? Math.min(delayNanos, MAX_DELAY_WITH_MESSAGES_NANOS) : delayNanos;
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
