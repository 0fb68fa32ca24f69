package io.tandemlog.server.control.admin;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.control.balancing.LocalReplicas;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.controller.ControllerService;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.Electability;
import io.tandemlog.server.control.status.NodeReport;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.control.status.StatusEvaluator.Action;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.kernel.TimelineStatus;
import io.tandemlog.server.replication.log.RaftCodec;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * The {@code recover} command, which restarts the groups that have lost a majority for good, and
 * the partitions whose {@link TimelineStatus timelines} cannot be verified.
 *
 * <p>It has no state. Each call takes the next step that a status round calls for, and the caller
 * repeats it: retire the lost nodes, discard the {@link SupersededReplicas} and those that oppose a
 * halted {@link Survivor}, and then restart the groups. A partition without a replica first gets
 * one from a replica of an ancestor that has missed its split. See {@code
 * journal/decisions/recovery.md}.
 */
public final class GroupRecovery {
  private final ControlContext context;
  private final RouteTable routes;
  private final ControllerService controller;

  /**
   * The command's arguments.
   *
   * @param keptIds the nodes whose side wins in a group with halted replicas
   */
  record Request(List<Integer> lostIds, List<Integer> keptIds, boolean acceptsDataLoss) {}

  /** See {@link io.tandemlog.server.replication.ReplicationHost#discardReplica}. */
  private record DiscardReplica(int groupId, long term, EntryId lastKeptEntry) {
    static final MessageType<DiscardReplica> TYPE =
        MessageType.of(
            MessageId.DISCARD_REPLICA, Lane.CONTROL, DiscardReplica::read, DiscardReplica::write);

    private static DiscardReplica read(ByteBuf input) {
      return new DiscardReplica(input.readInt(), input.readLong(), RaftCodec.readEntryId(input));
    }

    private void write(ByteBuf output) {
      RaftCodec.writeEntryId(output.writeInt(groupId).writeLong(term), lastKeptEntry);
    }
  }

  private record RestartGroup(int groupId, List<Integer> lostMemberIds, long term, int minEpoch) {
    static final MessageType<RestartGroup> TYPE =
        MessageType.of(
            MessageId.RESTART_GROUP, Lane.CONTROL, RestartGroup::read, RestartGroup::write);

    private static RestartGroup read(ByteBuf input) {
      return new RestartGroup(
          input.readInt(), NodeIds.read(input), input.readLong(), input.readInt());
    }

    private void write(ByteBuf output) {
      NodeIds.write(output.writeInt(groupId), lostMemberIds);
      output.writeLong(term).writeInt(minEpoch);
    }
  }

  /** See {@link LocalReplicas#recoverDescendant}. */
  private record RecoverDescendant(int ancestorId, long term, int descendantId) {
    static final MessageType<RecoverDescendant> TYPE =
        MessageType.of(
            MessageId.RECOVER_DESCENDANT,
            Lane.CONTROL,
            input -> new RecoverDescendant(input.readInt(), input.readLong(), input.readInt()),
            (request, output) ->
                output
                    .writeInt(request.ancestorId)
                    .writeLong(request.term)
                    .writeInt(request.descendantId));
  }

  public GroupRecovery(
      ControlContext context,
      RouteTable routes,
      LocalReplicas replicas,
      ControllerService controller) {
    this.context = context;
    this.routes = routes;
    this.controller = controller;
    context
        .messenger()
        .register(
            RestartGroup.TYPE,
            (_, _, restart) ->
                replicas.restartGroup(
                    restart.groupId, restart.lostMemberIds, restart.term, restart.minEpoch));
    context
        .messenger()
        .register(
            RecoverDescendant.TYPE,
            (_, _, request) ->
                replicas.recoverDescendant(request.ancestorId, request.term, request.descendantId));
    context
        .messenger()
        .register(
            DiscardReplica.TYPE,
            (_, _, discard) ->
                replicas.runOnHost(
                    discard.groupId,
                    host ->
                        host.discardReplica(discard.groupId, discard.term, discard.lastKeptEntry)));
  }

