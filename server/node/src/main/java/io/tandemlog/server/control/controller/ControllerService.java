package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.bootstrap.AdminCall;
import io.tandemlog.server.control.bootstrap.JoinProtocol;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.control.context.MessageTypes;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.context.NodeServices;
import io.tandemlog.server.control.liveness.PeerMonitor;
import io.tandemlog.server.control.liveness.ProbeService;
import io.tandemlog.server.control.liveness.ProbeState;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.NodeIds;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.routing.RouteTable;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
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
        MessageTypes.ADD_NODE,
        (leader, _, body) -> verifyNode(NodeDescription.read(body), false, leader::addNode));
    registerRequest(
        MessageTypes.CONFIRM_NODE,
        (leader, sourceId, body) -> confirmNode(leader, sourceId, NodeDescription.read(body)));
    registerRequest(
        MessageTypes.SET_NODE_STATE,
        (leader, _, body) ->
            leader.setNodeState(
                Wire.readVarintAsInt(body), Wire.readVarint(body), NodeState.read(body)));
    registerRequest(MessageTypes.MOVE_PROGRESS, this::onMoveProgress);
    registerRequest(
        MessageTypes.DECLARE_LOST, (leader, _, body) -> leader.declareLost(NodeIds.read(body)));
    registerRequest(
        MessageTypes.RAISE_FORMAT_LEVEL,
        (leader, _, body) -> leader.raiseFormatLevel(body.readInt(), body.readInt()));
    registerRequest(
        MessageTypes.CHANGE_TOKEN, (leader, _, body) -> leader.changeToken(TokenRecord.read(body)));
    metadata.addListener(this::trackJoiningNodes);
  }

  /** Returns the controller if this node is its active leader. */
  @Nullable Controller findActiveController() {
    return controller != null && controller.isActive() ? controller : null;
  }

  public void requestAdmission(NodeDescription node) {
    sendRequest(MessageTypes.ADD_NODE, node::write);
  }

  public void requestNodeState(NodeRecord node, NodeState state) {
    sendRequest(
        MessageTypes.SET_NODE_STATE,
        body -> {
          Wire.writeVarint(body, node.id());
          Wire.writeVarint(body, node.version());
          state.write(body);
        });
  }

  public void requestDeclareLost(List<Integer> nodeIds) {
    sendRequest(MessageTypes.DECLARE_LOST, body -> NodeIds.write(body, nodeIds));
  }

  /** Spreads a version that no controller has committed. The next one continues from it. */
  public void publishRecovery(ClusterMetadata recovered) {
    metadata.offerMetadata(recovered);
    metadata.pushDelta(recovered, probes::isUp);
  }

  public void requestFormatLevel(int formatLevel, int nextNodeId) {
    sendRequest(
        MessageTypes.RAISE_FORMAT_LEVEL, body -> body.writeInt(formatLevel).writeInt(nextNodeId));
  }

  public void requestTokenChange(TokenRecord change) {
    sendRequest(MessageTypes.CHANGE_TOKEN, change::write);
  }

  public void reportMove(MovePermit permit, boolean isFinished) {
    sendRequest(MessageTypes.MOVE_PROGRESS, body -> permit.write(body.writeBoolean(isFinished)));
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
      sendRequest(MessageTypes.CONFIRM_NODE, services.self()::write);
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
    return probes.isUp(nodeId);
  }

  @Override
  public boolean isLost(int nodeId) {
    ProbeState probeState = probes.getProbeState(nodeId);
    Long downSinceNanos = joiningSinceNanos.get(nodeId);
    if (probeState != null) {
      downSinceNanos = probeState.getDownSinceNanos();
    }
    return downSinceNanos != null && context.getNanos() - downSinceNanos > rebuildDelayNanos;
  }

  @Override
  public boolean hasLeader(int groupId) {
    return routes.getLeader(groupId) != ClusterView.NO_NODE;
  }

  private void trackJoiningNodes(ClusterMetadata current) {
    joiningSinceNanos.keySet().removeIf(nodeId -> !current.hasState(nodeId, NodeState.JOINING));
    for (NodeRecord node : current.nodes().values()) {
      if (node.state() == NodeState.JOINING) {
        joiningSinceNanos.putIfAbsent(node.id(), context.getNanos());
      }
    }
  }

  private void sendRequest(int messageType, Consumer<ByteBuf> writer) {
    context.sendMessage(routes.getLeader(MessageTargets.CONTROLLER_GROUP), messageType, writer);
  }

  private void registerRequest(int messageType, RequestHandler handler) {
    context
        .messenger()
        .register(
            messageType,
            (sourceId, _, body) -> {
              if (controller != null && controller.isActive()) {
                handler.handleRequest(controller, sourceId, body);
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
  private void onMoveProgress(Controller leader, int sourceId, ByteBuf body) {
    boolean isFinished = body.readBoolean();
    MovePermit permit = MovePermit.read(body);
    leader.readMetadata(
        current -> {
          if (current.getPlacement(permit.groupId()).version() != permit.placementVersion()) {
            probes.sendClaims(sourceId);
          } else if (isFinished) {
            leader.finishMove(permit.groupId(), permit.placementVersion());
          } else {
            context.sendMessage(sourceId, MessageTypes.MOVE_PERMIT, permit::write);
          }
        });
  }

  private interface RequestHandler {
    void handleRequest(Controller leader, int sourceId, ByteBuf body);
  }
}
