package io.tandemlog.server.kernel.activity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.tandemlog.server.kernel.schema.ActivityReport;
import io.tandemlog.server.kernel.schema.StreamRate;
import io.tandemlog.server.kernel.schema.TrafficInterval;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ActivityMeterTest {
  private static final long SECOND = 1_000_000_000;
  private static final ActivityScope FULL_SCOPE =
      new ActivityScope(TrafficHistory.MAX_INTERVAL_COUNT, ActivityScope.MAX_STREAM_COUNT);

  private long nowNanos = 10_000 * SECOND;
  private final ActivityMeter meter = new ActivityMeter(() -> nowNanos, () -> nowNanos / 1000);

  @Test
  void streamsAreCountedOnlyDuringTheLeaseOfAReport() {
    publishRecord("before");
    assertThat(createReportAfter(0).getIsIncomplete()).isTrue();
    publishRecord("during");
    List<StreamRate> rates = createReportAfter(2 * SECOND).getBusiestStreamsList();
    assertThat(rates).map(rate -> rate.getName().toStringUtf8()).containsExactly("during");
    assertThat(rates.getFirst().getRecordsPerSecond()).isEqualTo(0.5);
    assertThat(rates.getFirst().getBytesPerSecond()).isEqualTo(50);
    assertThat(createReportAfter(SECOND).getBusiestStreamsList())
        .as("a second viewer")
        .isEqualTo(rates);

    publishRecord("expired");
    ActivityReport late = createReportAfter(ActivityMeter.LEASE_NANOS + 1);
    assertThat(late.getIsIncomplete()).isTrue();
    assertThat(late.getBusiestStreamsList()).isEmpty();
  }

  @Test
  void busyStreamThatStartsLateIsFoundAmongManyAndNotOverstated() {
    createReportAfter(0);
    Random random = new Random(1);
    int busyCount = 0;
    int otherCount = 200_000;
    for (int index = 0; index < otherCount; index++) {
      publishRecord("agent-" + random.nextInt(50_000));
      if (index > otherCount / 2 && random.nextInt(100) == 0) {
        publishRecord("busy");
        busyCount++;
      }
    }
    StreamRate first = createReportAfter(2 * SECOND).getBusiestStreams(0);

    assertThat(first.getName().toStringUtf8()).isEqualTo("busy");
    assertThat(Math.round(2 * first.getRecordsPerSecond()))
        .isBetween(
            busyCount - (busyCount + otherCount) / (long) StreamCounter.CAPACITY, (long) busyCount);
  }

  @Test
  void historyHasOnlyTheLastTenMinutes() {
    for (int second = 0; second < 1000; second++, nowNanos += SECOND) {
      publishRecord("stream");
    }
    ActivityReport report = createReportAfter(100 * SECOND);

    long current = report.getCurrentInterval();
    assertThat(report.getIntervalsList())
        .allMatch(interval -> interval.getRecordCount() == 2)
        .map(TrafficInterval::getNumber)
        .isEqualTo(LongStream.range(current - 300, current - 50).boxed().toList());
  }

  @Test
  void quantilesOfASumCoverEveryNode() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      long fastMicros = 100L + random.nextInt(10_000);
      long slowMicros = fastMicros * (2 + random.nextInt(1000));
      IntervalCounts sum = new IntervalCounts(0);
      sum.addInterval(createInterval(fastMicros, 98));
      sum.addInterval(createInterval(slowMicros, 2));

      assertThat(sum.countCommits()).isEqualTo(100);
      assertThat(sum.estimateLatencyMicros(0.5)).isCloseTo(fastMicros, withinPercentage(13));
      assertThat(sum.estimateLatencyMicros(0.99)).isCloseTo(slowMicros, withinPercentage(13));
    }
  }

  private static TrafficInterval createInterval(long latencyMicros, int commitCount) {
    IntervalCounts counts = new IntervalCounts(0);
    LongStream.range(0, commitCount).forEach(_ -> counts.addCommit(latencyMicros));
    return counts.toProto();
  }

  private void publishRecord(String stream) {
    meter.recordPublication(stream.getBytes(UTF_8), 100);
  }

  private ActivityReport createReportAfter(long delayNanos) {
    nowNanos += delayNanos;
    return meter.createReport(FULL_SCOPE).build();
  }
}
