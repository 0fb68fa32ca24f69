package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MemberCount;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Decides {@code safe-to-stop}. */
public final class StopCheck {
  private final ClusterStatus status;
  private final int stoppedId;
  private final List<String> risks = new ArrayList<>();

  private StopCheck(ClusterStatus status, int stoppedId) {
    this.status = status;
    this.stoppedId = stoppedId;
  }

  /**
   * Returns why stopping the node would make a group or the cluster unavailable, or overload a
   * node.
   *
   * @param name the id or address from which older metadata may have derived {@code nodeId}
   */
  public static List<String> findRisks(ClusterStatus status, int nodeId, String name) {
    ClusterMetadata metadata = status.getMetadata();
    NodeRecord occupant = metadata.findNodeAt(name);
    if (occupant != null && occupant.id() != nodeId && status.getReport(nodeId) == null) {
      return List.of(
          "node %d now has the address %s; ask again, or give an id"
              .formatted(occupant.id(), name));
    }
    return new StopCheck(status, nodeId).findRisks();
  }

  private List<String> findRisks() {
    ClusterMetadata metadata = status.getMetadata();
    if (!status.isMetadataCurrent()) {
      return List.of("the node that answered lacks the latest placements; ask again");
    }
    if (losesQuorum(metadata.getPlacement(MessageTargets.CONTROLLER_GROUP))) {
      risks.add("the controller would have no majority of caught-up voters");
    }
    addRisk(
        "no majority of caught-up voters would remain",
        "partition",
        metadata.listPartitionPlacements().stream()
            .filter(this::losesQuorum)
            .map(Placement::groupId)
            .toList());
    if (!risks.isEmpty()) {
      for (NodeExclusion exclusion : NodeExclusion.values()) {
        addRisk(
            exclusion.description + " does not count",
            "node",
            status.findNodes(report -> report.findExclusions().contains(exclusion)).stream()
                .filter(id -> id != stoppedId)
                .toList());
      }
      if (status.hasReport(stoppedId, report -> !report.continuity().hasContinuityMemory())) {
        risks.add("its continuity-dir is unusable, so its restart would not end the outage");
      }
    }
    addRisk(
        "a restarted node has not taken its leaderships back yet",
        "node",
        metadata.listPartitionPlacements().stream()
            .filter(placement -> placement.isHostedBy(stoppedId))
            .map(status::findRejoiningLeader)
            .filter(id -> id != ClusterView.NO_NODE && id != stoppedId)
            .distinct()
            .sorted()
            .toList());
    addRisk(
        "a link is down, and no relay would remain",
        "node",
        status.createLinkGraph().findDisconnectedNodesWithout(stoppedId));
    MemberCount remaining =
        MemberCount.countMembers(
            metadata, id -> id != stoppedId && status.hasReport(id, NodeReport::isAcceptingWrites));
    if (remaining.isMinority()) {
      risks.add(remaining.formatRatio() + " nodes would remain, which refuse writes");
    }
    return risks;
  }

  private boolean losesQuorum(Placement placement) {
    int leaderId = status.getLeader(placement.groupId());
    ReplicaReport leader = status.getReplica(placement.groupId(), leaderId);
    if (leader == null) {
      return placement.isHostedBy(stoppedId);
    }
    Configuration configuration = leader.configuration();
    if (!placement.isHostedBy(stoppedId) && !configuration.isMember(stoppedId)) {
      return false;
    }
    IntPredicate isCounted = id -> id != stoppedId && status.isCountedVoter(leader, id);
    // A move goes on during the stop. Its destination becomes a voter only once it has caught up.
    IntPredicate willBeCounted =
        id -> configuration.isVoter(id) ? isCounted.test(id) : id != stoppedId;
    return !configuration.hasQuorum(isCounted)
        || (!configuration.isVoter(stoppedId)
            && placement.target().contains(stoppedId)
            && !configuration.withVoter(stoppedId).hasQuorum(isCounted))
        || (placement.target().contains(stoppedId)
            && !predictConfiguration(placement, configuration).hasQuorum(willBeCounted));
  }

  /**
   * Returns the voters at the end of the move, which does not wait for a lost node of the target.
   */
  private Configuration predictConfiguration(Placement placement, Configuration configuration) {
    return Configuration.ofVoters(
        placement
            .target()
            .intStream()
            .filter(
                id ->
                    configuration.isVoter(id)
                        || placement.addingReplicas().contains(id)
                        || !status.getMetadata().isLost(id))
            .toArray());
  }

  private void addRisk(String risk, String noun, List<Integer> ids) {
    if (!ids.isEmpty()) {
      risks.add(risk + ": " + ProblemList.formatIds(noun, ids));
    }
  }
}
