package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group lacks a voter because of this node. It starts from the placements, so a
 * replica that does not exist yet is missing too. Runs on one loop, for that loop's groups.
 *
 * <p>If no member misses a voter, every group has its full number of them. A fault of another node
 * never counts against this one, because a load balancer would then drop the healthy nodes too.
 */
final class VoterTracker {
  private final int nodeId;
  private final IntPredicate isLoopGroup;

  /** The groups whose replica was a working voter at the previous update. */
  private IntSet workingGroupIds = IntSet.of();

  private boolean isVoterMissing = true;

  VoterTracker(int nodeId, IntPredicate isLoopGroup) {
    this.nodeId = nodeId;
    this.isLoopGroup = isLoopGroup;
  }

  boolean isVoterMissing() {
    return isVoterMissing;
  }

  void updateVoters(List<ReplicaStatus> statuses, ClusterMetadata metadata) {
    Int2ObjectMap<ReplicaStatus> statusesByGroup = new Int2ObjectOpenHashMap<>();
    IntSet newWorkingIds = new IntOpenHashSet();
    for (ReplicaStatus status : statuses) {
      statusesByGroup.put(status.groupId(), status);
      if (isWorkingVoter(status)) {
        newWorkingIds.add(status.groupId());
      }
    }
    workingGroupIds = newWorkingIds;
    isVoterMissing =
        isReplacingVoter(metadata)
            || metadata.placements().stream()
                .filter(placement -> isLoopGroup.test(placement.groupId()))
                .filter(placement -> !workingGroupIds.contains(placement.groupId()))
                .anyMatch(each -> isVoteRequired(each, statusesByGroup.get(each.groupId())));
  }

  /** Without a leader, a replica cannot measure its lag, so its previous result stands. */
  private boolean isWorkingVoter(ReplicaStatus status) {
    return status.configuration().isVoter(nodeId)
        && status.isIntact()
        && (status.leaderId() == ClusterView.NO_NODE
            ? workingGroupIds.contains(status.groupId())
            : status.isCaughtUp());
  }

  /** Returns whether a placement still names an earlier disk at this node's address. */
  private boolean isReplacingVoter(ClusterMetadata metadata) {
    NodeRecord self = metadata.getNode(nodeId);
    return self == null
        || metadata.nodes().values().stream()
            .filter(node -> node.state().isDiskLost())
            .filter(node -> node.getAddress().equals(self.getAddress()))
            .anyMatch(
                node ->
                    metadata.placements().stream().anyMatch(each -> each.isHostedBy(node.id())));
  }

  private boolean isVoteRequired(Placement placement, @Nullable ReplicaStatus status) {
    return placement.requiresVoteOf(
        nodeId, status == null ? Configuration.EMPTY : status.configuration());
  }
}
