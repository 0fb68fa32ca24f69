package io.tandemlog.server.partition.backup;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.state.PartitionState;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The recoveries of other partitions, each of which may have lost its part of a keyed transaction.
 * A restored cluster knows none of them, so a backup stores such a key without offsets.
 *
 * @param lastTimestamps for the id of each recovered partition, the highest timestamp of this
 *     partition's transactions from before that recovery
 * @param lastRelatedTimestamp the highest of those for a partition that shares an ancestor with
 *     this one, or -1. A key does not show whether it is from before their split.
 */
record PeerRecoveries(Map<Integer, Long> lastTimestamps, long lastRelatedTimestamp) {
  static PeerRecoveries findRecoveries(ClusterView cluster, PartitionState state) {
    Map<Integer, Long> lastTimestamps = new HashMap<>();
    // A key can name a partition that has split since, whose id is below those of its children.
    int maxId = cluster.getPartitions().getIds().intStream().max().orElseThrow();
    for (int id = 0; id <= maxId; id++) {
      int number = cluster.getRecoveryNumber(id);
      if (number > 0 && id != state.getPartitionId()) {
        lastTimestamps.put(id, state.getLastTimestampBeforeRecovery(number));
      }
    }
    return new PeerRecoveries(
        lastTimestamps,
        cluster
            .getPartitions()
            .listRelatedIds(state.getPartitionId())
            .intStream()
            .mapToLong(id -> lastTimestamps.getOrDefault(id, -1L))
            .max()
            .orElse(-1));
  }

  /** Returns whether any recovery may have followed a transaction with {@code timestamp}. */
  boolean hasRecoveryAfter(long timestamp) {
    return lastTimestamps.values().stream().anyMatch(last -> timestamp <= last);
  }

  boolean mayBePartlyLost(KeyResult key) {
    long[] peerIds = key.peerIds();
    if (lastTimestamps.isEmpty()) {
      return false;
    } else if (key.timestamp() <= lastRelatedTimestamp) {
      return true;
    }
    return peerIds == null
        ? hasRecoveryAfter(key.timestamp())
        : Arrays.stream(peerIds)
            .anyMatch(id -> key.timestamp() <= lastTimestamps.getOrDefault((int) id, -1L));
  }
}
