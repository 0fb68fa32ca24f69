package io.tandemlog.server.control.status;

import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.replication.api.RebuildState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The reports of one status round, and what follows from them. */
public final class ClusterStatus {
  private final ClusterMetadata committedMetadata;
  private final ClusterMetadata metadata;
  private final Map<Integer, NodeReport> reports;
  private final Map<Integer, Map<Integer, ReplicaReport>> replicasByGroup = new HashMap<>();

  ClusterStatus(ClusterMetadata metadata, Map<Integer, NodeReport> reports) {
    committedMetadata = metadata;
    this.reports = reports;
    reports.forEach(
        (nodeId, report) -> {
          for (ReplicaReport replica : report.loops().replicas()) {
            replicasByGroup
                .computeIfAbsent(replica.groupId(), _ -> new TreeMap<>())
                .put(nodeId, replica);
          }
        });
    this.metadata = metadata.anticipateSplits(this::hasChildMajority);
  }

  /** Returns the metadata in which children that most of their nodes have replace their parent. */
  public ClusterMetadata getMetadata() {
    return metadata;
  }

  public List<PartitionSplit> listPendingSplits() {
    return committedMetadata.partitions().listPendingSplits();
  }

  int countSplitReplicas(PartitionSplit split) {
    return committedMetadata.getPlacement(split.parentId()).target().size();
  }

  /** Returns the hosts of a pending split's parent that have not created both children. */
  List<Integer> findNodesWithoutChildren(PartitionSplit split) {
    return committedMetadata
        .getPlacement(split.parentId())
        .target()
        .intStream()
        .filter(id -> !hasChildren(split, id, replica -> replica.getLastEntry().index() > 0))
        .boxed()
        .toList();
  }

  /** Returns what a pending split waits for. */
  public String describeSplitObstacle(PartitionSplit split) {
    List<Integer> missingIds = findNodesWithoutChildren(split);
    NodeReport leader = reports.get(getLeader(split.parentId()));
    List<Integer> fullIds =
        missingIds.stream()
            .filter(id -> hasReport(id, report -> report.continuity().isMemoryFull()))
            .toList();
    if (!fullIds.isEmpty()) {
      return "space in continuity-dir on " + ProblemList.formatIds("node", fullIds);
    } else if (leader != null) {
      return leader
          .loops()
          .splitObstacles()
          .getOrDefault(split.parentId(), "its leader to start it");
    } else if (metadata.containsGroup(split.parentId())) {
      return "a leader";
    }
    return missingIds.isEmpty()
        ? "the controller"
        : ProblemList.formatIds("node", missingIds) + " to create the new replicas";
  }

  private boolean hasChildMajority(PartitionSplit split) {
    IntList target = committedMetadata.getPlacement(split.parentId()).target();
    return 2 * target.intStream().filter(id -> hasChildren(split, id, _ -> true)).count()
        > target.size();
  }

  private boolean hasChildren(
      PartitionSplit split, int nodeId, Predicate<ReplicaReport> predicate) {
    return split
        .listChildIds()
        .intStream()
        .mapToObj(id -> getReplica(id, nodeId))
        .allMatch(replica -> replica != null && predicate.test(replica));
  }

  /** Returns whether no node that answered has newer metadata than this one. */
  public boolean isMetadataCurrent() {
    return reports.values().stream()
        .allMatch(report -> report.metadataVersion() <= metadata.version());
  }

  public List<Integer> findNodesWithUnverifiedTokens() {
    return findNodes(NodeReport::areTokensUnverified);
  }

  public @Nullable NodeReport getReport(int nodeId) {
    return reports.get(nodeId);
  }

  public @Nullable ReplicaReport getReplica(int groupId, int nodeId) {
    return getReplicas(groupId).get(nodeId);
  }

  public boolean hasEntries(int groupId, int nodeId) {
    ReplicaReport replica = getReplica(groupId, nodeId);
    return replica != null && replica.getLastEntry().index() > 0;
  }

