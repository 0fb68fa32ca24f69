package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.simulator.cluster.LeaderlessGroup;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Runs {@code recover} when a group that had shrunk to two voters has lost the disk of one. The
 * other holds every committed entry, so the history is still checked in full.
 */
final class RecoveryOperator {
  private static final long INTERVAL_NANOS = 3 * SECOND;

  private final SimulatedCluster cluster;
  private final Administrator administrator;

  /** The lost nodes of a recovery that has not reported its end. */
  private final Set<Integer> lostNodeIds = new TreeSet<>();

  private boolean isCommandRunning;

  RecoveryOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    administrator = new Administrator(cluster);
  }

  void watchGroups() {
    cluster.getScheduler().schedule(INTERVAL_NANOS, this::watchGroups);
    List<SimulatedNode> nodes = cluster.getNodes();
    if (isCommandRunning
        || nodes.stream().anyMatch(node -> !node.isRunning() || node.hasUnmountedVolume())) {
      return;
    }
    List<Integer> nodeIds = nodes.stream().map(SimulatedNode::readNodeId).toList();
    for (LeaderlessGroup group : new ReplicaStatuses(cluster).listLeaderlessGroups()) {
      List<Integer> voterIds = group.getConfiguration().voters();
      List<Integer> lostIds = voterIds.stream().filter(id -> !nodeIds.contains(id)).toList();
      if (voterIds.size() == 2 && lostIds.size() == 1 && hasRebuildDelayElapsed()) {
        cluster.allowHistoryChange(group.getGroupId());
        lostNodeIds.addAll(lostIds);
      }
    }
    if (!lostNodeIds.isEmpty()) {
      // The command also restarts a larger group that can elect no leader without those nodes.
      new ReplicaStatuses(cluster)
          .listLeaderlessGroups().stream()
              .filter(group -> !group.hasProvenQuorum())
              .filter(
                  group ->
                      group.getConfiguration().getElectorate().stream()
                          .anyMatch(lostNodeIds::contains))
              .forEach(group -> cluster.allowHistoryChange(group.getGroupId()));
      isCommandRunning = true;
      administrator.execute(
          "recover",
          Administrator.formatRecoveryArguments(lostNodeIds),
          result -> {
            isCommandRunning = false;
            if (result.path("done").asBoolean(false)) {
              lostNodeIds.clear();
            }
          });
    }
  }

  /** Before that, only a lost disk costs a vote, and seeds lose one disk at a time. */
  private boolean hasRebuildDelayElapsed() {
    return cluster.getScheduler().getNanos()
        >= cluster.getSettings().control().rebuildDelay().toNanos();
  }
}
