package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.raft.Raft;
import io.tandemlog.simulator.cluster.LeaderlessGroup;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * Runs {@code trust-disk} when a group can otherwise wait for ever. It has no leader, and either
 * the disk of a member no longer exists or cannot be opened, or no copy is left of an entry that
 * may have been committed. Every other wait must end without this command. The history is still
 * checked in full, so the command must lose no acknowledged record.
 */
public final class DiskTrustOperator {
  private static final long INTERVAL_NANOS = 3 * SECOND;

  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private boolean isCommandRunning;

  public DiskTrustOperator(SimulatedCluster cluster) {
    this.cluster = cluster;
    administrator = new Administrator(cluster);
  }

  public void watchGroups() {
    cluster.getScheduler().schedule(INTERVAL_NANOS, this::watchGroups);
    if (isCommandRunning || !cluster.getNodes().stream().allMatch(SimulatedNode::isRunning)) {
      return;
    }
    if (isLostDiskAwaited()) {
      trustDisks();
    } else if (areMembersServing() && !findGroupsWithLostEntries().isEmpty()) {
      isCommandRunning = true;
      administrator.execute("status", "{}", this::onStatus);
    }
  }

  /** The wait lasts, and fails the seed, unless the status names its cause and the command. */
  private void onStatus(JsonNode status) {
    isCommandRunning = false;
    String text = status.toString();
    if (text.contains("supply damaged entries") && text.contains("trust-disk")) {
      trustDisks();
    }
  }

  private void trustDisks() {
    findGroupsWithLostEntries().forEach(group -> cluster.allowHistoryChange(group.getGroupId()));
    isCommandRunning = true;
    administrator.execute(
        "trust-disk", "{\"all\":true,\"accept_data_loss\":true}", _ -> isCommandRunning = false);
    allowChangesOfWaitingGroups();
  }

  /**
   * The command starts a new history wherever a replica waits for proof, even if it is only cut off
   * from a leader.
   */
  private void allowChangesOfWaitingGroups() {
    cluster.getNodes().stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .filter(replica -> replica.leaderId() == Raft.NO_MEMBER && !replica.hasProof())
        .forEach(replica -> cluster.allowHistoryChange(replica.groupId()));
    if (isCommandRunning) {
      cluster.getScheduler().schedule(MILLISECOND, this::allowChangesOfWaitingGroups);
    }
  }

  private List<LeaderlessGroup> findGroupsWithLostEntries() {
    return new ReplicaStatuses(cluster)
        .listLeaderlessGroups().stream().filter(LeaderlessGroup::hasLostPossibleCommit).toList();
  }

  /** A new node cannot join while the controller waits. */
  private boolean areMembersServing() {
    return cluster.getNodes().stream().allMatch(node -> node.isServing() || node.readNodeId() == 0);
  }

  private boolean isLostDiskAwaited() {
    List<SimulatedNode> nodes = cluster.getNodes();
    List<Integer> nodeIds = nodes.stream().map(SimulatedNode::readNodeId).toList();
    return nodes.stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .anyMatch(
            replica ->
                !replica.lacksEntries()
                    && replica.leaderId() == Raft.NO_MEMBER
                    && !nodeIds.containsAll(replica.configuration().getElectorate()));
  }
}
