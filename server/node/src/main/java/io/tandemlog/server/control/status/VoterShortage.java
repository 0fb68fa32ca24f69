package io.tandemlog.server.control.status;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.metadata.Presence;
import io.tandemlog.server.kernel.MessageTargets;

/**
 * Finds the missing voters that no member's address must supply: a group has yet to grow, or its
 * voter was retired without a successor. Only the newest member fails {@code /rejoined} for them,
 * so that a load balancer keeps the others.
 */
final class VoterShortage {
  /** The size from which the controller tolerates a stop. A smaller cluster has one member. */
  private static final int MIN_REDUNDANT_CONTROLLER_SIZE = 3;

  private VoterShortage() {}

  static boolean isAttributedTo(int nodeId, ClusterMetadata metadata) {
    if (metadata.nodes().tailMap(nodeId + 1).values().stream()
        .anyMatch(node -> !node.state().isDiskLost() && node.presence() == Presence.PRESENT)) {
      return false;
    }
    long candidateCount =
        metadata.nodes().values().stream()
            .filter(node -> !node.state().mustMoveReplicas() && node.presence() == Presence.PRESENT)
            .count();
    return metadata.placements().stream()
        .anyMatch(
            placement ->
                countAssignedVoters(placement, metadata)
                    < computeExpectedCount(placement, metadata, candidateCount));
  }

  /** Counts the voters whose absence already fails some member's probe. */
  private static long countAssignedVoters(Placement placement, ClusterMetadata metadata) {
    return placement
        .streamHosts()
        .filter(id -> !placement.addingReplicas().contains(id))
        .filter(id -> hasMemberAtAddress(id, metadata))
        .count();
  }

  private static boolean hasMemberAtAddress(int nodeId, ClusterMetadata metadata) {
    NodeRecord node = metadata.getNode(nodeId);
    return node != null
        && (!node.state().isDiskLost() || metadata.findNodeAt(node.getAddress()) != null);
  }

  /** Does not use the target's size, because the controller extends a target only in steps. */
  private static long computeExpectedCount(
      Placement placement, ClusterMetadata metadata, long candidateCount) {
    if (placement.groupId() != MessageTargets.CONTROLLER_GROUP) {
      return Math.min(metadata.replicationFactor(), candidateCount);
    }
    return candidateCount < MIN_REDUNDANT_CONTROLLER_SIZE ? 1 : MIN_REDUNDANT_CONTROLLER_SIZE;
  }
}
