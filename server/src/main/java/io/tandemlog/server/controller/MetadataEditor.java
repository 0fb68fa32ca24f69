package io.tandemlog.server.controller;

import io.tandemlog.server.retention.RetentionPolicy;
import io.tandemlog.server.security.TokenRecord;
import io.tandemlog.server.security.TokenTable;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.TreeMap;

/** Builds the next version of the metadata. */
final class MetadataEditor {
  private final ClusterMetadata base;
  private final long version;
  private final TreeMap<Integer, NodeRecord> nodes;
  private final List<Placement> placements;
  private TokenTable tokens;
  private RetentionPolicy retention;
  private int nextNodeId;
  private int formatLevel;
  private boolean isChanged;

  MetadataEditor(ClusterMetadata base) {
    this.base = base;
    version = base.version() + 1;
    nodes = new TreeMap<>(base.nodes());
    placements = new ArrayList<>(base.placements());
    nextNodeId = base.nextNodeId();
    tokens = base.tokens();
    retention = base.retention();
    formatLevel = base.formatLevel();
  }

  /** Returns the edited metadata, which is valid until the next edit, or the unchanged base. */
  ClusterMetadata getResult() {
    return isChanged
        ? new ClusterMetadata(
            base.clusterId(),
            version,
            base.replicationFactor(),
            nextNodeId,
            nodes,
            placements,
            tokens,
            formatLevel,
            retention)
        : base;
  }

  /** Assigns an id to a disk. A member at the same address is replaced. */
  void addNode(NodeDescription description) {
    if (getResult().findNode(other -> other.diskId() == description.diskId()) != null) {
      return;
    }
    NodeRecord predecessor = getResult().findNodeAt(description.address());
    if (predecessor != null) {
      putNode(predecessor.id(), NodeState.REPLACED, predecessor.description());
    }
    putNode(nextNodeId++, NodeState.JOINING, description);
  }

  /** Records that the node runs, with this address and zone. */
  void confirmNode(int nodeId, NodeDescription description) {
    NodeRecord node = nodes.get(nodeId);
    if (node != null && node.state() != NodeState.REPLACED) {
      NodeState state = node.state() == NodeState.JOINING ? NodeState.ACTIVE : node.state();
      putNode(nodeId, state, description);
    }
  }

  /**
   * Gives the record a new version even if it has the state; see {@link Controller#setNodeState}.
   */
  void setNodeState(int nodeId, NodeState state) {
    NodeRecord node = nodes.get(nodeId);
    if (node != null && node.state() != NodeState.REPLACED) {
      nodes.put(nodeId, new NodeRecord(nodeId, version, state, node.description()));
      isChanged = true;
    }
  }

  void raiseFormatLevel(int newLevel) {
    isChanged |= newLevel > formatLevel;
    formatLevel = Math.max(formatLevel, newLevel);
  }

  /** Makes the result a new version, even if it has no edit. */
  void markChanged() {
    isChanged = true;
  }

  void changeToken(TokenRecord change) {
    TokenTable changed = tokens.applyChange(change, version);
    isChanged |= !changed.equals(tokens);
    tokens = changed;
  }

  /** Replaces the retention policy, unless it differs from {@code expected}. */
  void replaceRetention(RetentionPolicy expected, RetentionPolicy replacement) {
    if (retention.equals(expected)) {
      retention = replacement;
      isChanged = true;
    }
  }

  void setTarget(int groupId, IntList target) {
    putPlacement(getResult().getPlacement(groupId).withTarget(version, target));
  }

  /** Ends the move, unless the placement has changed since {@code placementVersion}. */
  void finishMove(int groupId, long placementVersion) {
    Placement placement = getResult().getPlacement(groupId);
    if (placement.version() == placementVersion && placement.isMoving()) {
      putPlacement(placement.withMoveFinished(version));
    }
  }

  /** Deletes the records of removed and replaced nodes that no placement names. */
  void deleteVacatedNodes() {
    BitSet hostIds = new BitSet();
    placements.forEach(placement -> placement.streamHosts().forEach(hostIds::set));
    isChanged |=
        nodes
            .values()
            .removeIf(
                node ->
                    (node.state() == NodeState.REMOVING || node.state() == NodeState.REPLACED)
                        && !hostIds.get(node.id()));
  }

  private void putNode(int nodeId, NodeState state, NodeDescription description) {
    NodeRecord old = nodes.get(nodeId);
    if (old == null || old.state() != state || !old.description().equals(description)) {
      nodes.put(nodeId, new NodeRecord(nodeId, version, state, description));
      isChanged = true;
    }
  }

  private void putPlacement(Placement placement) {
    int index = ClusterMetadata.getGroupIndex(placement.groupId(), base.getPartitionCount());
    placements.set(index, placement);
    isChanged = true;
  }
}
