package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.RecoveryWorkload;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Loses a majority of a partition's nodes for good under load, and runs {@code recover}. That gives
 * up P1, P2 and P5, so it follows the check of the history, and has a workload of its own.
 */
final class MajorityLoss {
  private static final long POLL_INTERVAL_NANOS = 200 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Administrator administrator;
  private final long commitNanos;

  /** The only survivor, if its join list no longer names another node. */
  private @Nullable SimulatedNode loneSurvivor;

  MajorityLoss(
      SimulatedCluster cluster,
      RandomGenerator random,
      Administrator administrator,
      long commitNanos) {
    this.cluster = cluster;
    this.random = random;
    this.administrator = administrator;
    this.commitNanos = commitNanos;
    scheduler = cluster.getScheduler();
  }

  /** Returns false, without any fault, if the chosen nodes are more than a recovery can replace. */
  boolean run() {
    cluster.waitUntilReplicated();
    ReplicaStatuses replicaStatuses = new ReplicaStatuses(cluster);
    int partitionId = cluster.pickPartitionId(random);
    List<SimulatedNode> voters = new ArrayList<>(replicaStatuses.getVoterNodes(partitionId));
    Collections.shuffle(voters, random);
    List<SimulatedNode> lostNodes = voters.subList(0, voters.size() / 2 + 1);
    if (replicaStatuses.hasGroupOnlyOn(lostNodes) || !cluster.hasJoinNodeOutside(lostNodes)) {
      return false;
    }
    String arguments =
        Administrator.formatRecoveryArguments(
            lostNodes.stream().map(SimulatedNode::readNodeId).toList());

    RecoveryWorkload workload = new RecoveryWorkload(cluster, random, commitNanos);
    workload.commitDurably();
    if (random.nextInt(3) == 0 && SplitFaults.canSplit(cluster, partitionId)) {
      splitAndRestoreDisks(partitionId, voters.subList(lostNodes.size(), voters.size()), workload);
    }
    List<SimulatedNode> staleNodes =
        random.nextInt(4) == 0 ? List.of() : voters.subList(lostNodes.size(), voters.size());
    staleNodes.forEach(SimulatedNode::kill);
    changeMetadata(lostNodes.getFirst());
    workload.submitCommits(random.nextInt(10, 60));
    scheduler.trace(() -> "FAULT loss of the majority " + lostNodes);
    // A killed node keeps its proof, so the lost nodes can elect leaders when they return.
    lostNodes.forEach(random.nextBoolean() ? SimulatedNode::powerOff : SimulatedNode::kill);
    workload.onMajorityLost();
    staleNodes.forEach(SimulatedNode::start);
    scheduler.runFor(random.nextLong(3 * SECOND));
    workload.forgetAnsweredCommits();

    cluster.waitUntilNoProblem(() -> advanceRecovery(arguments, lostNodes));
    if (random.nextInt(4) > 0) {
      scheduler.trace(() -> "FAULT the lost nodes return with their disks");
      lostNodes.forEach(SimulatedNode::start);
      scheduler.runFor(random.nextLong(5 * SECOND));
    }
    lostNodes.forEach(SimulatedNode::wipe);
    lostNodes.forEach(SimulatedNode::start);
    if (loneSurvivor != null) {
      loneSurvivor.kill();
      loneSurvivor.setJoinNodes(cluster.getNodes());
      loneSurvivor.start();
    }
    cluster.waitUntilReplicated();
    cluster.waitUntilNoProblem(administrator::findStatusProblem);
    workload.checkAndClose();
    return true;
  }

  /**
   * Gives the nodes their disks from before a split, and returns before they can have caught up.
   */
  private void splitAndRestoreDisks(
      int partitionId, List<SimulatedNode> nodes, RecoveryWorkload workload) {
    workload.submitCommits(random.nextInt(1, 20));
    List<MemoryStorage> disks =
        nodes.stream().map(node -> node.getDisk().getStorage().copy()).toList();
    String arguments = "{\"partition\":" + partitionId + "}";
    cluster.waitUntil(
        "the split",
        () -> administrator.executeAndWait("split", arguments).path("done").asBoolean(false));
    scheduler.trace(() -> "FAULT disks from before the split on " + nodes);
    for (int i = 0; i < nodes.size(); i++) {
      nodes.get(i).powerOff();
      nodes.get(i).getDisk().getStorage().restore(disks.get(i));
      nodes.get(i).start();
    }
    scheduler.runFor(random.nextLong(commitNanos));
  }

  /**
   * Commits metadata versions that the stale nodes miss. Each command rewrites the node's record.
   */
  private void changeMetadata(SimulatedNode node) {
    String arguments = "{\"cancel\":true,\"node\":" + node.getNode().getNodeId() + "}";
    for (int count = random.nextInt(-3, 8); count > 0; count--) {
      administrator.execute("drain", arguments, _ -> {});
      scheduler.runFor(2 * POLL_INTERVAL_NANOS);
    }
  }

  /** Repeats the command, sometimes across a power loss of a survivor. Returns null when done. */
  private @Nullable String advanceRecovery(String arguments, List<SimulatedNode> lostNodes) {
    JsonNode result = administrator.executeAndWait("recover", arguments);
    if (result.path("done").asBoolean(false)) {
      return null;
    }
    scheduler.runFor(random.nextLong(POLL_INTERVAL_NANOS));
    SimulatedNode node = cluster.getNode(random.nextInt(cluster.getNodes().size()));
    if (random.nextInt(10) == 0 && !lostNodes.contains(node)) {
      node.powerOff();
      if (cluster.getNodes().size() == lostNodes.size() + 1) {
        // After a reboot, an only member waits for every address of its join list.
        node.setJoinNodes(List.of(node));
        loneSurvivor = node;
      }
      node.start();
    }
    return "the recovery: " + result;
  }
}
