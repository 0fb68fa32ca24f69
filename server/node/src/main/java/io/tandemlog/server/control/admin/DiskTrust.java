package io.tandemlog.server.control.admin;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.control.balancing.LocalReplicas;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.ProblemList;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.Electability;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.AdminService;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.replication.ReplicationHost;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The command {@code trust-disk}, which ends the waits of groups without a leader. It gives proof
 * to their replicas, lets damaged ones give up the entries that no replica can supply, and selects
 * one side of a fork. Each of these starts a new history. It also lets a majority of running
 * replicas replace a halted one.
 */
public final class DiskTrust {
  static final String COMMAND = "trust-disk";

  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTrust.class);

  private final ControlContext context;
  private final long startId;
  private final LocalReplicas replicas;
  private final ControllerService controller;

  private enum StepType {
    GRANT_PROOF,
    ACCEPT_LOSS,
    SELECT_BRANCH,
    ACCEPT_DAMAGE,
    DISCARD_HALTED
  }

  /** What one replica does, which has reported {@code term}. */
  private record Step(int groupId, StepType type, long term) {
    /** In the order of their values on the wire. */
    private static final List<StepType> TYPES = List.of(StepType.values());

    static Step read(ByteBuf input) {
      return new Step(input.readInt(), TYPES.get(input.readUnsignedByte()), input.readLong());
    }

    void write(ByteBuf output) {
      output.writeInt(groupId).writeByte(TYPES.indexOf(type)).writeLong(term);
    }

    /** Excludes the choice of a fork's side, whose own metadata version suspends the tokens. */
    boolean mayLoseControllerEntries() {
      return groupId == MessageTargets.CONTROLLER_GROUP
          && (type == StepType.GRANT_PROOF || type == StepType.ACCEPT_LOSS);
    }

    void applyTo(ReplicationHost host) {
      switch (type) {
        case GRANT_PROOF -> host.trustDisk(groupId);
        case ACCEPT_LOSS -> host.acceptLoss(groupId);
        case SELECT_BRANCH -> host.selectBranch(groupId, term);
        case ACCEPT_DAMAGE -> host.acceptDamage(groupId);
        case DISCARD_HALTED -> host.discardHaltedReplica(groupId);
      }
    }
  }

  /** The steps for one start of a node. */
  private record Request(long startId, List<Step> steps) {
    static final MessageType<Request> TYPE =
        MessageType.of(MessageId.TRUST_DISK, Lane.CONTROL, Request::read, Request::write);

    private static Request read(ByteBuf input) {
      return new Request(input.readLong(), Decoder.readRemaining(input, Step::read));
    }

    private void write(ByteBuf output) {
      output.writeLong(startId);
      steps.forEach(step -> step.write(output));
    }
  }

  public DiskTrust(
      ControlContext context, long startId, LocalReplicas replicas, ControllerService controller) {
    this.controller = controller;
    this.context = context;
    this.startId = startId;
    this.replicas = replicas;
    context.messenger().register(Request.TYPE, (_, _, request) -> onRequest(request));
  }

  /** Returns the next step. The caller repeats the command until no replica is left to trust. */
  Action advanceCommand(ClusterStatus status, Collection<Integer> nodeIds, JsonObject arguments) {
    if (!arguments.getBoolean("accept_data_loss")) {
      throw CommandException.ofInvalid(
          "trust-disk loses acknowledged records if the disk is an earlier copy; confirm with --accept-data-loss");
    }
    Map<Integer, Request> requests = new TreeMap<>();
    List<Integer> oldIds = new ArrayList<>();
    List<String> starts = new ArrayList<>();
    for (Map.Entry<Integer, List<Step>> plan : planSteps(status, nodeIds).entrySet()) {
      int nodeId = plan.getKey();
      NodeReport report = status.getReport(nodeId);
      List<Step> steps = plan.getValue();
      if (report == null ? nodeIds.size() == 1 : !report.isServing()) {
        throw CommandException.ofUnavailable("node " + nodeId + " is down or still starting");
      } else if (report == null) {
        continue;
      }
      starts.add(Long.toHexString(report.continuity().startId()));
      if (steps.removeIf(
          step ->
              step.type == StepType.GRANT_PROOF
                  && (report.continuity().isOld()
                      || status.findNodesLackingEntries(step.groupId).contains(nodeId)))) {
        oldIds.add(nodeId);
      }
      if (!steps.isEmpty()) {
        requests.put(nodeId, new Request(report.continuity().startId(), steps));
      }
    }
    if (!requests.isEmpty()) {
      Action action = reply -> sendRequests(requests, starts, arguments, reply);
      boolean mayLoseRevocations =
          requests.values().stream()
              .flatMap(request -> request.steps.stream())
              .anyMatch(Step::mayLoseControllerEntries);
      return mayLoseRevocations
          ? new TokenSuspension(controller).suspendBefore(status, action)
          : action;
    } else if (status.getMetadata().placements().stream()
        .anyMatch(placement -> status.isReplayingLog(placement.groupId()))) {
      throw CommandException.ofUnavailable("a replica is still being rebuilt from its own log");
    } else if (!oldIds.isEmpty()) {
      throw CommandException.ofInvalid(
          "the disk of "
              + ProblemList.formatIds("node", oldIds)
              + " is a copy or has lost synced data, and cannot be trusted; start the awaited nodes, or see \"tandem partition recover --help\"");
    }
    checkNoReplicaIsHalted(status, nodeIds);
    checkNoSplitIsEnding(status);
    return Action.ofResult(new JsonObject().put("trusted", arguments.get("starts") != null));
  }

  /**
   * A parent that can elect a leader either serves soon, or turns out to be sealed. Its children
   * then inherit no proof from after the split, and need steps of their own.
   */
  private static void checkNoSplitIsEnding(ClusterStatus status) {
    for (PartitionSplit split : status.listPendingSplits()) {
      int parentId = split.parentId();
      Map<Integer, ReplicaReport> parents = status.getReplicas(parentId);
      if (status.getMetadata().containsGroup(parentId)
          && status.getLeader(parentId) == ClusterView.NO_NODE
          && Electability.findLatestConfiguration(parents)
              .hasQuorum(id -> parents.containsKey(id) && parents.get(id).hasProof())) {
        throw CommandException.ofUnavailable(
            "partition " + parentId + " has not elected a leader or finished its split yet");
      }
    }
  }

  /** Called when no step is left, so a replica that is still halted has no majority beside it. */
  private static void checkNoReplicaIsHalted(ClusterStatus status, Collection<Integer> nodeIds) {
    for (Placement placement : status.getMetadata().placements()) {
      List<Integer> haltedIds = status.findHaltedNodes(placement.groupId());
      if (haltedIds.stream().anyMatch(nodeIds::contains)) {
        throw CommandException.ofInvalid(
            "group %d has no majority without the inconsistent replicas on %s; start its other nodes, or see \"tandem partition recover --help\""
                .formatted(placement.groupId(), ProblemList.formatIds("node", haltedIds)));
      }
    }
  }

  /**
   * The repeated command names {@code starts}, so a delayed copy of it cannot vouch for later ones.
   * They include nodes without a request, which may need one after the others' steps.
   */
  private void sendRequests(
      Map<Integer, Request> requests,
      List<String> starts,
      JsonObject arguments,
      AdminService.Reply reply) {
    List<String> requestedStarts =
        requests.values().stream().map(request -> Long.toHexString(request.startId())).toList();
    if (arguments.get("starts") == null) {
      reply.requestRepeat(arguments.put("starts", starts).toString());
      return;
    } else if (!arguments.getStrings("starts").containsAll(requestedStarts)) {
      throw CommandException.ofInvalid("a node has restarted during trust-disk; run it again");
    }
    requests.forEach((nodeId, request) -> context.sendMessage(nodeId, Request.TYPE, request));
    throw CommandException.ofUnavailable("the replicas have not confirmed their proof yet");
  }

  /**
   * Returns the steps by node id. The most recent log of a selected branch may be on another node.
   */
  private static Map<Integer, List<Step>> planSteps(
      ClusterStatus status, Collection<Integer> nodeIds) {
    Map<Integer, List<Step>> steps = new TreeMap<>();
    nodeIds.forEach(nodeId -> steps.put(nodeId, new ArrayList<>()));
    for (Placement placement : status.getMetadata().placements()) {
      int groupId = placement.groupId();
      List<Integer> branch =
          status.getLeader(groupId) != ClusterView.NO_NODE
              ? List.of()
              : Electability.findForkBranches(status.getReplicas(groupId)).stream()
                  .filter(ids -> ids.stream().anyMatch(nodeIds::contains))
                  .findFirst()
                  .orElse(List.of());
      if (!branch.isEmpty()) {
        checkBranchCanElect(status, placement, branch.getFirst());
      }
      for (int nodeId : branch.isEmpty() ? nodeIds : branch.subList(0, 1)) {
        StepType type =
            branch.isEmpty() ? chooseStepType(status, groupId, nodeId) : StepType.SELECT_BRANCH;
        if (type != null) {
          long term = requireNonNull(status.getReplica(groupId, nodeId)).term();
          steps.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(new Step(groupId, type, term));
        }
      }
    }
    return steps;
  }

  /**
   * The members in the log of a replica that was away for long may have been replaced since. A host
   * that is down keeps its replica, and {@code recover} restarts from the selected log without it.
   */
  private static void checkBranchCanElect(ClusterStatus status, Placement placement, int nodeId) {
    int groupId = placement.groupId();
    List<Integer> absentIds =
        requireNonNull(status.getReplica(groupId, nodeId)).configuration().getElectorate().stream()
            .filter(id -> status.getReplica(groupId, id) == null)
            .filter(id -> status.getReport(id) != null || !placement.isHostedBy(id))
            .toList();
    if (!absentIds.isEmpty()) {
      throw CommandException.ofInvalid(
          "the side of node "
              + nodeId
              + " in group "
              + groupId
              + " needs the replicas on "
              + ProblemList.formatIds("node", absentIds)
              + "; start those nodes, or choose the other side");
    }
  }

  private static @Nullable StepType chooseStepType(ClusterStatus status, int groupId, int nodeId) {
    ReplicaReport replica = status.getReplica(groupId, nodeId);
    if (replica == null || status.isReplayingLog(groupId)) {
      return null;
    } else if (replica.isHalted()) {
      return status.hasRunningMajority(groupId) ? StepType.DISCARD_HALTED : null;
    } else if (status.findBlockedExporters(groupId).contains(nodeId)) {
      return StepType.ACCEPT_DAMAGE;
    }
    boolean lacksEntries = status.findNodesLackingEntries(groupId).contains(nodeId);
    if (lacksEntries && hasEveryMemberReported(status, groupId)) {
      return StepType.ACCEPT_LOSS;
    }

    return !replica.hasProof() && !status.findAwaitedNodes(groupId).isEmpty()
        ? StepType.GRANT_PROOF
        : null;
  }

  private static boolean hasEveryMemberReported(ClusterStatus status, int groupId) {
    return Electability.findLatestConfiguration(status.getReplicas(groupId)).getMembers().stream()
        .allMatch(id -> status.getReport(id) != null || status.getMetadata().isRetired(id));
  }

  private void onRequest(Request request) {
    if (request.startId == startId) {
      LOGGER.warn("An operator vouches for this disk in {} groups", request.steps.size());
      for (Step step : request.steps) {
        if (step.type == StepType.SELECT_BRANCH
            && step.groupId == MessageTargets.CONTROLLER_GROUP) {
          controller.publishSelectedBranch();
        }
        replicas.runOnHost(step.groupId, step::applyTo);
      }
    }
  }
}
