package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.placement.NodeHealth;
import io.tandemlog.server.control.placement.Rebalancer;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.security.TokenRecord;
import io.tandemlog.server.replication.Replica;
import io.tandemlog.server.replication.StateMachine;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The state machine of the controller's Raft group. Runs on loop 0.
 *
 * <p>The leader collects requests, applies them to a copy of the metadata together with the next
 * planned moves, and logs the delta. One delta is outstanding at a time. Requests are idempotent
 * and unanswered: a requester repeats its own until the metadata shows the effect.
 */
public final class Controller implements StateMachine {
  private static final int MAX_PENDING_EDITS = 4096;

  private final Replica replica;
  private final Environment environment;
  private final Map<String, Consumer<MetadataEditor>> pendingEdits = new LinkedHashMap<>();
  private ClusterMetadata metadata;
  private boolean isLeader;
  private boolean isLogUnchecked;
  private boolean isProposalOutstanding;
  private long plannedVersion;
  private BitSet plannedHealth = new BitSet();

  /** What the controller needs from the node that it runs on. */
  public interface Environment extends NodeHealth {
    /** Returns this node's copy of the metadata. */
    ClusterMetadata getKnownMetadata();

    void onOpened(Controller controller);

    void onCommitted(ClusterMetadata metadata, boolean isLeader);
  }

  Controller(Replica replica, Environment environment, ClusterMetadata metadata) {
    this.replica = replica;
    this.environment = environment;
    this.metadata = metadata;
  }

  /** Returns whether this is the active leader and {@link #getMetadata} is current. */
  public boolean isActive() {
    return isLeader && metadata.version() > 0;
  }

  public ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Passes metadata that includes every change committed before this call to {@code consumer},
   * unless this leadership ends first. Requires {@link #isActive}.
   */
  public void readMetadata(Consumer<ClusterMetadata> consumer) {
    replica.confirmLeadership(() -> consumer.accept(metadata));
  }

  /** Admits a disk that was just seen to answer at its address. */
  public void addNode(NodeDescription description) {
    addEdit("add " + description.address(), editor -> editor.addNode(description));
  }

  /** Records that the node runs. A displaced disk must just have answered at its address. */
  public void confirmNode(int nodeId, NodeDescription description) {
    addEdit("confirm " + nodeId, editor -> editor.confirmNode(nodeId, description));
  }

  /**
   * Sets the state if the node's record still has {@code recordVersion}, so that a delayed or
   * repeated request cannot undo a later one.
   */
  public void setNodeState(int nodeId, long recordVersion, NodeState state) {
    addEdit(
        "state " + nodeId + " " + recordVersion,
        editor -> {
          NodeRecord current = editor.getResult().getNode(nodeId);
          if (current != null && current.version() == recordVersion) {
            editor.setNodeState(nodeId, state);
          }
        });
  }

  /** Creates or revokes a token, unless the change conflicts with the table. */
  public void changeToken(TokenRecord change) {
    addEdit("token " + change.hash(), editor -> editor.changeToken(change));
  }

  /** Replaces the retention policy if it still equals {@code expected}. */
  public void replaceRetention(RetentionPolicy expected, RetentionPolicy replacement) {
    addEdit(
        "retention " + replacement.version(),
        editor -> editor.replaceRetention(expected, replacement));
  }

  /** Retires nodes whose data is gone for good. */
  public void declareLost(List<Integer> nodeIds) {
    addEdit("lost " + nodeIds, editor -> editor.retireNodes(nodeIds));
  }

  /** Raises the level, unless a node has joined since the requester checked the members. */
  public void raiseFormatLevel(int formatLevel, int nextNodeId) {
    addEdit(
        "format",
        editor -> {
          if (editor.getResult().nextNodeId() == nextNodeId) {
            editor.raiseFormatLevel(formatLevel);
          }
        });
  }

  public void finishMove(int groupId, long placementVersion) {
    addEdit("finish " + groupId, editor -> editor.finishMove(groupId, placementVersion));
  }

  /** Proposes the pending requests and the next moves, if there are any. */
  public void proposeChanges() {
    if (!isLeader || isProposalOutstanding) {
      return;
    }
    if (metadata.version() == 0) {
      // Every later version comes from this log, so each node still knows only version 1.
      propose(environment.getKnownMetadata());
      return;
    }
    if ((isLogUnchecked || environment.getKnownMetadata().version() > metadata.version())
        && proposeLostChanges()) {
      return;
    }
    isLogUnchecked = false;
    BitSet health = sampleHealth();
    if (pendingEdits.isEmpty()
        && plannedVersion == metadata.version()
        && health.equals(plannedHealth)) {
      return;
    }
    MetadataEditor editor = new MetadataEditor(metadata);
    pendingEdits.values().forEach(edit -> edit.accept(editor));
    pendingEdits.clear();
    Rebalancer.planMoves(editor, environment);
    editor.deleteDrainedNodes();
    if (editor.getResult().version() == metadata.version()) {
      plannedVersion = metadata.version();
      plannedHealth = health;
    } else {
      propose(editor.getResult());
    }
  }

  @Override
  public boolean apply(long index, byte[] operations, long payloadPosition) {
    ClusterMetadata next = metadata.applyDelta(operations);
    if (next == null) {
      throw new IllegalStateException(
          "controller entry " + index + " does not follow metadata version " + metadata.version());
    }
    metadata = next;
    isProposalOutstanding = false;
    environment.onCommitted(metadata, isLeader);
    return true;
  }

  @Override
  public void onLeaderStart() {
    isLeader = true;
    isLogUnchecked = true;
    isProposalOutstanding = false;
  }

  @Override
  public void onLeaderStop() {
    isLeader = false;
    pendingEdits.clear();
  }

  @Override
  public void onProposeReady() {
    // The next periodic call of proposeChanges retries.
  }

  @Override
  public Checkpoint startCheckpoint() {
    return ControllerStorage.createCheckpoint(metadata);
  }

  @Override
  public void close() {
    onLeaderStop();
  }

  private void addEdit(String key, Consumer<MetadataEditor> edit) {
    if (isActive() && pendingEdits.size() < MAX_PENDING_EDITS) {
      pendingEdits.put(key, edit);
    }
  }

  /**
   * A controller that restarted without a majority can lack committed versions that nodes have
   * stored. It then logs this node's whole copy, as a new version. Returns whether that is needed.
   */
  private boolean proposeLostChanges() {
    ClusterMetadata known = environment.getKnownMetadata();
    if (known.version() < metadata.version()
        || Arrays.equals(known.encodeDelta(0), metadata.encodeDelta(0))) {
      return false;
    }
    MetadataEditor editor = new MetadataEditor(known);
    editor.markChanged();
    proposeDelta(editor.getResult(), 0);
    return true;
  }

  private void propose(ClusterMetadata next) {
    proposeDelta(next, metadata.version());
  }

  private void proposeDelta(ClusterMetadata next, long baseVersion) {
    ByteBuf delta = Unpooled.wrappedBuffer(next.encodeDelta(baseVersion));
    isProposalOutstanding = replica.propose(delta, Unpooled.EMPTY_BUFFER);
  }

  private BitSet sampleHealth() {
    BitSet health = new BitSet();
    for (int nodeId : metadata.nodes().keySet()) {
      health.set(2 * nodeId, environment.isUp(nodeId));
      health.set(2 * nodeId + 1, environment.isLost(nodeId));
    }
    int bitIndex = 2 * metadata.nextNodeId();
    for (Placement placement : metadata.placements()) {
      health.set(bitIndex++, environment.hasLeader(placement.groupId()));
    }
    return health;
  }
}
