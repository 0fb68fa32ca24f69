package io.tandemlog.server.kernel.activity;

import io.tandemlog.server.kernel.schema.ActivityReport;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures one loop's traffic. It always keeps the totals, and counts by stream only for {@link
 * #LEASE_NANOS} after a report. See {@code journal/decisions/cluster-status-page.md}.
 */
public final class ActivityMeter {
  public static final long LEASE_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Reports within this time share one count, so that many viewers do not shorten it. */
  public static final long MIN_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final LongSupplier nanoClock;
  private final TrafficHistory history;
  private @Nullable StreamCounter counter;
  private StreamCounter.@Nullable Rates lastRates;
  private long leaseEndNanos;

  public ActivityMeter(LongSupplier nanoClock, LongSupplier clusterMicros) {
    this.nanoClock = nanoClock;
    history = new TrafficHistory(clusterMicros, nanoClock.getAsLong());
  }

  /** Counts a transaction that this loop's gateway has acknowledged. */
  public void recordCommit(long arrivalNanos, long nowNanos) {
    history.getCurrentInterval(nowNanos).addCommit((nowNanos - arrivalNanos) / 1000);
  }

  /** Counts a record of {@code length} stored bytes that a leader on this loop has published. */
  public void recordPublication(byte[] streamName, int length) {
    long nowNanos = nanoClock.getAsLong();
    history.getCurrentInterval(nowNanos).addRecord(length);
    StreamCounter activeCounter = findCounter(nowNanos);
    if (activeCounter != null) {
      activeCounter.addRecord(streamName, length);
    }
  }

  /** Returns the history and the stream rates since an earlier report, and renews the lease. */
  public ActivityReport.Builder createReport(ActivityScope scope) {
    long nowNanos = nanoClock.getAsLong();
    StreamCounter activeCounter = findCounter(nowNanos);
    if (activeCounter == null || nowNanos - activeCounter.startNanos >= MIN_WINDOW_NANOS) {
      lastRates = activeCounter == null ? null : activeCounter.computeRates(nowNanos);
      counter = new StreamCounter(nowNanos);
    }
    leaseEndNanos = nowNanos + LEASE_NANOS;
    ActivityReport.Builder report = ActivityReport.newBuilder().setIsIncomplete(lastRates == null);
    history.addToReport(report, scope.intervalCount(), nowNanos);
    if (lastRates != null) {
      report.setRecordsPerSecond(lastRates.recordsPerSecond());
      lastRates.busiestStreams().stream()
          .limit(scope.streamCount())
          .forEach(report::addBusiestStreams);
    }
    return report;
  }

  private @Nullable StreamCounter findCounter(long nowNanos) {
    if (counter != null && nowNanos - leaseEndNanos > 0) {
      counter = null;
      lastRates = null;
    }
    return counter;
  }
}