  /** Returns the active leader, unless some replica has seen a later term, or no node. */
  public int getLeader(int groupId) {
    Map<Integer, ReplicaReport> replicas = getReplicas(groupId);
    long term = replicas.values().stream().mapToLong(ReplicaReport::term).max().orElse(0);
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().isLeader() && entry.getValue().term() == term)
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(ClusterView.NO_NODE);
  }

  /** Returns {@code VERIFIED} unless the group has a leader that does not serve yet. */
  public TimelineStatus getTimelineStatus(int groupId) {
    NodeReport leader = reports.get(getLeader(groupId));
    return leader == null
        ? TimelineStatus.VERIFIED
        : leader.loops().timelines().getOrDefault(groupId, TimelineStatus.VERIFIED);
  }

  /** Returns the missing members that a group needs because too few of the others have proof. */
  public List<Integer> findAwaitedNodes(int groupId) {
    return getLeader(groupId) == ClusterView.NO_NODE
        ? Electability.findAwaitedNodes(getReplicas(groupId))
        : List.of();
  }

  /**
   * Returns whether the group is a partition whose hosts are all retired or have no entry, also of
   * an ancestor.
   */
  boolean hasNoSurvivor(int groupId) {
    return groupId != MessageTargets.CONTROLLER_GROUP
        && Electability.areAllEmpty(getReplicas(groupId))
        && metadata
            .partitions()
            .getSplits()
            .listAncestors(groupId)
            .intStream()
            .allMatch(ancestorId -> Electability.areAllEmpty(getReplicas(ancestorId)))
        && metadata
            .getPlacement(groupId)
            .streamHosts()
            .allMatch(id -> metadata.isRetired(id) || getReplica(groupId, id) != null);
  }

  /** Returns the members whose damaged entries keep a group from electing a leader. */
  public List<Integer> findNodesLackingEntries(int groupId) {
    return getLeader(groupId) == ClusterView.NO_NODE
        ? Electability.findNodesLackingEntries(getReplicas(groupId))
        : List.of();
  }

  /**
   * Returns whether the group has no leader, and a replica may find more entries in its own log.
   */
  public boolean isReplayingLog(int groupId) {
    return getLeader(groupId) == ClusterView.NO_NODE
        && getReplicas(groupId).values().stream()
            .anyMatch(replica -> replica.rebuildState() == RebuildState.REPLAYING_LOG);
  }

  /** Returns the nodes whose replica of the group has halted, because it is inconsistent. */
  public List<Integer> findHaltedNodes(int groupId) {
    return findNodesInState(groupId, RebuildState.HALTED);
  }

  /** Returns whether a majority of the group's voters has answered, and has not halted. */
  public boolean hasRunningMajority(int groupId) {
    Map<Integer, ReplicaReport> replicas = getReplicas(groupId);
    return Electability.findLatestConfiguration(replicas)
        .hasQuorum(id -> replicas.containsKey(id) && !replicas.get(id).isHalted());
  }

  /** Returns the nodes whose damaged records keep another replica of the group from catching up. */
  public List<Integer> findBlockedExporters(int groupId) {
    ReplicaReport leader = getReplica(groupId, getLeader(groupId));
    if (leader != null
        && (leader.isCaughtUp() || leader.rebuildState() != RebuildState.EXPORT_BLOCKED)) {
      return List.of();
    }
    return findNodesInState(groupId, RebuildState.EXPORT_BLOCKED);
  }

  private List<Integer> findNodesInState(int groupId, RebuildState state) {
    return getReplicas(groupId).entrySet().stream()
        .filter(entry -> entry.getValue().rebuildState() == state)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns whether the group is a partition whose leader refuses writes until it is rebuilt. */
  public boolean hasTooFewVoters(int groupId) {
    ReplicaReport leader = getReplica(groupId, getLeader(groupId));
    return groupId != MessageTargets.CONTROLLER_GROUP
        && leader != null
        && leader.configuration().voters().size()
            < metadata.getPlacement(groupId).getRequiredVoterCount();
  }

  /** Returns the number of partitions that each node leads, indexed by node id. */
  int[] countLeaders() {
    int[] counts = new int[metadata.nextNodeId()];
    for (int partitionId : metadata.partitions().getIds()) {
      counts[getLeader(partitionId)]++;
    }
    return counts;
  }

  /**
   * Returns the partition's preferred leader if that has restarted and will soon lead, or no node.
   */
  int findRejoiningLeader(Placement placement) {
    int preferredId = placement.target().getInt(0);
    boolean isRejoining =
        getLeader(placement.groupId()) != preferredId
            && metadata.hasState(preferredId, NodeState.ACTIVE)
            && hasReport(preferredId, report -> !report.delay().hasRejoined());
    return isRejoining ? preferredId : ClusterView.NO_NODE;
  }

  /** Returns whether every member that should be up has verified all its data since its start. */
  boolean isVerified() {
    return metadata.nodes().values().stream()
        .filter(node -> node.state().isExpectedUp())
        .map(node -> getReport(node.id()))
        .allMatch(report -> report != null && report.scrub().state() == ScrubStatus.State.VERIFIED);
  }

  /** Returns whether the node has answered, with a report that matches {@code predicate}. */
  boolean hasReport(int nodeId, Predicate<NodeReport> predicate) {
    NodeReport report = reports.get(nodeId);
    return report != null && predicate.test(report);
  }

  /** Returns the ids of the nodes whose reports match {@code predicate}, in ascending order. */
  List<Integer> findNodes(Predicate<NodeReport> predicate) {
    return reports.keySet().stream().filter(id -> hasReport(id, predicate)).toList();
  }

  /** Returns the clock with the median offset, or null if no node knows the time. */
  @Nullable ClockReport findMedianClock() {
    List<ClockReport> clocks =
        reports.values().stream()
            .map(NodeReport::clock)
            .filter(ClockReport::isTimeKnown)
            .sorted(Comparator.comparingLong(ClockReport::getOffsetMillis))
            .toList();
    return clocks.isEmpty() ? null : clocks.get(clocks.size() / 2);
  }

  LinkGraph createLinkGraph() {
    return new LinkGraph(reports);
  }

  /**
   * Returns whether the node is a voter of {@code leader}'s group, for which both of them vouch.
   */
  boolean isCountedVoter(ReplicaReport leader, int nodeId) {
    ReplicaReport replica = getReplica(leader.groupId(), nodeId);
    // A leader's flag is about its followers; its own log is always complete.
    return replica != null
        && leader.configuration().isVoter(nodeId)
        && replica.isIntact()
        && (replica.equals(leader)
            || (replica.isCaughtUp() && !leader.laggingIds().contains(nodeId)))
        && hasReport(nodeId, report -> report.findExclusions().isEmpty());
  }

  boolean isCaughtUp(int groupId, int nodeId) {
    ReplicaReport replica = getReplica(groupId, nodeId);
    return replica != null && replica.isCaughtUp();
  }

  /** Returns the reports of the group's replicas, by ascending node id. */
  public Map<Integer, ReplicaReport> getReplicas(int groupId) {
    return replicasByGroup.getOrDefault(groupId, Map.of());
  }
}
