package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Detects a workload that leaves a follower no spare throughput to catch up with. Some faults wait
 * for full replication under load, which is then impossible. A follower that is stuck, or that gets
 * under half of the leader's rate of entries, does not count, so such a wait still times out.
 */
final class SaturationDetector {
  private static final long MIN_LAG_NANOS = SimulatedCluster.TIMEOUT_NANOS / 2;

  private Map<FollowerKey, Sample> firstSamples = Map.of();
  private Map<FollowerKey, Long> leaderIndexes = Map.of();

  private record FollowerKey(int groupId, long term, int nodeId) {}

  private record Sample(long nanos, long leaderIndex, long matchIndex) {}

  /** Samples the cluster every second, until it is saturated and {@code onSaturated} has run. */
  void watchCluster(SimulatedCluster cluster, Runnable onSaturated) {
    List<ReplicaStatus> statuses =
        cluster.getNodes().stream().flatMap(node -> node.getReplicaStatuses().stream()).toList();
    if (detectSaturation(statuses, cluster.getScheduler().getNanos())) {
      cluster.getScheduler().trace(() -> "the workload saturates a follower");
      onSaturated.run();
    } else {
      cluster.getScheduler().schedule(SECOND, () -> watchCluster(cluster, onSaturated));
    }
  }

  /** Compares each lagging follower with the first sample of its uninterrupted lag. */
  boolean detectSaturation(List<ReplicaStatus> statuses, long nowNanos) {
    Map<FollowerKey, Sample> previousSamples = firstSamples;
    firstSamples = new HashMap<>();
    Map<FollowerKey, Long> previousLeaderIndexes = leaderIndexes;
    leaderIndexes = new HashMap<>();
    boolean isSaturated = false;
    for (ReplicaStatus leader : statuses) {
      for (ReplicaStatus.Follower follower : leader.followers()) {
        // A matchIndex of 0 is unknown, and its first update would count as progress.
        if (follower.isCaughtUp() || follower.matchIndex() == 0) {
          continue;
        }
        FollowerKey key = new FollowerKey(leader.groupId(), leader.term(), follower.nodeId());
        leaderIndexes.put(key, leader.lastIndex());
        // isCaughtUp is also false without any lag, for example while the follower lacks proof.
        if (follower.matchIndex() >= previousLeaderIndexes.getOrDefault(key, Long.MAX_VALUE)) {
          continue;
        }
        Sample current = new Sample(nowNanos, leader.lastIndex(), follower.matchIndex());
        Sample first = previousSamples.getOrDefault(key, current);
        firstSamples.put(key, first);
        isSaturated |=
            current.nanos - first.nanos >= MIN_LAG_NANOS
                && 2 * (current.matchIndex - first.matchIndex)
                    > current.leaderIndex - first.leaderIndex;
      }
    }
    return isSaturated;
  }
}
