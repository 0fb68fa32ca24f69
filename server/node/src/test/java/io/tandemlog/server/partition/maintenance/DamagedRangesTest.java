package io.tandemlog.server.partition.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DamagedRangesTest {
  private final DamagedRanges ranges = new DamagedRanges();

  @Test
  void onlyTouchingRangesAreMerged() {
    ranges.addRange(10, 20);
    ranges.addRange(40, 50);
    ranges.addRange(20, 25);

    assertThat(ranges.getRangeCount()).isEqualTo(2);
    assertThat(ranges.getEndPosition()).isEqualTo(50);
    assertThat(ranges.overlaps(5, 5)).isFalse();
    assertThat(ranges.overlaps(5, 6)).isTrue();
    assertThat(ranges.overlaps(24, 1)).isTrue();
    assertThat(ranges.overlaps(25, 15)).isFalse();
  }

  @Test
  void countIsBoundedAndNoRangeIsLost() {
    List<Long> starts = new Random(1).longs(5000, 0, 1L << 40).boxed().toList();
    starts.forEach(start -> ranges.addRange(start, start + 10));

    assertThat(ranges.getRangeCount()).isLessThanOrEqualTo(DamagedRanges.MAX_RANGE_COUNT);
    assertThat(starts)
        .allMatch(start -> ranges.overlaps(start, 1) && ranges.overlaps(start + 9, 1));
  }
}