  /**
   * The returned action reports what remains to do, and takes the next step if {@code request}
   * accepts the loss of data.
   */
  Action advanceRecovery(ClusterStatus status, Request request) {
    List<Integer> namedIds = request.lostIds();
    ClusterMetadata metadata = status.getMetadata();
    for (int nodeId : namedIds) {
      if (status.getReport(nodeId) != null && !metadata.isRetired(nodeId)) {
        throw CommandException.ofInvalid("node " + nodeId + " answers, so it is not lost");
      }
    }
    if (!status.isMetadataCurrent()) {
      throw CommandException.ofUnavailable("this node is fetching newer metadata");
    }
    IntPredicate isLost =
        nodeId ->
            namedIds.contains(nodeId)
                || metadata.isRetired(nodeId)
                || (metadata.hasState(nodeId, NodeState.DISPLACED)
                    && status.getReport(nodeId) == null);
    Set<Survivor> superseded = SupersededReplicas.findReplicas(status, isLost, request.keptIds());
    List<Survivor> survivors = new ArrayList<>();
    List<Integer> unrecoverableIds = new ArrayList<>();
    List<Integer> electingIds = new ArrayList<>();
    boolean hasControllerReplica = true;
    for (Placement placement : metadata.placements()) {
      int groupId = placement.groupId();
      if (status.isReplayingLog(groupId)) {
        electingIds.add(groupId);
        continue;
      }
      Map<Integer, ReplicaReport> replicas = findSurvivingReplicas(status, groupId, isLost);
      Survivor.Choice choice = Survivor.chooseSurvivor(replicas, request.keptIds());
      Survivor best = choice.best();
      Configuration configuration = Electability.findLatestConfiguration(replicas);
      List<Integer> haltedIds = status.findHaltedNodes(groupId);
      if (best != null
          && configuration.hasQuorum(id -> !isLost.test(id) && !haltedIds.contains(id))
          && !(best.replica().isHalted() && request.keptIds().contains(best.nodeId()))) {
        if (status.getLeader(groupId) != ClusterView.NO_NODE) {
          continue;
        }
        checkNodesAnswer(status, placement.streamHosts(), isLost);
        if ((Electability.canElectLeader(status.getReplicas(groupId))
                && status.findBlockedExporters(groupId).isEmpty())
            || isOpeningReplica(status, placement, configuration, isLost)) {
          electingIds.add(groupId);
          continue;
        }
      }
      // Any node may hold the newest metadata, and any host the most recent log.
      boolean isController = groupId == MessageTargets.CONTROLLER_GROUP;
      checkNodesAnswer(
          status, isController ? streamStartedNodes(metadata) : placement.streamHosts(), isLost);
      if (best == null || superseded.contains(best)) {
        choice = chooseAncestor(status, groupId, isLost, request.keptIds(), superseded);
        best = choice.best();
      }
      if (best != null) {
        choice.checkUnambiguous();
        survivors.add(best.withRecoveredId(groupId));
      } else if (isController) {
        hasControllerReplica = false;
        electingIds.add(groupId);
      } else {
        unrecoverableIds.add(groupId);
      }
    }
    for (int groupId : metadata.partitions().getIds()) {
      TimelineStatus timeline = status.getTimelineStatus(groupId);
      // A restore cannot be verified against a partition without a surviving replica.
      if (timeline == TimelineStatus.CONFLICTING
          || (timeline == TimelineStatus.RESTORED && !unrecoverableIds.isEmpty())) {
        int leaderId = status.getLeader(groupId);
        survivors.add(new Survivor(leaderId, requireNonNull(status.getReplica(groupId, leaderId))));
      } else if (timeline != TimelineStatus.VERIFIED) {
        electingIds.add(groupId);
      }
    }
    if (!survivors.isEmpty()) {
      // A silent node may know of a split that the metadata has lost. Its children would later
      // replace the restarted parent, with all that it has committed since.
      checkNodesAnswer(status, streamStartedNodes(metadata), isLost);
    }
    // A displaced disk may return until it is retired, and must not once a group has restarted.
    List<Integer> lostIds =
        survivors.isEmpty() && hasControllerReplica
            ? namedIds
            : metadata.nodes().keySet().stream().filter(isLost::test).toList();
    boolean areNodesRetired = lostIds.stream().allMatch(metadata::isRetired);
    List<JsonObject> groups =
        new ArrayList<>(survivors.stream().map(GroupRecovery::describeGroup).toList());
    if (!hasControllerReplica) {
      groups.add(
          new JsonObject()
              .put("survivor", chooseControllerHost(metadata, isLost))
              .put("controller", true));
    }
    Action answer =
        Action.ofResult(
            new JsonObject()
                .put("done", areNodesRetired && survivors.isEmpty() && electingIds.isEmpty())
                .put("lost_nodes", namedIds)
                .put("groups", groups)
                .put("electing_groups", electingIds.size())
                .put("unrecoverable_partitions", unrecoverableIds));
    if (!request.acceptsDataLoss()) {
      return answer;
    }
    Runnable nextStep =
        hasControllerReplica
            ? planNextStep(status, lostIds, survivors, superseded, isLost)
            : planControllerReplica(metadata, lostIds, isLost);
    Action step =
        reply -> {
          // Metadata that arrived during the evaluation invalidates the step.
          if (controller.getKnownMetadata().version() != metadata.version()) {
            throw CommandException.ofUnavailable("this node is fetching newer metadata");
          }
          nextStep.run();
          answer.run(reply);
        };
    return !hasControllerReplica || includesController(survivors)
        ? new TokenSuspension(controller).suspendBefore(status, step)
        : step;
  }

