package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.clock.ClockReport;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MemberCount;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.storage.ForkArchive;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the problems that the reports of one status round show. */
final class HealthCheck {
  private static final String CHECK_NODE_STEP = "if this lasts, check that node's log and network";

  private final ClusterStatus status;
  private final ClusterMetadata metadata;
  private final RestartAdvice restartAdvice;
  private final BitSet partitionLeaderIds = new BitSet();
  private final BitSet partitionVoterIds = new BitSet();
  private final BitSet rejoiningIds = new BitSet();

  /** The next step for a problem that nodes without a report cause. */
  private final String restartStep;

  HealthCheck(ClusterStatus status) {
    this.status = status;
    metadata = status.getMetadata();
    restartAdvice = new RestartAdvice(status);
    restartStep = restartAdvice.describeStep();
    for (int partitionId : metadata.partitions().getIds()) {
      rejoiningIds.set(status.findRejoiningLeader(metadata.getPlacement(partitionId)));
      int leaderId = status.getLeader(partitionId);
      ReplicaReport leader = status.getReplica(partitionId, leaderId);
      if (leader != null) {
        partitionLeaderIds.set(leaderId);
        leader.configuration().voters().forEach(partitionVoterIds::set);
      }
    }
  }

  void addProblems(ProblemList problems) {
    ZoneWarnings.findWarnings(metadata).forEach(problems::addWarning);
    addWindowWarning(problems);
    for (PartitionSplit split : status.listPendingSplits()) {
      problems.addWarning(
          "the split of partition %d waits for %s"
              .formatted(split.parentId(), status.describeSplitObstacle(split)));
    }
    boolean areGroupsHealthy = true;
    // A move cannot finish while the controller has no leader, so that cause comes first.
    List<Placement> placements = new ArrayList<>(metadata.placements());
    placements.sort(
        Comparator.comparing(
                (Placement each) -> status.getLeader(each.groupId()) != ClusterView.NO_NODE)
            .thenComparing(
                each -> status.getTimelineStatus(each.groupId()) != TimelineStatus.CONFLICTING));
    for (Placement placement : placements) {
      Problem problem = findGroupProblem(placement);
      if (problem != null) {
        problems.addForGroup(placement.groupId(), problem);
        areGroupsHealthy = false;
      }
    }
    addNetworkProblems(problems);
    List<Integer> slowIds = status.findNodes(report -> report.delay().isSlow());
    if (!slowIds.isEmpty()) {
      problems.addWarning(
          "a delay far above the median, so leaderships and clients use other nodes: %s; check the CPU, the network and the disk"
              .formatted(ProblemList.formatIds("node", slowIds)));
    }
    addErasureWarnings(problems);
    ArchiveWarnings.addWarnings(status, problems);
    List<Integer> forkedIds = status.findNodes(report -> report.usage().hasForkFiles());
    if (!forkedIds.isEmpty()) {
      problems.addWarning(
          "partitions have given up entries that may hold acknowledged records: %s; inspect tandem.forked in the data directory, and then delete it"
              .formatted(ProblemList.formatIds("node", forkedIds)));
    }
    for (int nodeId : metadata.nodes().keySet()) {
      NodeReport report = status.getReport(nodeId);
      Problem problem = report == null ? null : findNodeProblem(nodeId, report, areGroupsHealthy);
      if (problem != null) {
        problems.addForNode(nodeId, problem);
      }
    }
    addReplicaShortage(problems);
    addTokenProblems(problems);
  }

  private void addTokenProblems(ProblemList problems) {
    ClockReport clock = status.findMedianClock();
    long count =
        metadata.tokens().listSuspendedTokens().stream()
            .filter(token -> clock == null || !token.lifetime().isExpiredAt(clock.clusterMicros()))
            .count();
    if (count > 0) {
      problems.add(
          Problem.ofUnavailable(
              "%d suspended token%s, because a restore or a recovery may have lost revocations"
                  .formatted(count, count == 1 ? "" : "s"),
              "check \"tandem token list\", revoke again what was revoked, and run \"tandem token confirm --all\""));
    }
    if (metadata.tokens().hasActiveTokens()) {
      for (int nodeId : status.findNodesWithUnverifiedTokens()) {
        problems.addForNode(
            nodeId,
            Problem.ofUnavailable(
                "a restored disk that accepts no token yet",
                "start all members of the controller"));
      }
    }
  }

