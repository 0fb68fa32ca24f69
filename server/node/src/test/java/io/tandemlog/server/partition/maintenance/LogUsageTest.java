package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.LogRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogUsageTest {
  private static final int SEGMENT = 4096;

  private final SegmentBytes liveBytes = new SegmentBytes(SEGMENT);
  private final LogUsage usage = new LogUsage(List.of(createRange(0, 100)), SEGMENT, liveBytes);

  @Test
  void stopsAtTheEdgeOfTheLiveRegion() {
    fillSegments(90, 100, 0.99);

    assertThat(listRanges(0)).containsExactly(createRange(0, 90));
    assertThat(listRanges(1)).containsExactly(createRange(0, 90));
    assertThat(usage.estimateLiveBytes(createRange(0, 90))).isZero();
  }

  @Test
  void movesOldRecordsOnlyWhenSpaceIsShort() {
    fillSegments(0, 100, 0.75);

    assertThat(listRanges(0)).isEmpty();
    assertThat(listRanges(0.5)).isEmpty();
    assertThat(listRanges(0.9)).containsExactly(createRange(0, 100));
  }

  @Test
  void selectsTheEmptiestSegmentsWithinTheCopyLimits() {
    fillSegments(0, 98, 0.75);
    fillSegments(98, 99, 0.25);
    List<Long> candidates = usage.listCandidates(1);

    assertThat(usage.limitCandidates(candidates, SEGMENT / 2, 9 * SEGMENT))
        .containsExactly(99L, 98L, 0L);
    assertThat(usage.limitCandidates(candidates, SEGMENT / 2, SEGMENT / 2))
        .containsExactly(99L, 98L);
  }

  @Test
  void keepsTheNewestGarbageBehindLiveSegmentsUnlessSpaceIsShort() {
    fillSegments(10, 51, 0.99);

    assertThat(listRanges(0)).containsExactly(createRange(0, 10), createRange(51, 95));
    assertThat(listRanges(0.1)).containsExactly(createRange(0, 10), createRange(51, 100));
  }

  @Test
  void neverSelectsAPinnedPosition() {
    usage.pinRange(10 * SEGMENT + 1, 10 * SEGMENT + 2);

    assertThat(listRanges(0)).containsExactly(createRange(0, 10), createRange(11, 100));
  }

  private void fillSegments(int firstSegment, int endSegment, double liveFraction) {
    for (int segment = firstSegment; segment < endSegment; segment++) {
      liveBytes.addRecord((long) segment * SEGMENT, (int) (liveFraction * SEGMENT), 1);
    }
  }

  private List<LogRange> listRanges(double spacePressure) {
    return usage.mergeSegments(usage.listCandidates(spacePressure));
  }

  private static LogRange createRange(long firstSegment, long endSegment) {
    return new LogRange(firstSegment * SEGMENT, endSegment * SEGMENT);
  }
}
