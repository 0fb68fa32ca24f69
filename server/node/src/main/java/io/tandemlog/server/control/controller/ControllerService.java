package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.bootstrap.AdminCall;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.controller.ControllerRequests.ConfirmTokens;
import io.tandemlog.server.control.controller.ControllerRequests.MoveProgress;
import io.tandemlog.server.control.controller.ControllerRequests.RaiseFormatLevel;
import io.tandemlog.server.control.controller.ControllerRequests.SetNodeState;
import io.tandemlog.server.control.liveness.PeerMonitor;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.liveness.ProbeState;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.ReplicaSizes;
import io.tandemlog.server.kernel.security.TokenRecord;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Connects this node to the controller: as a requester, and as its leader when it is one. */
public final class ControllerService implements Controller.Environment {
  private static final int MAX_OUTSTANDING_CALLS = 64;

  private final ControlContext context;
  private final NodeServices services;
  private final MetadataService metadata;
  private final RouteTable routes;
  private final ProbeService probes;
  private final long rebuildDelayNanos;
  private final Set<String> calledAddresses = new HashSet<>();

  /** Nodes that have never started are not probed, but can be lost too. */
  private final Map<Integer, Long> joiningSinceNanos = new TreeMap<>();

  /** The last report of each node that has had a nearly full disk. */
  private final Map<Integer, ReplicaSizes> replicaSizesByNodeId = new TreeMap<>();

  private @Nullable Controller controller;
  private long nextChangeNanos;
  private long nextConfirmNanos;

  public ControllerService(
      ControlContext context,
      NodeServices services,
      ControlSettings settings,
      MetadataService metadata,
      RouteTable routes,
      ProbeService probes) {
    this.context = context;
    this.services = services;
    this.metadata = metadata;
    this.routes = routes;
    this.probes = probes;
    rebuildDelayNanos = settings.rebuildDelay().toNanos();
    nextChangeNanos = context.getNanos();
    nextConfirmNanos = context.getNanos();
    registerRequest(
        ControllerRequests.ADD_NODE, (leader, _, node) -> verifyNode(node, false, leader::addNode));
    registerRequest(ControllerRequests.CONFIRM_NODE, this::confirmNode);
    registerRequest(
        SetNodeState.TYPE,
        (leader, _, change) ->
            leader.setNodeState(change.nodeId(), change.nodeVersion(), change.state()));
    registerRequest(MoveProgress.TYPE, this::onMoveProgress);
    registerRequest(ControllerRequests.START_SPLIT, (leader, _, id) -> leader.startSplit(id));
    registerRequest(
        ReplicaSizes.TYPE, (_, nodeId, sizes) -> replicaSizesByNodeId.put(nodeId, sizes));
    registerRequest(SplitReport.TYPE, Controller::onSplitReport);
    registerRequest(
        ControllerRequests.DECLARE_LOST, (leader, _, nodeIds) -> leader.declareLost(nodeIds));
    registerRequest(
        RaiseFormatLevel.TYPE,
        (leader, _, change) -> leader.raiseFormatLevel(change.formatLevel(), change.nextNodeId()));
    registerRequest(
        ControllerRequests.CHANGE_TOKEN, (leader, _, token) -> leader.changeToken(token));
    registerRequest(
        ControllerRequests.SUSPEND_TOKENS, (leader, _, version) -> leader.suspendTokens(version));
    registerRequest(
        ConfirmTokens.TYPE,
        (leader, _, request) -> leader.confirmTokens(request.names(), request.plannedVersion()));
    metadata.addListener(this::trackJoiningNodes);
  }

  /** Returns the controller if this node is its active leader. */
  @Nullable Controller findActiveController() {
    return controller != null && controller.isActive() ? controller : null;
  }

  public void requestAdmission(NodeDescription node) {
    sendRequest(ControllerRequests.ADD_NODE, node);
  }

  public void requestNodeState(NodeRecord node, NodeState state) {
    sendRequest(SetNodeState.TYPE, new SetNodeState(node.id(), node.version(), state));
  }

