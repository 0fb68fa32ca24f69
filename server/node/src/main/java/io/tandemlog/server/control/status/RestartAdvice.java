package io.tandemlog.server.control.status;

import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Chooses the next step for a problem that nodes without a report cause. */
final class RestartAdvice {
  private final ClusterStatus status;
  private final ClusterMetadata metadata;
  private final List<Integer> downIds = new ArrayList<>();
  private final List<NodeRecord> displaced = new ArrayList<>();
  private final String diskStep;

  RestartAdvice(ClusterStatus status) {
    this.status = status;
    metadata = status.getMetadata();
    for (NodeRecord node : metadata.nodes().values()) {
      if (status.getReport(node.id()) != null || metadata.isRetired(node.id())) {
        continue;
      }
      if (node.state() == NodeState.DISPLACED || findOccupantId(node) != ClusterView.NO_NODE) {
        displaced.add(node);
      } else {
        downIds.add(node.id());
      }
    }
    diskStep = describeDiskStep();
  }

  String describeStep() {
    return describeStep(downIds);
  }

  /** Returns the step that brings back {@code nodeIds}. A displaced node needs its disk mounted. */
  String describeStep(List<Integer> nodeIds) {
    return displaced.stream().map(NodeRecord::id).toList().containsAll(nodeIds)
        ? diskStep
        : "start or reconnect " + ProblemList.formatIds("node", nodeIds);
  }

  private String describeDiskStep() {
    if (displaced.isEmpty()) {
      return "start a node with an empty disk for each lost one";
    }
    List<NodeRecord> awaited = displaced.stream().filter(this::isAwaited).toList();
    List<Integer> mountableIds = selectMountableIds(awaited.isEmpty() ? displaced : awaited);
    return mountableIds.isEmpty()
        ? "wait for the rebuilds before you mount a replaced disk again"
        : "if the data of "
            + ProblemList.formatIds("node", mountableIds)
            + " still exists, mount it and restart the server at that address";
  }

  /**
   * A mount hides the disk that runs at its address, which must stop no group that has a leader.
   */
  private List<Integer> selectMountableIds(List<NodeRecord> candidates) {
    List<Integer> selectedIds = new ArrayList<>();
    List<Integer> hiddenIds = new ArrayList<>();
    for (NodeRecord node : candidates) {
      int occupantId = findOccupantId(node);
      if (metadata.placements().stream()
          .filter(placement -> hasLeader(placement) && placement.isHostedBy(occupantId))
          .noneMatch(
              placement ->
                  hiddenIds.stream().anyMatch(placement::isHostedBy)
                      || !hasQuorumWithout(placement, occupantId))) {
        selectedIds.add(node.id());
        hiddenIds.add(occupantId);
      }
    }
    boolean canRebuild = hasLeader(metadata.getPlacement(MessageTargets.CONTROLLER_GROUP));
    return selectedIds.isEmpty() && !canRebuild ? List.of(candidates.getFirst().id()) : selectedIds;
  }

  private boolean hasQuorumWithout(Placement placement, int nodeId) {
    ReplicaReport leader =
        status.getReplica(placement.groupId(), status.getLeader(placement.groupId()));
    return leader != null
        && leader.configuration().hasQuorum(id -> id != nodeId && status.getReport(id) != null);
  }

  /** Returns the id of the node that answers at the address of {@code node}, or none. */
  private int findOccupantId(NodeRecord node) {
    return metadata.nodes().values().stream()
        .filter(
            other ->
                status.getReport(other.id()) != null
                    && other.getAddress().equals(node.getAddress()))
        .mapToInt(NodeRecord::id)
        .findFirst()
        .orElse(ClusterView.NO_NODE);
  }

  private boolean isAwaited(NodeRecord node) {
    return metadata.placements().stream()
        .anyMatch(placement -> mayBeVoter(placement, node.id()) && !hasLeader(placement));
  }

  private boolean mayBeVoter(Placement placement, int nodeId) {
    Collection<ReplicaReport> replicas = status.getReplicas(placement.groupId()).values();
    return placement.isHostedBy(nodeId)
        && (replicas.isEmpty()
            || replicas.stream().anyMatch(replica -> replica.configuration().isVoter(nodeId)));
  }

  private boolean hasLeader(Placement placement) {
    return status.getLeader(placement.groupId()) != ClusterView.NO_NODE;
  }
}
