package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.controller.Placement;
import io.tandemlog.server.core.ClusterView;
import io.tandemlog.server.core.Targets;
import io.tandemlog.server.scrub.ScrubStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reports of one status round, and what follows from them. */
final class ClusterStatus {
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

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns whether no node that answered has newer metadata than this one. */
  boolean isMetadataCurrent() {
    return reports.values().stream()
        .allMatch(report -> report.metadataVersion() <= metadata.version());
  }

  @Nullable NodeReport getReport(int nodeId) {
    return reports.get(nodeId);
  }

  @Nullable ReplicaReport getReplica(int groupId, int nodeId) {
    return getReplicas(groupId).get(nodeId);
  }

  /** Returns the active leader, unless some replica has seen a later term, or no node. */
  int getLeader(int groupId) {
    Map<Integer, ReplicaReport> replicas = getReplicas(groupId);
    long term = replicas.values().stream().mapToLong(ReplicaReport::term).max().orElse(0);
    return replicas.entrySet().stream()
        .filter(entry -> entry.getValue().isLeader() && entry.getValue().term() == term)
        .mapToInt(Map.Entry::getKey)
        .findFirst()
        .orElse(ClusterView.NO_NODE);
  }

  /** Returns the number of partitions that each node leads, indexed by node id. */
  int[] countLeaders() {
    int[] counts = new int[metadata.nextNodeId()];
    for (int partitionId = 0; partitionId < metadata.getPartitionCount(); partitionId++) {
      counts[getLeader(partitionId)]++;
    }
    return counts;
  }

  /** Returns why the group is not healthy, or null. */
  @Nullable String findGroupProblem(Placement placement) {
    int groupId = placement.groupId();
    ReplicaReport leader = getReplica(groupId, getLeader(groupId));
    if (leader == null) {
      return "no leader";
    }
    for (int nodeId : placement.target()) {
      if (!reports.containsKey(nodeId)) {
        return "no answer from the replica on node " + nodeId;
      }
    }
    if (placement.isMoving()
        || !ReplicaManager.matchesTarget(leader.configuration(), placement.target())) {
      return "a replica move in progress";
    }
    boolean isCaughtUp =
        placement.target().intStream().allMatch(nodeId -> isCaughtUp(groupId, nodeId));
    return isCaughtUp ? null : "a replica that is catching up";
  }

  /** Returns why the cluster is not healthy, one line per cause. */
  List<String> findProblems() {
    List<String> problems = new ArrayList<>();
    Map<String, List<Integer>> partitionsByProblem = new TreeMap<>();
    for (Placement placement : metadata.placements()) {
      String problem = findGroupProblem(placement);
      if (problem != null && placement.groupId() == Targets.CONTROLLER_GROUP) {
        problems.add("the controller has " + problem);
      } else if (problem != null) {
        partitionsByProblem
            .computeIfAbsent(problem, _ -> new ArrayList<>())
            .add(placement.groupId());
      }
    }
    partitionsByProblem.forEach(
        (problem, ids) -> problems.add(formatProblem(problem, "partition", ids)));

    Map<String, List<Integer>> nodesByProblem = new TreeMap<>();
    reports.forEach(
        (nodeId, report) -> {
          String problem = findNodeProblem(report, problems.isEmpty());
          if (problem != null) {
            nodesByProblem.computeIfAbsent(problem, _ -> new ArrayList<>()).add(nodeId);
          }
        });
    nodesByProblem.forEach((problem, ids) -> problems.add(formatProblem(problem, "node", ids)));
    return problems;
  }

  /** Returns whether every member that should be up has verified all its data since its start. */
  boolean isVerified() {
    return metadata.nodes().values().stream()
        .filter(node -> node.state().isExpectedUp())
        .map(node -> getReport(node.id()))
        .allMatch(report -> report != null && report.scrub().state() == ScrubStatus.State.VERIFIED);
  }

  /** Returns why stopping the node would make a group or the cluster unavailable. */
  List<String> findStopRisks(int nodeId) {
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
        if (groupId == Targets.CONTROLLER_GROUP) {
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
            .filter(entry -> entry.getKey() != nodeId && entry.getValue().scrub().isStoreSuspect())
            .map(Map.Entry::getKey)
            .toList();
    if (!risks.isEmpty() && !suspectIds.isEmpty()) {
      risks.add(formatProblem("an unverified or damaged store does not count", "node", suspectIds));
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
    if (report == null || report.scrub().isStoreSuspect()) {
      return false;
    }
    // A leader's flag is about its followers; its own log is always complete.
    return nodeId == getLeader(groupId) || isCaughtUp(groupId, nodeId);
  }

  private boolean isCaughtUp(int groupId, int nodeId) {
    ReplicaReport replica = getReplica(groupId, nodeId);
    return replica != null && replica.isCaughtUp();
  }

  private @Nullable String findNodeProblem(NodeReport report, boolean areGroupsHealthy) {
    if (report.disk().equals(NodeReport.DISK_STALLED)) {
      return "a stalled disk";
    } else if (!report.isAcceptingWrites()) {
      return "writes refused (starting, stopping or cut off)";
    } else if (report.scrub().state() == ScrubStatus.State.STORE_DAMAGED) {
      return "a damaged store, to be rebuilt once the node is safe to stop";
    } else if (report.scrub().isStoreSuspect()) {
      return "a store that has not been verified since the start";
    } else if (report.scrub().damagedRecordCount() > 0) {
      return "damaged records that have not been repaired";
    } else if (areGroupsHealthy && report.unroutedCount() > 0) {
      return "leaders not known yet";
    }
    return null;
  }

  /** Returns the reports of the group's replicas, by ascending node id. */
  Map<Integer, ReplicaReport> getReplicas(int groupId) {
    return replicasByGroup.getOrDefault(groupId, Map.of());
  }

  private static String formatProblem(String problem, String noun, List<Integer> ids) {
    List<String> shown = ids.stream().limit(8).map(String::valueOf).toList();
    return "%s: %s%s %s%s"
        .formatted(
            problem,
            noun,
            ids.size() == 1 ? "" : "s",
            String.join(", ", shown),
            ids.size() > shown.size() ? " and " + (ids.size() - shown.size()) + " more" : "");
  }
}