  /** Ends the calls to a lost node. No record has version 0, so the request changes no member. */
  public void requestLostNodeRemoval(int nodeId) {
    sendRequest(SetNodeState.TYPE, new SetNodeState(nodeId, 0, NodeState.REMOVING));
  }

  public void requestDeclareLost(List<Integer> nodeIds) {
    sendRequest(ControllerRequests.DECLARE_LOST, nodeIds);
  }

  /** Spreads a version that no controller has committed. The next one continues from it. */
  public void publishRecovery(ClusterMetadata recovered) {
    metadata.offerMetadata(recovered);
    metadata.pushDelta(recovered, probes::isUp);
  }

  /**
   * Called when an operator selects this node's side of a fork of the controller's log. Both sides
   * have used the same version numbers, so no delta would make their copies equal.
   */
  public void publishSelectedBranch() {
    ClusterMetadata known = getKnownMetadata();
    MetadataEditor editor = known.editNextEpoch();
    ClusterMetadata selected = controller == null ? known : controller.getMetadata();
    editor.resolveRetentionFork(selected.retention());
    editor.resolveTokenFork(selected.tokens());
    // This node may never have received the other side's revocations.
    editor.suspendTokens();
    publishRecovery(editor.getResult());
  }

  public void requestFormatLevel(int formatLevel, int nextNodeId) {
    sendRequest(RaiseFormatLevel.TYPE, new RaiseFormatLevel(formatLevel, nextNodeId));
  }

  public void requestTokenChange(TokenRecord change) {
    sendRequest(ControllerRequests.CHANGE_TOKEN, change);
  }

  /** An empty {@code names} stands for all suspended tokens. */
  public void requestTokenConfirmation(Set<String> names, long plannedVersion) {
    sendRequest(ConfirmTokens.TYPE, new ConfirmTokens(names, plannedVersion));
  }

  public void reportMove(MovePermit permit, boolean isFinished) {
    sendRequest(MoveProgress.TYPE, new MoveProgress(isFinished, permit));
  }

  public void requestSplit(int partitionId) {
    sendRequest(ControllerRequests.START_SPLIT, partitionId);
  }

  public void reportSplit(SplitReport report) {
    sendRequest(SplitReport.TYPE, report);
  }

  /** Called periodically while this node serves. */
  public void onTick() {
    long nowNanos = context.getNanos();
    NodeRecord record = metadata.getMetadata().getNode(context.nodeId());
    if (record != null
        && (record.state() == NodeState.JOINING
            || record.state() == NodeState.DISPLACED
            || !record.description().equals(services.self()))
        && nowNanos - nextConfirmNanos >= 0) {
      nextConfirmNanos = nowNanos + 2 * PeerMonitor.INTERVAL_NANOS;
      sendRequest(ControllerRequests.CONFIRM_NODE, services.self());
    }
    if (controller != null && nowNanos - nextChangeNanos >= 0) {
      controller.proposeChanges();
    }
  }

  @Override
  public ClusterMetadata getKnownMetadata() {
    return metadata.getLatestMetadata();
  }

  @Override
  public NodeLoop getLoop() {
    return context.loop();
  }

  @Override
  public void onOpened(Controller opened) {
    controller = opened;
    metadata.offerMetadata(opened.getMetadata());
  }

  @Override
  public void onCommitted(ClusterMetadata committed, boolean isLeader) {
    if (isLeader && committed.version() > 1) {
      context.counters().increment("controller.metadata_changed");
      metadata.pushDelta(committed, probes::isUp);
      // A change costs a message to each node, so this limits them to 1,000 a second.
      nextChangeNanos =
          context.getNanos() + TimeUnit.MILLISECONDS.toNanos(committed.nodes().size());
    }
    metadata.offerMetadata(committed);
  }

  @Override
  public boolean isUp(int nodeId) {
    return probes.isHealthy(nodeId);
  }

  @Override
  public boolean isDiskNearlyFull(int nodeId) {
    return probes.isDiskNearlyFull(nodeId);
  }

