package io.tandemlog.server.control.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class PlacementKeysTest {
  private static Map<Integer, Long> countKeys(
      List<String> keys, PartitionMap partitions, IntUnaryOperator groupFinder) {
    return keys.stream()
        .map(key -> partitions.getPartitionId(("agent{" + key + "}").getBytes(UTF_8)))
        .collect(groupingBy(groupFinder::applyAsInt, counting()));
  }

  @Test
  void spreadsKeysOverLeadersWithUnequalNumbersOfPartitions() {
    PartitionMap partitions = PartitionMap.createUniform(4);
    IntUnaryOperator leaderFinder = id -> id == 0 ? 1 : 2;
    List<String> keys = PlacementKeys.chooseKeys(partitions, leaderFinder, 12);

    assertThat(keys).doesNotHaveDuplicates();
    assertThat(countKeys(keys, partitions, id -> id)).isEqualTo(Map.of(0, 6L, 1, 2L, 2, 2L, 3, 2L));
    assertThat(PlacementKeys.chooseKeys(partitions, leaderFinder, 5)).isEqualTo(keys.subList(0, 5));
  }

  @Test
  void givesEachOfAThousandLeadersOneKey() {
    PartitionMap partitions = PartitionMap.createUniform(4000);
    List<String> keys = PlacementKeys.chooseKeys(partitions, id -> id % 1000, 1000);
    assertThat(countKeys(keys, partitions, id -> id % 1000)).hasSize(1000);
  }

  @Test
  void skipsATinyRange() {
    PartitionMap partitions =
        new PartitionMap(Map.of(0, new HashRange(0, 1), 1, new HashRange(1, HashRange.HASH_COUNT)));
    List<String> keys = PlacementKeys.chooseKeys(partitions, id -> id, 4);
    assertThat(countKeys(keys, partitions, id -> id)).isEqualTo(Map.of(1, 4L));
  }
}