  private void addReplicaShortage(ProblemList problems) {
    int replicaCount =
        metadata.listPartitionPlacements().stream()
            .mapToInt(each -> each.target().size())
            .min()
            .orElseThrow();
    if (replicaCount < metadata.replicationFactor()) {
      problems.add(
          Problem.ofDegraded(
              "partitions have only %d of their %d replicas"
                  .formatted(replicaCount, metadata.replicationFactor()),
              "add nodes until %d can hold replicas".formatted(metadata.replicationFactor())));
    }
  }

  /** Returns why the group is not healthy, or null. */
  @Nullable Problem findGroupProblem(Placement placement) {
    int groupId = placement.groupId();
    ReplicaReport leader = status.getReplica(groupId, status.getLeader(groupId));
    long answerCount = placement.target().intStream().filter(this::hasAnswered).count();
    OptionalInt leavingId =
        placement
            .target()
            .intStream()
            .filter(
                id ->
                    metadata.hasState(id, NodeState.DRAINING)
                        || metadata.hasState(id, NodeState.REMOVING))
            .findFirst();
    List<Integer> awaitedIds = leader == null ? status.findAwaitedNodes(groupId) : List.of();
    List<List<Integer>> branches =
        leader == null ? Electability.findForkBranches(status.getReplicas(groupId)) : List.of();
    if (!branches.isEmpty()) {
      List<String> sides =
          branches.stream()
              .map(ids -> ProblemList.formatIds("node", ids.stream().sorted().toList()))
              .sorted()
              .toList();
      return Problem.ofUnavailable(
          "no leader because the log has forked between "
              + String.join(" and ", sides)
              + ", and each side may hold acknowledged records",
          "copy their data directories, and choose a side as \"tandem node trust-disk --help\" describes");
    } else if (!awaitedIds.isEmpty()) {
      String nodes = ProblemList.formatIds("node", awaitedIds);
      return Problem.ofUnavailable(
          "no leader until "
              + nodes
              + " can vote, because too few replicas can prove that their disks are current",
          restartAdvice.describeStep(awaitedIds)
              + ", or see \"tandem node trust-disk --help\" if that is impossible");
    } else if (!status.findHaltedNodes(groupId).isEmpty()) {
      return describeHaltedReplicas(groupId);
    } else if (status.isReplayingLog(groupId)) {
      return Problem.ofUnavailable(
          "no leader while a replica is rebuilt from its own log", "wait for the rebuild");
    } else if (status.hasNoSurvivor(groupId)) {
      return Problem.ofUnavailable(
          "no surviving replica", "restore a backup, or copy the other streams to a new cluster");
    } else if (!status.findBlockedExporters(groupId).isEmpty()) {
      String cause =
          "damaged records on "
              + ProblemList.formatIds("node", status.findBlockedExporters(groupId))
              + " keep another replica from catching up";
      String step =
          "start or reconnect every replica; if none has the records, run \"tandem node trust-disk --all --accept-data-loss\"";
      return leader == null
          ? Problem.ofUnavailable("no leader because " + cause, step)
          : Problem.ofDegraded(cause, step);
    } else if (!status.findNodesLackingEntries(groupId).isEmpty()) {
      return describeLostEntries(groupId);
    } else if (leader == null) {
      return Problem.ofUnavailable("no leader", describeElectionStep(placement));
    } else if (status.getTimelineStatus(groupId) == TimelineStatus.CONFLICTING) {
      return Problem.ofUnavailable(
          "disks from different times, on which transactions may be incomplete",
          "restore a backup of the stopped cluster, or run \"tandem partition recover --accept-data-loss\"");
    } else if (status.getTimelineStatus(groupId) == TimelineStatus.RESTORED) {
      return Problem.ofUnavailable(
          "restored disks that have not been compared with every other partition",
          "start all restored nodes, or see \"tandem partition recover --help\" if some are lost");
    } else if (status.getTimelineStatus(groupId) == TimelineStatus.UNVERIFIED) {
      return Problem.ofUnavailable(
          "no comparison with all other partitions yet, which follows a reboot or a restore",
          "wait until every partition has a leader");
    } else if (status.hasTooFewVoters(groupId)) {
      return Problem.ofUnavailable(
          "too few replicas to accept writes", describeRebuildStep(placement));
    } else if (leader.isRestoring()) {
      return Problem.ofUnavailable(
          "an unfinished restore of a backup",
          "wait for \"tandem backup restore\", or repeat it if it has ended");
    } else if (leavingId.isPresent() && !placement.isMoving()) {
      return Problem.ofDegraded(
          "a replica that must leave node " + leavingId.getAsInt(),
          "wait for its move; if none starts, start or remove the nodes that are down, or add a node");
    } else if (answerCount < placement.target().size()) {
      int nodeId =
          placement.target().intStream().filter(id -> !hasAnswered(id)).findFirst().orElseThrow();
      return Problem.ofDegraded("no answer from the replica on node " + nodeId, restartStep);
    } else if (placement.isMoving() || !matchesTarget(leader.configuration(), placement.target())) {
      return Problem.ofDegraded("a replica move in progress", "wait for the move to finish");
    } else if (!placement.target().intStream().allMatch(id -> status.isCaughtUp(groupId, id))) {
      return Problem.ofDegraded("a replica that is catching up", "wait for it to catch up");
    }
    return null;
  }

