package io.tandemlog.server.session;

import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * Limits a link's unsent bytes to an eighth of what it writes in half a second. A heartbeat cannot
 * overtake those bytes, and on a slow link a fixed limit takes longer than its timeout.
 */
final class OutputLimit {
  private static final int MIN_BYTES = 64 << 10;
  private static final int MAX_BYTES = 512 << 10;
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Large enough that the bytes which only fill the buffers do not raise the limit. */
  private static final int DIVISOR = 8;

  private final IntConsumer limitSetter;
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;
  private int limitBytes;

  OutputLimit(IntConsumer limitSetter, long nowNanos) {
    this.limitSetter = limitSetter;
    periodStartNanos = nowNanos;
  }

  /** Counts {@code byteCount} written bytes, and passes a changed limit to the setter. */
  void recordWrite(long byteCount, long nowNanos) {
    long elapsedNanos = nowNanos - periodStartNanos;
    if (elapsedNanos >= PERIOD_NANOS) {
      previousPeriodBytes = periodBytes / (elapsedNanos / PERIOD_NANOS);
      periodBytes = 0;
      periodStartNanos = nowNanos;
    }
    periodBytes += byteCount;
    long shareBytes = Math.max(periodBytes, previousPeriodBytes) / DIVISOR;
    // A change takes a system call, so the limit is a power of two.
    int newLimitBytes = Integer.highestOneBit(Math.clamp(shareBytes, MIN_BYTES, MAX_BYTES));
    if (newLimitBytes != limitBytes) {
      limitBytes = newLimitBytes;
      limitSetter.accept(newLimitBytes);
    }
  }
}
