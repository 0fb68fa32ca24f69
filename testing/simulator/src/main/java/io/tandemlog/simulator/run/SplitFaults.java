package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.Workload;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Splits partitions amid all other faults, and aims some faults at the steps of a split. */
final class SplitFaults {
  private static final int MAX_SPLIT_COUNT = 8;
  private static final List<String> STEP_COUNTERS =
      List.of(
          "split.drain_started",
          "split.proposed",
          "replication.child_installed",
          "commit.peers_replaced");

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Workload workload;
  private final TransientFaults transientFaults;
  private final Administrator administrator;
  private final Set<Integer> pendingIds = new TreeSet<>();
  private int splitCount;

  SplitFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      Workload workload,
      TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.workload = workload;
    this.transientFaults = transientFaults;
    scheduler = cluster.getScheduler();
    administrator = new Administrator(cluster);
  }

  static boolean canSplit(SimulatedCluster cluster, int partitionId) {
    PartitionMap partitions = cluster.getPartitions();
    return partitions.getRange(partitionId).getWidth() >= 2
        && partitions.computeLowerChildId(partitionId) + 2 <= PartitionMap.MAX_ID_LIMIT;
  }

  @Nullable String findPendingSplit() {
    List<PartitionSplit> started = cluster.getPartitions().listPendingSplits();
    return pendingIds.isEmpty() && started.isEmpty()
        ? null
        : "the splits of " + pendingIds + ": " + started;
  }

  /**
   * Starts a split, and in some calls runs up to one of its steps, where the next fault follows.
   */
  void startSplit() {
    int partitionId = cluster.pickPartitionId(random);
    if (splitCount == MAX_SPLIT_COUNT
        || !canSplit(cluster, partitionId)
        || !pendingIds.add(partitionId)) {
      return;
    }
    splitCount++;
    repeatCommand(partitionId);
    if (random.nextInt(8) == 0) {
      SimulatedNode node = cluster.getNode(random.nextInt(cluster.getNodes().size()));
      node.setContinuityDirectoryFull(true);
      scheduler.schedule(random.nextLong(3 * SECOND), () -> node.setContinuityDirectoryFull(false));
    }
    if (random.nextInt(3) == 0) {
      return;
    }
    List<SimulatedNode> hosts =
        cluster.getNodes().stream()
            .filter(
                node ->
                    node.getReplicaStatuses().stream()
                        .anyMatch(status -> status.groupId() == partitionId))
            .toList();
    runUntilCounted(STEP_COUNTERS.get(random.nextInt(STEP_COUNTERS.size())));
    scheduler.runFor(random.nextLong(workload.getCommitNanos()));
    if (!hosts.isEmpty()) {
      SimulatedNode node = hosts.get(random.nextInt(hosts.size()));
      switch (random.nextInt(6)) {
        case 0 -> transientFaults.crash(node, random.nextBoolean());
        case 1 -> transientFaults.partition(List.of(node));
        case 2 -> transientFaults.pause(node.getProcess());
        case 3 -> hosts.forEach(each -> transientFaults.crash(each, random.nextBoolean()));
        default -> {}
      }
    }
  }

  private void runUntilCounted(String counter) {
    long earlierCount = getCount(counter);
    for (int i = 0; i < 400 && getCount(counter) == earlierCount; i++) {
      if (i % 40 == 0) {
        workload.issueBurst();
      }
      scheduler.runFor(4 * MILLISECOND);
    }
  }

  private void repeatCommand(int partitionId) {
    administrator.execute(
        "split",
        "{\"partition\":" + partitionId + "}",
        result -> {
          if (result.path("done").asBoolean(false)) {
            pendingIds.remove(partitionId);
          } else {
            scheduler.schedule(500 * MILLISECOND, () -> repeatCommand(partitionId));
          }
        });
  }

  private long getCount(String counter) {
    return cluster.getCounts().getOrDefault(counter, 0L);
  }
}
