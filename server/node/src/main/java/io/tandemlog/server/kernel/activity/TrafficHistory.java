package io.tandemlog.server.kernel.activity;

import io.tandemlog.server.kernel.schema.ActivityReport;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One loop's traffic in the last 10 minutes. Its intervals are aligned to cluster time, so that
 * those of all nodes can be added. The first event of an interval starts it; there is no timer.
 */
public final class TrafficHistory {
  public static final int INTERVAL_SECONDS = 2;
  public static final int MAX_INTERVAL_COUNT = 300;

  private static final long INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(INTERVAL_SECONDS);

  private final LongSupplier clusterMicros;
  private final long startNanos;
  private final @Nullable IntervalCounts[] ring = new IntervalCounts[MAX_INTERVAL_COUNT + 1];
  private IntervalCounts current = new IntervalCounts(-1);
  private long currentEndNanos;

  TrafficHistory(LongSupplier clusterMicros, long nowNanos) {
    this.clusterMicros = clusterMicros;
    startNanos = nowNanos;
    currentEndNanos = nowNanos;
  }

  IntervalCounts getCurrentInterval(long nowNanos) {
    if (nowNanos - currentEndNanos >= 0) {
      startInterval(nowNanos);
    }
    return current;
  }

  /** Adds the last {@code intervalCount} complete intervals, and the current one. */
  void addToReport(ActivityReport.Builder report, int intervalCount, long nowNanos) {
    long currentNumber = clusterMicros.getAsLong() / INTERVAL_MICROS;
    report
        .setCurrentInterval(currentNumber)
        .setElapsedIntervalCount(
            TimeUnit.NANOSECONDS.toMicros(nowNanos - startNanos) / INTERVAL_MICROS + 1);
    for (long number = currentNumber - intervalCount; number <= currentNumber; number++) {
      IntervalCounts interval = findInterval(number);
      if (interval != null) {
        report.addIntervals(interval.toProto());
      }
    }
  }

  private void startInterval(long nowNanos) {
    long micros = clusterMicros.getAsLong();
    long number = micros / INTERVAL_MICROS;
    IntervalCounts existing = findInterval(number);
    current = existing != null ? existing : new IntervalCounts(number);
    ring[Math.floorMod(number, ring.length)] = current;
    currentEndNanos =
        nowNanos + TimeUnit.MICROSECONDS.toNanos((number + 1) * INTERVAL_MICROS - micros);
  }

  private @Nullable IntervalCounts findInterval(long number) {
    IntervalCounts interval = ring[Math.floorMod(number, ring.length)];
    return interval != null && interval.number == number ? interval : null;
  }
}
