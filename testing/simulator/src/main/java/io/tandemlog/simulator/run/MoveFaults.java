package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults that are aimed at replica moves and at the replacement of disks. */
final class MoveFaults {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;
  private final MembershipChanges membershipChanges;

  MoveFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      TransientFaults transientFaults,
      MembershipChanges membershipChanges) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
    this.membershipChanges = membershipChanges;
    scheduler = cluster.getScheduler();
  }

  /**
   * Drains a node, and stalls its store during the moves. Its log still syncs, so its replicas vote
   * and acknowledge while its metadata is stale.
   */
  void drainWithStalledStore() {
    membershipChanges.drainNode(
        node -> {
          SimulatedProcess process = node.getProcess();
          long startNanos = random.nextLong(SECOND);
          scheduler.schedule(startNanos, () -> process.setWorkersBlocked(true));
          scheduler.schedule(
              startNanos + random.nextLong(1, 4 * SECOND), () -> process.setWorkersBlocked(false));
        });
  }

  /** Cuts off or powers off the zone of {@code node}, if possible during a drain. */
  void loseZone(SimulatedNode node) {
    if (node.getZone().isEmpty()) {
      return;
    }
    membershipChanges.drainNode(_ -> {});
    scheduler.runFor(random.nextLong(SECOND));
    List<SimulatedNode> nodes =
        cluster.getNodes().stream()
            .filter(other -> other.getZone().equals(node.getZone()))
            .toList();
    if (random.nextBoolean()) {
      transientFaults.partition(nodes);
    } else {
      nodes.forEach(other -> transientFaults.crash(other, true));
    }
  }

  /**
   * Runs one node on an empty directory for a while, amid other faults. That costs the cluster one
   * disk: the directory, or the volume if it is retired before it returns.
   */
  void unmountOneVolume(SimulatedNode node) {
    if (membershipChanges.tryMakePermanent(node)) {
      runWithoutVolumes(List.of(node));
      restartWithVolume(node);
    }
  }

  /** Runs any number of nodes of a healthy cluster on empty directories for a while. */
  void unmountVolumes(List<SimulatedNode> nodes) {
    nodes.forEach(membershipChanges::tryMakePermanent);
    List<Integer> nodeIds = nodes.stream().map(node -> node.getNode().getNodeId()).toList();
    runWithoutVolumes(nodes);
    for (int index = 0; index < nodes.size(); index++) {
      // A directory that has fully replaced its volume is a disk like any other, and stays.
      if (!isRetired(nodeIds.get(index))) {
        restartWithVolume(nodes.get(index));
      }
    }
  }

  private boolean isRetired(int nodeId) {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isServing)
        .anyMatch(node -> requireNonNull(node.getNode().getClusterView(0)).isRetired(nodeId));
  }

  private void runWithoutVolumes(List<SimulatedNode> nodes) {
    scheduler.trace(() -> "FAULT unmounted volumes of " + nodes);
    nodes.forEach(SimulatedNode::unmountVolume);
    nodes.forEach(SimulatedNode::start);
    scheduler.runFor(random.nextLong(3 * SECOND));
  }

  private void restartWithVolume(SimulatedNode node) {
    scheduler.trace(() -> "REPAIR unmounted volume of " + node);
    node.allowQuarantine();
    node.mountVolume();
    node.start();
  }
}