  /** Chooses among the replicas of the nearest ancestor that has one with entries. */
  private static Survivor.Choice chooseAncestor(
      ClusterStatus status,
      int groupId,
      IntPredicate isLost,
      List<Integer> keptIds,
      Set<Survivor> superseded) {
    for (int ancestorId : status.getMetadata().partitions().getSplits().listAncestors(groupId)) {
      Map<Integer, ReplicaReport> replicas = findSurvivingReplicas(status, ancestorId, isLost);
      // Only an empty replica of the group itself can be replaced.
      replicas.keySet().removeIf(nodeId -> status.hasEntries(groupId, nodeId));
      Survivor.Choice choice = Survivor.chooseSurvivor(replicas, keptIds);
      if (choice.best() != null && !superseded.contains(choice.best())) {
        return choice;
      }
    }
    return new Survivor.Choice(null, null);
  }

  private static boolean includesController(List<Survivor> survivors) {
    return survivors.stream()
        .anyMatch(survivor -> survivor.getGroupId() == MessageTargets.CONTROLLER_GROUP);
  }

  /** Every node has the metadata, so the controller can restart from an empty replica. */
  private Runnable planControllerReplica(
      ClusterMetadata metadata, List<Integer> lostIds, IntPredicate isLost) {
    int hostId = chooseControllerHost(metadata, isLost);
    if (metadata.getPlacement(MessageTargets.CONTROLLER_GROUP).isHostedBy(hostId)) {
      return () -> {};
    }
    MetadataEditor editor = new MetadataEditor(metadata.startEpochWithout(lostIds));
    editor.setTarget(MessageTargets.CONTROLLER_GROUP, IntList.of(hostId));
    ClusterMetadata recovered = editor.getResult();
    return () -> controller.publishRecovery(recovered);
  }

  private static int chooseControllerHost(ClusterMetadata metadata, IntPredicate isLost) {
    return streamStartedNodes(metadata)
        .filter(isLost.negate())
        .findFirst()
        .orElseThrow(() -> CommandException.ofInvalid("no member survives"));
  }

  private Runnable planNextStep(
      ClusterStatus status,
      List<Integer> lostIds,
      List<Survivor> survivors,
      Set<Survivor> superseded,
      IntPredicate isLost) {
    ClusterMetadata metadata = status.getMetadata();

    if (lostIds.stream().allMatch(metadata::isRetired)) {
      if (!superseded.isEmpty() && !survivors.isEmpty()) {
        // Once their ancestor is restarted, nothing shows that they are superseded.
        return () -> superseded.forEach(replica -> requestDiscard(replica, EntryId.NONE));
      }
      // A survivor that still accepts the lost nodes could elect a leader with them.
      List<Survivor> readySurvivors =
          survivors.stream()
              .filter(
                  survivor ->
                      status.getReplicas(survivor.getGroupId()).keySet().stream()
                          .map(nodeId -> requireNonNull(status.getReport(nodeId)))
                          .allMatch(report -> report.storedMetadataVersion() == metadata.version()))
              .toList();
      int reportedEpoch = findHighestEpoch(status);
      return () ->
          readySurvivors.forEach(
              survivor -> requestRestart(status, survivor, isLost, reportedEpoch));
    } else if (includesController(survivors)) {
      // Every other node has answered, and none has a newer version.
      ClusterMetadata recovered = metadata.startEpochWithout(lostIds);
      return () -> controller.publishRecovery(recovered);
    }
    return () -> controller.requestDeclareLost(lostIds);
  }