  private void addWindowWarning(ProblemList problems) {
    Windows windows = metadata.windows().target();
    List<Integer> nodeIds =
        status.findNodes(report -> windows.overridesSettings(report.windowSettings()));
    if (metadata.windows().isDecided() && !nodeIds.isEmpty()) {
      problems.addWarning(
          "the cluster's %s override the settings of %s; remove those, or run \"tandem cluster windows\""
              .formatted(windows, ProblemList.formatIds("node", nodeIds)));
    }
  }

  private void addErasureWarnings(ProblemList problems) {
    List<Integer> overdueIds = status.findNodes(report -> report.erasure().isOverdue());
    if (!overdueIds.isEmpty()) {
      problems.addWarning(
          "deleted records have stayed on disk for longer than erase-deadline: %s; look for transactions in doubt, damaged records and a full or slow disk"
              .formatted(ProblemList.formatIds("node", overdueIds)));
    }
    List<Integer> copyIds =
        status.findNodes(
            report ->
                report.usage().retainedCopies().stream()
                    .anyMatch(path -> !path.equals(ForkArchive.DIRECTORY_NAME)));
    if (!copyIds.isEmpty()) {
      problems.addWarning(
          "copies of earlier data are never erased: %s; delete tandem.quarantined* and tandem/store.damaged* in the data directory once the cluster is healthy"
              .formatted(ProblemList.formatIds("node", copyIds)));
    }
  }

  private void addNetworkProblems(ProblemList problems) {
    MemberCount answering = MemberCount.countMembers(metadata, this::hasAnswered);
    if (answering.isMinority()) {
      problems.markAllWritesRefused();
      problems.add(
          Problem.ofUnavailable(
              "only " + answering.formatRatio() + " members answer, and a minority refuses writes",
              restartStep));
    } else if (answering.sideCount() > 1 && answering.withoutOneNode().isMinority()) {
      addIdleMemberProblem(problems, answering);
    }
    LinkGraph links = status.createLinkGraph();
    String step = "check their network";
    for (int nodeId : links.findDisconnectedNodes()) {
      problems.addForNode(nodeId, Problem.ofUnavailable("no path between some nodes", step));
    }
    for (int nodeId : links.findNodesDependingOnOneRelay()) {
      problems.addForNode(
          nodeId, Problem.ofDegraded("a link that is down and has only one relay", step));
    }
    List<Integer> relayedIds = links.findRelayedNodes();
    if (!relayedIds.isEmpty()) {
      problems.addWarning(
          "a link is down, and a third node relays its traffic: %s; %s"
              .formatted(ProblemList.formatIds("node", relayedIds), step));
    }
  }

  /** A silent member with a replica is already a problem of that replica's group. */
  private void addIdleMemberProblem(ProblemList problems, MemberCount answering) {
    BitSet hostIds = metadata.findHostIds();
    List<Integer> idleIds =
        metadata.nodes().values().stream()
            .filter(node -> node.isCounted() && !hasAnswered(node.id()) && !hostIds.get(node.id()))
            .map(NodeRecord::id)
            .toList();
    if (!idleIds.isEmpty()) {
      problems.add(
          Problem.ofDegraded(
              "only %s members answer, so one more failure would stop all writes"
                  .formatted(answering.formatRatio()),
              "start %s, or run \"tandem node remove\" for each"
                  .formatted(ProblemList.formatIds("node", idleIds))));
    }
  }

  private String describeElectionStep(Placement placement) {
    Map<Integer, ReplicaReport> replicas = new TreeMap<>(status.getReplicas(placement.groupId()));
    List<Integer> stalledIds =
        replicas.keySet().stream()
            .filter(id -> status.hasReport(id, NodeReport::isDiskStalled))
            .toList();
    stalledIds.forEach(replicas::remove);
    if (Electability.canElectLeader(replicas)
        || placement
            .streamHosts()
            .anyMatch(id -> status.hasReport(id, report -> !report.isServing()))) {
      return "wait for the election";
    } else if (stalledIds.isEmpty()
        && placement.streamHosts().allMatch(id -> hasAnswered(id) || metadata.isRetired(id))) {
      return "if this lasts, see \"tandem partition recover --help\"";
    }
    return (stalledIds.isEmpty()
            ? restartStep
            : "check the stalled disk of " + ProblemList.formatIds("node", stalledIds))
        + ", or see \"tandem partition recover --help\" if the disks are lost";
  }

