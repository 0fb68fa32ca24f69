package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.raft.Raft;
import io.tandemlog.server.control.disk.DiskIdentity;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;

/**
 * Runs {@code trust-disk} when a group can otherwise wait for ever: it has no leader, and the disk
 * of another member no longer exists or cannot be opened. Every other wait must end without an
 * operator.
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
    if (!isCommandRunning && isLostDiskAwaited()) {
      isCommandRunning = true;
      administrator.execute(
          "trust-disk", "{\"all\":true,\"accept_data_loss\":true}", _ -> isCommandRunning = false);
    }
  }

  private boolean isLostDiskAwaited() {
    List<SimulatedNode> nodes = cluster.getNodes();
    if (!nodes.stream().allMatch(SimulatedNode::isRunning)) {
      return false;
    }
    List<Integer> nodeIds = nodes.stream().map(DiskTrustOperator::readNodeId).toList();
    return nodes.stream()
        .flatMap(node -> node.getReplicaStatuses().stream())
        .anyMatch(
            replica ->
                !replica.lacksEntries()
                    && replica.leaderId() == Raft.NO_MEMBER
                    && !nodeIds.containsAll(replica.configuration().getElectorate()));
  }

  /** A starting node has no id in memory yet, but its disk is not lost. */
  private static int readNodeId(SimulatedNode node) {
    int nodeId = node.getNode().getNodeId();
    byte[] identity = nodeId == 0 ? node.getDisk().getStorage().readMetadata() : null;
    return identity == null || node.getDisk().getStorage().isLogUnusable()
        ? nodeId
        : DiskIdentity.decode(identity).nodeId();
  }
}
