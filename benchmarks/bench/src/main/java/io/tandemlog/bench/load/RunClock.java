package io.tandemlog.bench.load;

import io.tandemlog.bench.workload.Workload;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The time since the start of the first phase, which is negative before it. Thread-safe. */
public final class RunClock {
  private static final long POLL_MILLIS = 10;

  private volatile long startNanos = System.nanoTime() + TimeUnit.DAYS.toNanos(1);

  private volatile long offsetNanos;

  /** Sets shard 0's {@link System#nanoTime} minus this process's. */
  public void setOffsetNanos(long offsetNanos) {
    this.offsetNanos = offsetNanos;
  }

  /** Sets shard 0's {@link System#nanoTime} at which the first phase starts. */
  public void setStartNanos(long startNanos) {
    this.startNanos = startNanos;
  }

  public long getMicros() {
    return Math.floorDiv(System.nanoTime() + offsetNanos - startNanos, 1000);
  }

  public double getSeconds() {
    return (double) getMicros() / Workload.MICROS_PER_SECOND;
  }

  public long getStartEpochMillis() {
    return System.currentTimeMillis() - getMicros() / 1000;
  }

  public void sleepUntil(long micros) throws InterruptedException {
    while (getMicros() < micros) {
      TimeUnit.MICROSECONDS.sleep(micros - getMicros());
    }
  }

  /**
   * Waits until {@code isDone}. Returns false if {@code progress} stays the same for {@code
   * stallTimeout} before that.
   */
  static boolean waitUntil(BooleanSupplier isDone, LongSupplier progress, Duration stallTimeout)
      throws InterruptedException {
    long lastProgress = progress.getAsLong();
    long lastProgressNanos = System.nanoTime();
    while (!isDone.getAsBoolean()) {
      long currentProgress = progress.getAsLong();
      if (currentProgress != lastProgress) {
        lastProgress = currentProgress;
        lastProgressNanos = System.nanoTime();
      } else if (System.nanoTime() - lastProgressNanos > stallTimeout.toNanos()) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }
}