  @Override
  public Map<Integer, Long> getReplicaSizes(int nodeId) {
    ReplicaSizes sizes = replicaSizesByNodeId.get(nodeId);
    return sizes == null ? Map.of() : sizes.bytesByPartitionId();
  }

  @Override
  public boolean isLost(int nodeId) {
    ProbeState probeState = probes.getProbeState(nodeId);
    Long downSinceNanos = joiningSinceNanos.get(nodeId);
    if (probeState != null) {
      downSinceNanos = probeState.getFaultySinceNanos();
    }
    return downSinceNanos != null && context.getNanos() - downSinceNanos > rebuildDelayNanos;
  }

  @Override
  public boolean hasLeader(int groupId) {
    return routes.getLeader(groupId) != ClusterView.NO_NODE;
  }

  private void trackJoiningNodes(ClusterMetadata current) {
    replicaSizesByNodeId.keySet().removeIf(current::isRetired);
    joiningSinceNanos.keySet().removeIf(nodeId -> !current.hasState(nodeId, NodeState.JOINING));
    for (NodeRecord node : current.nodes().values()) {
      if (node.state() == NodeState.JOINING) {
        joiningSinceNanos.putIfAbsent(node.id(), context.getNanos());
      }
    }
  }

  <M> void sendRequest(MessageType<M> type, M request) {
    context.sendMessage(routes.getLeader(MessageTargets.CONTROLLER_GROUP), type, request);
  }

  <M> void registerRequest(MessageType<M> type, RequestHandler<M> handler) {
    context
        .messenger()
        .register(
            type,
            (sourceId, _, request) -> {
              if (controller != null && controller.isActive()) {
                handler.handleRequest(controller, sourceId, request);
              } else {
                probes.sendClaims(sourceId);
              }
            });
  }

  private void confirmNode(Controller leader, int nodeId, NodeDescription node) {
    if (leader.getMetadata().hasState(nodeId, NodeState.DISPLACED)) {
      verifyNode(node, true, verified -> leader.confirmNode(nodeId, verified));
    } else {
      leader.confirmNode(nodeId, node);
    }
  }

  /**
   * Calls {@code onVerified} if the node's disk answers at its address. Otherwise a delayed
   * request, or a second process with the same advertised address, would displace a working member.
   */
  private void verifyNode(
      NodeDescription node, boolean isMember, Consumer<NodeDescription> onVerified) {
    callOnce(
        node.address(),
        JoinProtocol.IDENTIFY,
        answer -> {
          if (answer.getBoolean(JoinProtocol.IS_MEMBER) == isMember
              && JoinProtocol.decodeNode(answer).equals(node)) {
            onVerified.accept(node);
          } else {
            context.counters().increment("controller.admission_refused");
          }
        });
  }

  private void callOnce(String address, String command, Consumer<JsonObject> onResult) {
    String key = command + " " + address;
    if (calledAddresses.size() < MAX_OUTSTANDING_CALLS && calledAddresses.add(key)) {
      AdminCall.startCall(
          services,
          address,
          command,
          JoinProtocol.encodeNode(services.self()),
          answer -> {
            calledAddresses.remove(key);
            onResult.accept(answer);
          },
          _ -> calledAddresses.remove(key));
    }
  }

  /** A leader changes its group only with a permit, so stale metadata cannot undo a later move. */
  private void onMoveProgress(Controller leader, int sourceId, MoveProgress progress) {
    MovePermit permit = progress.permit();
    leader.readMetadata(
        current -> {
          if (!current.containsGroup(permit.groupId())
              || current.getPlacement(permit.groupId()).version() != permit.placementVersion()) {
            probes.sendClaims(sourceId);
          } else if (progress.isFinished()) {
            leader.finishMove(permit.groupId(), permit.placementVersion());
          } else {
            context.sendMessage(sourceId, MovePermit.TYPE, permit);
          }
        });
  }

  interface RequestHandler<M> {
    void handleRequest(Controller leader, int sourceId, M request);
  }
}