  private static int findHighestEpoch(ClusterStatus status) {
    return status.getMetadata().placements().stream()
        .flatMap(placement -> status.getReplicas(placement.groupId()).values().stream())
        .mapToInt(replica -> RecoveryNumbers.getNumber(replica.term()))
        .max()
        .orElse(0);
  }

  private void requestRestart(
      ClusterStatus status, Survivor survivor, IntPredicate isLost, int reportedEpoch) {
    if (survivor.isAncestor() && survivor.canLeadAlone()) {
      context.sendMessage(
          survivor.nodeId(),
          RecoverDescendant.TYPE,
          new RecoverDescendant(
              survivor.getGroupId(), survivor.replica().term(), survivor.recoveredId()));
      return;
    }
    // An opponent could win an election of the old configuration, in which halted replicas vote.
    List<Survivor> opponents =
        survivor.listOpponents(findSurvivingReplicas(status, survivor.getGroupId(), isLost));
    opponents.forEach(opponent -> requestDiscard(opponent, survivor.getLastKeptEntry()));
    if (!opponents.isEmpty()) {
      return;
    }
    List<Integer> lostMemberIds =
        survivor.replica().configuration().getMembers().stream().filter(isLost::test).toList();
    // The epoch is also the commit protocol's recovery number, which all partitions share.
    int minEpoch = Math.max(reportedEpoch, routes.getHighestEpoch()) + 1;
    context.sendMessage(
        survivor.nodeId(),
        RestartGroup.TYPE,
        new RestartGroup(
            survivor.getGroupId(), lostMemberIds, survivor.replica().term(), minEpoch));
  }

  private void requestDiscard(Survivor discarded, EntryId lastKeptEntry) {
    context.sendMessage(
        discarded.nodeId(),
        DiscardReplica.TYPE,
        new DiscardReplica(discarded.getGroupId(), discarded.replica().term(), lastKeptEntry));
  }

  /** A member's replica that is not open is missing from its node's report. */
  private static boolean isOpeningReplica(
      ClusterStatus status, Placement placement, Configuration configuration, IntPredicate isLost) {
    return placement
        .target()
        .intStream()
        .filter(isLost.negate().and(configuration::isMember))
        .anyMatch(nodeId -> status.getReplica(placement.groupId(), nodeId) == null);
  }

  private static Map<Integer, ReplicaReport> findSurvivingReplicas(
      ClusterStatus status, int groupId, IntPredicate isLost) {
    Map<Integer, ReplicaReport> replicas = new TreeMap<>(status.getReplicas(groupId));
    replicas.keySet().removeIf(isLost::test);
    return replicas;
  }

  private static IntStream streamStartedNodes(ClusterMetadata metadata) {
    return metadata.nodes().values().stream()
        .filter(node -> node.state().isExpectedUp())
        .mapToInt(NodeRecord::id);
  }

  /** A node that is still opening its replicas answers with a report that lacks them. */
  private static void checkNodesAnswer(
      ClusterStatus status, IntStream nodeIds, IntPredicate isLost) {
    List<Integer> silentIds =
        nodeIds
            .filter(isLost.negate())
            .filter(
                id -> {
                  NodeReport report = status.getReport(id);
                  return report == null || !report.isServing();
                })
            .boxed()
            .toList();
    if (!silentIds.isEmpty()) {
      boolean areAllStarting = silentIds.stream().allMatch(id -> status.getReport(id) != null);
      throw new CommandException(
          areAllStarting ? ErrorCode.UNAVAILABLE : ErrorCode.INVALID_REQUEST,
          "nodes " + silentIds + " are down or starting; start them, or name them as lost");
    }
  }

  private static JsonObject describeGroup(Survivor survivor) {
    JsonObject description =
        new JsonObject()
            .put("survivor", survivor.nodeId())
            .put("halted", survivor.replica().isHalted());
    return survivor.getGroupId() == MessageTargets.CONTROLLER_GROUP
        ? description.put("controller", true)
        : description
            .put("partition", survivor.recoveredId())
            .put("ancestor", survivor.isAncestor() ? survivor.getGroupId() : null)
            .put("applied_timestamp", survivor.replica().clockMicros())
            .put("in_doubt", survivor.replica().inDoubtCount());
  }
}
