package io.tandemlog.server.kernel;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;

/**
 * A node's cluster time, in microseconds since 1970. It advances with the monotonic clock and never
 * decreases. All loops share one instance. See {@code docs/internals/time.md}.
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
  private final AtomicReference<Base> base =
      new AtomicReference<>(new Base(UNKNOWN, 0, NO_MAX_OFFSET));

  /** The time was {@code micros} when the monotonic clock showed {@code monotonicMicros}. */
  private record Base(long micros, long monotonicMicros, long maxOffsetMicros) {
    long computeMicros(long nowMicros) {
      if (micros == UNKNOWN) {
        return UNKNOWN;
      }
      long elapsedMicros = Math.max(0, nowMicros - monotonicMicros);
      return Math.clamp(
          nowMicros + maxOffsetMicros, micros + elapsedMicros / 2, micros + elapsedMicros);
    }
  }

  /**
   * {@code monotonicClock} returns nanoseconds, on any thread. It must not be cached: a step would
   * count the time since the cached reading twice.
   */
  public ClusterTime(LongSupplier monotonicClock) {
    this.monotonicClock = monotonicClock;
  }

  /** Returns the time at {@code nowNanos}, which may be a loop's cached monotonic time. */
  public long getMicros(long nowNanos) {
    return requireNonNull(base.get()).computeMicros(nowNanos / 1000);
  }

  public long readMicros() {
    return getMicros(monotonicClock.getAsLong());
  }

  /** Steps forward to {@code micros}, unless the time is higher already. */
  public void raiseTo(long micros) {
    base.updateAndGet(
        old -> {
          long nowMicros = monotonicClock.getAsLong() / 1000;
          long raisedMicros = Math.max(old.computeMicros(nowMicros), Math.min(micros, MAX_MICROS));
          return new Base(raisedMicros, nowMicros, old.maxOffsetMicros);
        });
  }

  /** Halves the speed while the time exceeds the monotonic clock by over {@code offsetMicros}. */
  public void setMaxOffset(long offsetMicros) {
    base.updateAndGet(
        old -> {
          long nowMicros = monotonicClock.getAsLong() / 1000;
          return new Base(old.computeMicros(nowMicros), nowMicros, offsetMicros);
        });
  }
}
