package io.tandemlog.simulator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What all the replicas of one group have done, which each of them is checked against. */
final class GroupHistory {
  /** Every value that any replica has ever applied, in order. */
  final LongArrayList values = new LongArrayList();

  final Map<Long, Integer> leadersByTerm = new HashMap<>();

  /** The nodes that should hold the group. */
  List<Integer> targetIds;

  int confirmedReadCount;

  GroupHistory(List<Integer> targetIds) {
    this.targetIds = targetIds;
  }

  void checkValue(int offset, long value) {
    if (offset == values.size()) {
      values.add(value);
    }
    assertThat(value).as("value at offset %d", offset).isEqualTo(values.getLong(offset));
  }
}
