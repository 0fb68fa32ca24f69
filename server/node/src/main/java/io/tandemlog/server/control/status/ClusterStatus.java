package io.tandemlog.server.control.status;

import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.ScrubStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reports of one status round, and what follows from them. */
public final class ClusterStatus {
  private final ClusterMetadata metadata;
  private final Map<Integer, NodeReport> reports;
  private final Map<Integer, Map<Integer, ReplicaReport>> replicasByGroup = new HashMap<>();

  ClusterStatus(ClusterMetadata metadata, Map<Integer, NodeReport> reports) {
    this.metadata = metadata;
    this.reports = reports;
    reports.forEach(
        (nodeId, report) -> {
          for (ReplicaReport replica : report.loops().replicas()) {
            replicasByGroup
                .computeIfAbsent(replica.groupId(), _ -> new TreeMap<>())
                .put(nodeId, replica);
          }
        });
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns whether no node that answered has newer metadata than this one. */
  public boolean isMetadataCurrent() {
    return reports.values().stream()
        .allMatch(report -> report.metadataVersion() <= metadata.version());
  }

  public @Nullable NodeReport getReport(int nodeId) {
    return reports.get(nodeId);
  }

  public @Nullable ReplicaReport getReplica(int groupId, int nodeId) {
    return getReplicas(groupId).get(nodeId);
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

  /** Returns the missing members that a group needs because too few of the others have proof. */
  public List<Integer> findAwaitedNodes(int groupId) {
    return getLeader(groupId) == ClusterView.NO_NODE
        ? Electability.findAwaitedNodes(getReplicas(groupId))
        : List.of();
  }

  /** Returns the members whose damaged entries keep a group from electing a leader. */
  public List<Integer> findNodesLackingEntries(int groupId) {
    return getLeader(groupId) == ClusterView.NO_NODE
        ? Electability.findNodesLackingEntries(getReplicas(groupId))
        : List.of();
  }

  /** Returns the number of partitions that each node leads, indexed by node id. */
  int[] countLeaders() {
    int[] counts = new int[metadata.nextNodeId()];
    for (int partitionId = 0; partitionId < metadata.getPartitionCount(); partitionId++) {
      counts[getLeader(partitionId)]++;
    }
    return counts;
  }

  /** Returns whether every member that should be up has verified all its data since its start. */
  boolean isVerified() {
    return metadata.nodes().values().stream()
        .filter(node -> node.state().isExpectedUp())
        .map(node -> getReport(node.id()))
        .allMatch(report -> report != null && report.scrub().state() == ScrubStatus.State.VERIFIED);
  }

  /** Returns why stopping the node would make a group or the cluster unavailable. */
  public List<String> findStopRisks(int nodeId) {
    List<String> risks = new ArrayList<>();
    List<Integer> partitionIds = new ArrayList<>();
    for (Placement placement : metadata.placements()) {
      int groupId = placement.groupId();
      ReplicaReport leader = getReplica(groupId, getLeader(groupId));
      boolean keepsQuorum =
          leader != null
              && leader
                  .configuration()
                  .hasQuorum(id -> id != nodeId && hasWorkingReplica(groupId, id));
      if (placement.isHostedBy(nodeId) && !keepsQuorum) {
        if (groupId == MessageTargets.CONTROLLER_GROUP) {
          risks.add("the controller would have no majority of caught-up voters");
        } else {
          partitionIds.add(groupId);
        }
      }
    }
    if (!partitionIds.isEmpty()) {
      risks.add(
          formatProblem("no majority of caught-up voters would remain", "partition", partitionIds));
    }
    List<Integer> suspectIds =
        reports.entrySet().stream()
            .filter(
                entry -> entry.getKey() != nodeId && entry.getValue().scrub().isStoreUnverified())
            .map(Map.Entry::getKey)
            .toList();
    if (!risks.isEmpty() && !suspectIds.isEmpty()) {
      risks.add(formatProblem("an unverified store does not count", "node", suspectIds));
    }
    NodeReport ownReport = reports.get(nodeId);
    if (ownReport != null && !ownReport.continuity().hasContinuityMemory() && !risks.isEmpty()) {
      risks.add("its continuity-dir is unusable, so its restart would not end the outage");
    }
    long memberCount =
        metadata.nodes().values().stream().filter(node -> node.state().isExpectedUp()).count();
    long remainingCount = reports.keySet().stream().filter(id -> id != nodeId).count();
    if (2 * remainingCount < memberCount) {
      risks.add(remainingCount + " of " + memberCount + " nodes would remain, which refuse writes");
    }
    return risks;
  }

  private boolean hasWorkingReplica(int groupId, int nodeId) {
    NodeReport report = reports.get(nodeId);
    if (report == null || report.scrub().isStoreUnverified()) {
      return false;
    }
    // A leader's flag is about its followers; its own log is always complete.
    return nodeId == getLeader(groupId) || isCaughtUp(groupId, nodeId);
  }

  boolean isCaughtUp(int groupId, int nodeId) {
    ReplicaReport replica = getReplica(groupId, nodeId);
    return replica != null && replica.isCaughtUp();
  }

  /** Returns the reports of the group's replicas, by ascending node id. */
  public Map<Integer, ReplicaReport> getReplicas(int groupId) {
    return replicasByGroup.getOrDefault(groupId, Map.of());
  }

  private static String formatProblem(String problem, String noun, List<Integer> ids) {
    return problem + ": " + ProblemList.formatIds(noun, ids);
  }
}
