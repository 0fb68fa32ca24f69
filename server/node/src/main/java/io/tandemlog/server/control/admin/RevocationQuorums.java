package io.tandemlog.server.control.admin;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import java.util.List;

/**
 * Decides when a revocation is enforced: every group's leader has it, and a majority of its voters
 * have stored it. A later leader needs the vote of one of those, whose session announces it.
 */
final class RevocationQuorums {
  private RevocationQuorums() {}

  /** Returns the groups whose leader, now or later, may not have heard of {@code version}. */
  static List<Integer> findUnconfirmedGroups(ClusterStatus status, long version) {
    return status.getMetadata().placements().stream()
        .filter(placement -> !isConfirmed(status, placement, version))
        .map(Placement::groupId)
        .toList();
  }

  /**
   * Returns whether a majority of some group has answered, and so announced every enforced
   * revocation.
   */
  static boolean hasAnyQuorumAnswered(ClusterStatus status) {
    return status.getMetadata().placements().stream()
        .map(placement -> status.getReplicas(placement.groupId()))
        .anyMatch(
            replicas ->
                !replicas.isEmpty()
                    && replicas.values().stream()
                        .allMatch(
                            replica -> replica.configuration().hasQuorum(replicas::containsKey)));
  }

  static boolean hasStoredVersion(ClusterStatus status, int nodeId, long version) {
    NodeReport report = status.getReport(nodeId);
    return report != null && report.storedMetadataVersion() >= version;
  }

  private static boolean isConfirmed(ClusterStatus status, Placement placement, long version) {
    int groupId = placement.groupId();
    int leaderId = status.getLeader(groupId);
    ReplicaReport leader = status.getReplica(groupId, leaderId);
    if (leader == null) {
      return placement
          .streamHosts()
          .allMatch(
              id -> status.getMetadata().isRetired(id) || hasStoredVersion(status, id, version));
    }
    // A voter's replica report shows that it had not voted in a later term.
    return requireNonNull(status.getReport(leaderId)).metadataVersion() >= version
        && leader
            .configuration()
            .hasQuorum(
                id ->
                    status.getReplica(groupId, id) != null
                        && hasStoredVersion(status, id, version));
  }
}
