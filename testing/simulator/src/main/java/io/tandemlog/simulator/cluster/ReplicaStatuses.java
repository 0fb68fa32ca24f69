package io.tandemlog.simulator.cluster;

import static java.util.Objects.requireNonNull;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.node.DataPlane;
import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of all serving nodes at one instant, read directly and not through the network. */
public final class ReplicaStatuses {
  private final ClusterSettings settings;
  private final Map<Integer, List<Member>> membersByGroup = new TreeMap<>();

  private final Map<Integer, List<Member>> pendingChildMembers = new TreeMap<>();
  private final List<Member> retiredMembers = new ArrayList<>();

  public ReplicaStatuses(SimulatedCluster cluster) {
    settings = cluster.getSettings();
    membersByGroup.put(MessageTargets.CONTROLLER_GROUP, new ArrayList<>());
    for (int partitionId : cluster.getPartitions().getIds()) {
      membersByGroup.put(partitionId, new ArrayList<>());
    }
    cluster
        .getPartitions()
        .listPendingSplits()
        .forEach(
            split ->
                split.listChildIds().forEach(id -> pendingChildMembers.put(id, new ArrayList<>())));
    for (SimulatedNode node : cluster.getNodes()) {
      for (ReplicaStatus status : node.getReplicaStatuses()) {
        membersByGroup
            .getOrDefault(
                status.groupId(),
                pendingChildMembers.getOrDefault(status.groupId(), retiredMembers))
            .add(new Member(node, node.getNode().getNodeId(), status));
      }
    }
  }

  /** Describes a group that lacks a leader or a full set of caught-up voters, or returns null. */
  public @Nullable String findReplicationProblem() {
    return findReplicationProblem(
        leader -> leader.status.followers().stream().allMatch(ReplicaStatus.Follower::isCaughtUp));
  }

  /**
   * As {@link #findReplicationProblem()}, but a follower may still be syncing committed entries.
   */
  public @Nullable String findVoterProblem() {
    return findReplicationProblem(
        leader ->
            getVoters(leader).stream()
                .allMatch(voter -> voter.status.lastIndex() >= leader.status.commitIndex()));
  }

  private @Nullable String findReplicationProblem(Predicate<Member> hasCurrentFollowers) {
    for (int groupId : membersByGroup.keySet()) {
      int voterCount =
          groupId == MessageTargets.CONTROLLER_GROUP
              ? Math.min(3, settings.nodeCount())
              : Math.min(settings.replicaCount(), settings.nodeCount());
      Member leader = findLeaderMember(groupId);
      if (leader == null
          || !leader.status.isConfigurationCommitted()
          || !leader.status.configuration().learners().isEmpty()
          || leader.status.configuration().voters().size() < voterCount
          || getVoters(leader).size() < leader.status.configuration().voters().size()
          || !getVoters(leader).stream().allMatch(voter -> voter.status.isCaughtUp())
          || !hasCurrentFollowers.test(leader)) {
        return "full replication of group " + groupId + ": " + getMembers(groupId);
      }
    }
    return null;
  }

  /** Describes the replicas of groups that the partition map lacks, or returns null. */
  public @Nullable String findRetiredReplicas() {
    return retiredMembers.isEmpty() ? null : "the removal of retired replicas: " + retiredMembers;
  }

  /**
   * Describes why the partition is not quiescent, or returns null if it is.
   *
   * @throws IllegalStateException if replicas differ at one applied index, or one has not charged
   *     the heap of its streams
   */
  public @Nullable String findQuiescenceProblem(int partitionId) {
    Member leader = findLeaderMember(partitionId);
    if (leader == null) {
      return "a leader of partition " + partitionId + ": " + getMembers(partitionId);
    }
    long expectedHash = leader.node.getDataPlane(partitionId).computeStateHash(partitionId);
    for (Member voter : getVoters(leader)) {
      DataPlane dataPlane = voter.node.getDataPlane(partitionId);
      dataPlane.measureStreamHeap(partitionId);
      if (!voter.status.isCaughtUp()
          || voter.status.appliedIndex() != leader.status.appliedIndex()) {
        return "equal applied indexes: " + getMembers(partitionId);
      } else if (dataPlane.computeStateHash(partitionId) != expectedHash) {
        throw new IllegalStateException("state hashes differ: " + leader + " and " + voter);
      } else if (dataPlane.getUnfinishedCount(partitionId) > 0) {
        return dataPlane.getUnfinishedCount(partitionId) + " transactions to finish: " + voter;
      }
    }
    return null;
  }

  /** Returns the nodes of the voters of {@code groupId}, which must have a leader. */
  public List<SimulatedNode> getVoterNodes(int groupId) {
    return getVoters(requireNonNull(findLeaderMember(groupId))).stream().map(Member::node).toList();
  }

  /** Returns whether some group has no voter outside {@code nodes}. */
  public boolean hasGroupOnlyOn(List<SimulatedNode> nodes) {
    return membersByGroup.keySet().stream().anyMatch(id -> nodes.containsAll(getVoterNodes(id)));
  }

  /** Returns the groups in which no replica knows a leader. */
  public List<LeaderlessGroup> listLeaderlessGroups() {
    return Stream.concat(
            membersByGroup.entrySet().stream(), pendingChildMembers.entrySet().stream())
        .filter(group -> !group.getValue().isEmpty())
        .filter(
            group ->
                group.getValue().stream()
                    .allMatch(member -> member.status.leaderId() == Raft.NO_MEMBER))
        .map(group -> new LeaderlessGroup(group.getKey(), group.getValue()))
        .toList();
  }

  /**
   * Returns whether the group has a leader that can commit, or be elected again, with only the
   * nodes that match {@code isResponsive}. A leader that has just resumed from a pause still has
   * its role without such voters.
   */
  public boolean hasLeaderWithQuorum(int groupId, Predicate<SimulatedNode> isResponsive) {
    Member leader = findLeaderMember(groupId);
    if (leader == null || !isResponsive.test(leader.node)) {
      return false;
    }
    List<Member> voters =
        getVoters(leader).stream().filter(voter -> isResponsive.test(voter.node)).toList();
    Configuration configuration = leader.status.configuration();
    return voters.size() == configuration.voters().size()
        || configuration.hasQuorum(
            id -> voters.stream().anyMatch(voter -> voter.nodeId == id && voter.status.hasProof()));
  }

  @Override
  public String toString() {
    return membersByGroup.values() + " " + pendingChildMembers.values() + " " + retiredMembers;
  }

  @Nullable SimulatedNode findLeader(int groupId) {
    Member leader = findLeaderMember(groupId);
    return leader == null ? null : leader.node;
  }

  private @Nullable Member findLeaderMember(int groupId) {
    return getMembers(groupId).stream()
        .filter(member -> member.status.isActiveLeader())
        .max(Comparator.comparingLong(member -> member.status.term()))
        .orElse(null);
  }

  private List<Member> getVoters(Member leader) {
    return getMembers(leader.status.groupId()).stream()
        .filter(member -> leader.status.configuration().isVoter(member.nodeId))
        .toList();
  }

  private List<Member> getMembers(int groupId) {
    return membersByGroup.getOrDefault(groupId, List.of());
  }

  record Member(SimulatedNode node, int nodeId, ReplicaStatus status) {
    @Override
    public String toString() {
      return "\n  " + node + " (id " + nodeId + ") " + status;
    }
  }
}
