package io.tandemlog.server.control.balancing;

import io.tandemlog.raft.Role;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** What {@link LeadershipRequester} needs to know of the replicas of one loop, or of several. */
final class ReplicaSummary {
  /** The followers that could not serve at once as leaders. */
  final IntList laggingGroupIds = new IntArrayList();

  /** The groups that prefer this node, and that it does not lead. */
  final List<FollowedGroup> missingGroups = new ArrayList<>();

  final List<FollowedGroup> followedGroups = new ArrayList<>();
  final List<LedGroup> ledGroups = new ArrayList<>();

  int preferredCount;

  /** Whether a voter lags behind a leader that it knows. */
  boolean isCatchingUp;

  /** See {@link VoterTracker}. */
  boolean isVoterMissing;

  record FollowedGroup(int groupId, int recordsPerSecond, int leaderId) {}

  /**
   * @param successorIds the voters that could lead the group at once
   */
  record LedGroup(int groupId, int recordsPerSecond, List<Integer> successorIds) {}

  /**
   * @param earlierCommitIndexes each replica's commit index one tick ago, by group id
   */
  static ReplicaSummary summarizeReplicas(
      List<ReplicaStatus> statuses,
      Int2LongMap earlierCommitIndexes,
      RecordRates rates,
      Function<ReplicaStatus, List<Integer>> successorFinder,
      ClusterMetadata metadata,
      int nodeId) {
    ReplicaSummary summary = new ReplicaSummary();
    for (ReplicaStatus status : statuses) {
      int groupId = status.groupId();
      Placement placement = metadata.getPlacement(groupId);
      boolean isLeader = status.role() == Role.LEADER;
      boolean isVoter = status.configuration().isVoter(nodeId);
      if (!isLeader
          && (!status.isCaughtUp() || status.appliedIndex() < earlierCommitIndexes.get(groupId))) {
        summary.laggingGroupIds.add(groupId);
        summary.isCatchingUp |=
            isVoter
                && status.leaderId() != ClusterView.NO_NODE
                && status.rebuildState() != RebuildState.HALTED;
      }
      int rate = rates.getRecordsPerSecond(groupId);
      if (isLeader) {
        summary.ledGroups.add(new LedGroup(groupId, rate, successorFinder.apply(status)));
      } else {
        summary.followedGroups.add(new FollowedGroup(groupId, rate, status.leaderId()));
      }
      if (placement.target().getInt(0) == nodeId && metadata.hasState(nodeId, NodeState.ACTIVE)) {
        summary.preferredCount++;
        // A new leader would start the transfer of a moving replica again.
        if (isVoter && !status.isActiveLeader() && !placement.isMoving()) {
          summary.missingGroups.add(new FollowedGroup(groupId, rate, status.leaderId()));
        }
      }
    }
    return summary;
  }

  int sumLedRecordsPerSecond() {
    return ledGroups.stream().mapToInt(LedGroup::recordsPerSecond).sum();
  }

  void addSummary(ReplicaSummary other) {
    laggingGroupIds.addAll(other.laggingGroupIds);
    missingGroups.addAll(other.missingGroups);
    followedGroups.addAll(other.followedGroups);
    ledGroups.addAll(other.ledGroups);
    preferredCount += other.preferredCount;
    isCatchingUp |= other.isCatchingUp;
    isVoterMissing |= other.isVoterMissing;
  }
}
