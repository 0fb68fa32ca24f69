package io.tandemlog.server.kernel;

import static io.tandemlog.server.kernel.HashRange.HASH_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionMapTest {
  /** Data formats up to 5 have no ranges, and store each stream where this formula puts it. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 48, 192, 4000, 16_383, 16_384})
  void uniformMapMovesNoStreamOfAnEarlierFormat(int partitionCount) {
    PartitionMap map = PartitionMap.createUniform(partitionCount);
    Random random = new Random(partitionCount);
    assertThat(map.getCount()).isEqualTo(partitionCount);
    for (int id : map.getIds()) {
      for (long hash : sampleHashes(map.getRange(id), random)) {
        assertThat((hash * partitionCount) >>> 32).isEqualTo(id);
        assertThat(map.getPartitionIdOfHash((int) hash)).isEqualTo(id);
      }
    }
  }

  @Test
  void findsTheOwnerAmongUnequalRangesWithSparseIds() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      TreeMap<Integer, HashRange> ranges = new TreeMap<>();
      for (long start = 0; start < HASH_COUNT; ) {
        // Widths from 1 to 2^31 put many ranges in one bucket, and one range in many.
        long end = Math.min(HASH_COUNT, start + 1 + random.nextLong(1L << random.nextInt(32)));
        if (ranges.putIfAbsent(random.nextInt(2000), new HashRange(start, end)) == null) {
          start = end;
        }
      }
      PartitionMap map = new PartitionMap(ranges);
      assertThat(map.getIds().intStream()).containsExactlyElementsOf(ranges.keySet());
      assertThat(map.getIdLimit()).isEqualTo(ranges.lastKey() + 1);
      for (int id = -1; id <= 2000; id++) {
        assertThat(map.containsId(id)).isEqualTo(ranges.containsKey(id));
      }
      ranges.forEach(
          (id, range) -> {
            assertThat(map.getRange(id)).isEqualTo(range);
            assertThat(range.containsHash((int) (range.start() - 1))).isFalse();
            assertThat(range.containsHash((int) range.end())).isFalse();
            for (long hash : sampleHashes(range, random)) {
              assertThat(map.getPartitionIdOfHash((int) hash)).isEqualTo(id);
              assertThat(range.containsHash((int) hash)).isTrue();
            }
          });
    }
  }

  @Test
  void refusesGapsOverlapsAndInvalidIds() {
    HashRange low = new HashRange(0, 10);
    assertThatThrownBy(() -> new PartitionMap(Map.of(1, low)))
        .hasMessage("no partition has the hashes from 10");
    for (long start : new long[] {9, 11}) {
      assertThatThrownBy(
              () -> new PartitionMap(Map.of(1, low, 2, new HashRange(start, HASH_COUNT))))
          .hasMessageContaining("expected a start of 10");
    }
    for (int id : new int[] {-1, MessageTargets.CONTROLLER_GROUP}) {
      assertThatThrownBy(() -> new PartitionMap(Map.of(id, new HashRange(0, HASH_COUNT))))
          .hasMessageContaining("partition id " + id);
    }
    assertThatThrownBy(() -> new HashRange(5, 5)).hasMessageContaining("[5, 5) is empty");
    assertThatThrownBy(() -> PartitionMap.createUniform(2).getRange(2))
        .hasMessage("the cluster has no partition 2");
  }

  private static long[] sampleHashes(HashRange range, Random random) {
    return new long[] {range.start(), random.nextLong(range.start(), range.end()), range.end() - 1};
  }
}
