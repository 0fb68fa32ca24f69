package io.tandemlog.server.partition.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.RetentionRule;
import io.tandemlog.server.partition.retention.RetentionMessages.Report;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cutoff of a size limit, from histograms and from the partitions' reports. */
class SizeLimitTest {
  private static final RetentionRule RULE = new RetentionRule("", 0, 100, 0);

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "random"})
  void cutoffKeepsTheLimitAndLittleMore(String order) {
    int recordCount = 200_000;
    List<Integer> timestamps =
        new ArrayList<>(IntStream.rangeClosed(1, recordCount).boxed().toList());
    if (order.equals("random")) {
      Collections.shuffle(timestamps, new Random(1));
    }
    SizeHistogram histogram = new SizeHistogram();
    (order.equals("descending") ? timestamps.reversed() : timestamps)
        .forEach(timestamp -> histogram.addBytes(timestamp, 1));

    for (long limit = 1000; limit < recordCount; limit += 1000) {
      assertThat(recordCount - SizeHistogram.findCutoff(List.of(histogram), limit))
          .isBetween(limit, limit + recordCount / 50);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 100_000})
  void errorDoesNotGrowUnderSteadyTrimming(long limit) {
    SizeHistogram histogram = new SizeHistogram();
    Random random = new Random(1);
    long trimmedTimestamp = 0;
    for (int end = 10_000; end <= 2_000_000; end += 10_000) {
      List<Integer> timestamps =
          new ArrayList<>(IntStream.rangeClosed(end - 9_999, end).boxed().toList());
      Collections.shuffle(timestamps, random);
      timestamps.forEach(timestamp -> histogram.addBytes(timestamp, 1));
      for (long cutoff = SizeHistogram.findCutoff(List.of(histogram), limit);
          trimmedTimestamp < cutoff; ) {
        histogram.removeBytes(++trimmedTimestamp, 1);
      }
      assertThat(histogram.getTotalBytes())
          .isEqualTo(end - trimmedTimestamp)
          .isBetween(Math.min(limit, end), limit + (limit + 10_000) / 25);
    }
  }

  @Test
  void limitCountsAllPartitionsTogether() {
    Map<Integer, Report> reports =
        Map.of(0, createReport(0, 1, 1, 80), 1, createReport(1, 1, 81, 160));

    assertThat(RetentionCoordinator.findSizeCutoff(RULE, reports, reports)).isEqualTo(60);
  }

  /** Partition 0 may have lost its bytes right after its second report, before partition 1 grew. */
  @Test
  void bytesThatArriveBetweenThePollsDoNotCount() {
    Report steady = createReport(0, 1, 1, 80);

    assertThat(
            RetentionCoordinator.findSizeCutoff(
                RULE,
                Map.of(0, steady, 1, createReport(1, 1, 81, 90)),
                Map.of(0, steady, 1, createReport(1, 1, 81, 160))))
        .isZero();
  }

  @Test
  void partitionWithOneReportOrANewLeaderDoesNotCount() {
    Report steady = createReport(0, 1, 1, 80);
    Map<Integer, Report> second = Map.of(0, steady, 1, createReport(1, 2, 81, 160));

    assertThat(RetentionCoordinator.findSizeCutoff(RULE, Map.of(0, steady), second)).isZero();
    assertThat(
            RetentionCoordinator.findSizeCutoff(
                RULE, Map.of(0, steady, 1, createReport(1, 1, 81, 160)), second))
        .isZero();
  }

  /** Returns the report of one byte at each timestamp of the range. */
  private static Report createReport(
      int partitionId, long epoch, int firstTimestamp, int lastTimestamp) {
    SizeHistogram histogram = new SizeHistogram();
    IntStream.rangeClosed(firstTimestamp, lastTimestamp)
        .forEach(timestamp -> histogram.addBytes(timestamp, 1));
    return new Report(
        0,
        partitionId,
        epoch,
        new long[0],
        new long[0],
        Map.of("", new RuleSize(histogram, histogram.getTotalBytes())),
        List.of());
  }
}
