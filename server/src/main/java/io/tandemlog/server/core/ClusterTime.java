package io.tandemlog.server.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongSupplier;

/**
 * A node's cluster time, in microseconds since 1970. It advances with the monotonic clock and never
 * decreases. All loops share one instance. See {@code docs/time.md}.
 */
public final class ClusterTime {
  /** The time until {@link #raiseTo} has set one. */
  public static final long UNKNOWN = 0;

  /** The end of the year 9999. The limit keeps sums of times from overflowing. */
  public static final long MAX_MICROS = 253_402_300_799_000_000L;

  /**
   * How far ahead of cluster time a client's {@code seen_timestamp} may move a partition's clock.
   */
  public static final long MAX_TIMESTAMP_LEAD_MICROS = TimeUnit.MILLISECONDS.toMicros(100);

  /** The argument of {@link #setMaxOffset} that never slows the time. */
  public static final long NO_MAX_OFFSET = Long.MAX_VALUE / 2;

  private final LongSupplier monotonicClock;
  private final StampedLock lock = new StampedLock();

  // The time was baseMicros when the monotonic clock showed baseMonotonicMicros.
  private long baseMicros = UNKNOWN;
  private long baseMonotonicMicros;
  private long maxOffsetMicros = NO_MAX_OFFSET;

  /** {@code monotonicClock} returns uncached nanoseconds, on any thread. */
  public ClusterTime(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Returns the time at {@code nowNanos}, which may be a loop's cached monotonic time. */
  public long getMicros(long nowNanos) {
    long stamp = lock.tryOptimisticRead();
    long micros = computeMicros(nowNanos / 1000);
    if (lock.validate(stamp)) {
      return micros;
    }
    stamp = lock.readLock();
    try {
      return computeMicros(nowNanos / 1000);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Steps forward to {@code micros}, unless the time is higher already. */
  public void raiseTo(long micros) {
    long stamp = lock.writeLock();
    try {
      advanceBase();
      baseMicros = Math.max(baseMicros, Math.min(micros, MAX_MICROS));
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Halves the speed while the time exceeds the monotonic clock by over {@code offsetMicros}. */
  public void setMaxOffset(long offsetMicros) {
    long stamp = lock.writeLock();
    try {
      advanceBase();
      maxOffsetMicros = offsetMicros;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** A cached monotonic time would count the time since its reading twice. */
  private void advanceBase() {
    long monotonicMicros = monotonicClock.getAsLong() / 1000;
    baseMicros = computeMicros(monotonicMicros);
    baseMonotonicMicros = monotonicMicros;
  }

  private long computeMicros(long monotonicMicros) {
    if (baseMicros == UNKNOWN) {
      return UNKNOWN;
    }
    long elapsedMicros = Math.max(0, monotonicMicros - baseMonotonicMicros);
    return Math.min(
        baseMicros + elapsedMicros,
        Math.max(baseMicros + elapsedMicros / 2, monotonicMicros + maxOffsetMicros));
  }
}
