package io.tandemlog.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Large batches, as slow syncs cause them, must not wait for the allocation of segments. */
class SegmentLookaheadTest {
  private static final int SEGMENT_BYTES = LogFixture.SETTINGS.segmentBytes();

  private final LogFixture fixture = new LogFixture();

  @Test
  void smallBatchesKeepOneSegmentAhead() {
    fixture.appendSynced(100);
    fixture.log.prepareSegment();

    assertThat(countSegments()).isEqualTo(2);
  }

  @Test
  void largeBatchesGetSeveralSegmentsAhead() {
    fixture.appendSynced(SEGMENT_BYTES / 3);
    fixture.log.prepareSegment();
    assertThat(countSegments()).isEqualTo(5);
    assertThat(fixture.log.needsSegment()).isFalse();

    for (int index = 0; index < 6; index++) {
      fixture.appendSynced(SEGMENT_BYTES / 3);
    }
    fixture.directory.crash(new SplittableRandom(1));
    assertThat(fixture.restart()).isEqualTo(fixture.records.getAll());
  }

  @Test
  void diskWithLittleSpaceKeepsOneSegmentAhead() {
    fixture.appendSynced(SEGMENT_BYTES / 3);
    fixture.directory.setCapacityBytes(LogFixture.SETTINGS.reserveBytes() + 10L * SEGMENT_BYTES);
    fixture.log.refreshFreeSpace();
    fixture.log.prepareSegment();

    assertThat(countSegments()).isEqualTo(2);
  }

  private long countSegments() {
    return fixture.directory.listFiles().keySet().stream()
        .filter(name -> name.endsWith(".segment"))
        .count();
  }
}