  private @Nullable Problem findNodeProblem(
      int nodeId, NodeReport report, boolean areGroupsHealthy) {
    if (report.isDiskNearlyFull()) {
      String step = "trim or delete streams, or enlarge the disk or max-log-size";
      return partitionVoterIds.get(nodeId)
          ? Problem.ofUnavailable("a nearly full disk, whose partitions refuse commits", step)
          : Problem.ofDegraded("a nearly full disk", step);
    } else if (!report.isAcceptingWrites() && partitionLeaderIds.get(nodeId)) {
      return Problem.ofUnavailable(
          "a leader that refuses writes (starting, stopping or cut off)", CHECK_NODE_STEP);
    } else if (report.isDiskStalled()) {
      return Problem.ofDegraded(
          "a stalled disk", "free space on it if it is full, or else check or replace the device");
    } else if (report.delay().isExcessive()) {
      return Problem.ofDegraded(
          "a delay that is too long for elections", "check the CPU, the network and the disk");
    } else if (report.continuity().isMemoryFull()) {
      return Problem.ofDegraded(
          "no room for new partitions in continuity-dir", "free space on that file system");
    } else if (report.continuity().isOld()) {
      return Problem.ofDegraded(
          "a disk that is a copy or has lost synced data, and is catching up",
          "keep the other nodes running");
    } else if (!report.isAcceptingWrites()) {
      return Problem.ofDegraded("writes refused (starting, stopping or cut off)", CHECK_NODE_STEP);
    } else if (report.scrub().isStoreUnverified()) {
      return Problem.ofDegraded(
          "a store that has not been verified since the start", "wait for the scrub");
    } else if (report.scrub().damagedRecordCount() > 0) {
      return Problem.ofDegraded(
          "damaged records that have not been repaired", "keep the other nodes running");
    } else if (areGroupsHealthy && report.unroutedCount() > 0) {
      return Problem.ofDegraded(
          "leaders not known yet", "if this lasts, check the network between the nodes");
    } else if (areGroupsHealthy && rejoiningIds.get(nodeId)) {
      return Problem.ofDegraded(
          "leaderships that have not returned since the start", "wait for their return");
    }
    return null;
  }

  private String describeRebuildStep(Placement placement) {
    long usableCount =
        metadata.nodes().values().stream()
            .filter(node -> node.state().acceptsReplicas() && hasAnswered(node.id()))
            .count();
    long missingCount = placement.getRequiredVoterCount() - usableCount;
    return missingCount > 0
        ? "start %d more node%s, in any zone".formatted(missingCount, missingCount == 1 ? "" : "s")
        : "wait for the rebuild, and start any node that is down";
  }

  private boolean hasAnswered(int nodeId) {
    return status.getReport(nodeId) != null;
  }

  private static boolean matchesTarget(Configuration configuration, List<Integer> target) {
    return configuration.learners().isEmpty()
        && configuration.voters().size() == target.size()
        && configuration.voters().containsAll(target);
  }

  private Problem describeHaltedReplicas(int groupId) {
    String cause =
        "an inconsistent replica on "
            + ProblemList.formatIds("node", status.findHaltedNodes(groupId));
    boolean hasMajority = status.hasRunningMajority(groupId);
    String step =
        "keep the server's log, and start or reconnect every replica; if this lasts, see \"tandem %s --help\""
            .formatted(hasMajority ? "node trust-disk" : "partition recover");
    return hasMajority && status.getLeader(groupId) != ClusterView.NO_NODE
        ? Problem.ofDegraded(cause, step)
        : Problem.ofUnavailable(cause, step);
  }

  private Problem describeLostEntries(int groupId) {
    List<Integer> oldIds =
        status.findNodesLackingEntries(groupId).stream()
            .filter(nodeId -> status.hasReport(nodeId, report -> report.continuity().isOld()))
            .toList();
    String cause = "no leader until a replica can supply damaged entries";
    return oldIds.isEmpty()
        ? Problem.ofUnavailable(
            cause,
            "start or reconnect every replica; if none has the entries, see \"tandem node trust-disk --help\"")
        : Problem.ofUnavailable(
            cause
                + ", or those lost by the older disks of "
                + ProblemList.formatIds("node", oldIds),
            "start or reconnect every replica; if all are up, as after a restore, run \"tandem node trust-disk --all --accept-data-loss\"");
  }
}
