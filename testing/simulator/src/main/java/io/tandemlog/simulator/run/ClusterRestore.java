package io.tandemlog.simulator.run;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.workload.PositionWorkload;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Returns every node to one earlier state, with a reboot or together with its machine's memory.
 * That loses records, so it follows the check of the history, and has a workload of its own.
 */
final class ClusterRestore {
  private static final int MAX_CHANGE_COUNT = 12;

  private ClusterRestore() {}

  static void runRestore(
      SimulatedCluster cluster, RandomGenerator random, Map<String, Long> counts) {
    PositionWorkload workload = new PositionWorkload(cluster, "restored-", counts);
    workload.changeStreams(random.nextInt(MAX_CHANGE_COUNT));
    cluster.waitUntilReplicated();
    List<SimulatedNode> nodes = cluster.getNodes();
    List<SimulatedNode.Snapshot> snapshots =
        nodes.stream().map(SimulatedNode::takeSnapshot).toList();
    Runnable restorer = workload.createRestorer();
    rebootAtRandom(cluster, random);
    workload.changeStreams(random.nextInt(MAX_CHANGE_COUNT));

    restorer.run();
    cluster.getScheduler().trace(() -> "FAULT restore of all nodes");
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).revertToSnapshot(snapshots.get(index));
    }
    rebootAtRandom(cluster, random);
    workload.changeStreams(random.nextInt(2 * MAX_CHANGE_COUNT));
    rebootAtRandom(cluster, random);
    workload.finish();
  }

  private static void rebootAtRandom(SimulatedCluster cluster, RandomGenerator random) {
    if (random.nextBoolean()) {
      cluster.getNodes().forEach(SimulatedNode::powerOff);
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
  }
}
