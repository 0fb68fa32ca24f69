package io.tandemlog.server.control.metadata;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.security.TokenRecord;
import io.tandemlog.server.kernel.security.TokenTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Builds the next version of the metadata. */
public final class MetadataEditor {
  private final ClusterMetadata base;

  private final TreeMap<Integer, NodeRecord> nodes;
  private final TreeMap<Integer, String> lostAddresses;
  private final List<Placement> placements;
  private PartitionMap partitions;
  private GrowthState growth;
  private TokenTable tokens;
  private RetentionPolicy retention;
  private WindowPolicy windows;
  private ArchiveId archiveId;
  private long version;
  private int nextNodeId;
  private int formatLevel;
  private boolean isChanged;

  public MetadataEditor(ClusterMetadata base) {
    this(base, base.version() + 1);
  }

  MetadataEditor(ClusterMetadata base, long version) {
    this.base = base;
    this.version = version;
    nodes = new TreeMap<>(base.nodes());
    lostAddresses = new TreeMap<>(base.lostAddresses());
    placements = new ArrayList<>(base.placements());
    nextNodeId = base.nextNodeId();
    partitions = base.partitions();
    growth = base.growth();
    tokens = base.tokens();
    retention = base.retention();
    windows = base.windows();
    archiveId = base.archiveId();
    formatLevel = base.formatLevel();
  }

  /** Returns the edited metadata, which is valid until the next edit, or the unchanged base. */
  public ClusterMetadata getResult() {
    return isChanged
        ? new ClusterMetadata(
            base.clusterId(),
            version,
            base.replicationFactor(),
            nextNodeId,
            growth,
            nodes,
            lostAddresses,
            partitions,
            placements,
            tokens,
            formatLevel,
            retention,
            windows,
            archiveId)
        : base;
  }

  /** Assigns an id to a disk. A member at the same address is displaced. */
  public void addNode(NodeDescription description) {
    if (getResult().findNode(other -> other.diskId() == description.diskId()) == null) {
      displaceNodeAt(description.address());
      putNode(nextNodeId++, NodeState.JOINING, Presence.PRESENT, description);
    }
  }

  /** Records that the node runs, with this address and zone. A displaced node takes it back. */
  public void confirmNode(int nodeId, NodeDescription description) {
    NodeRecord node = nodes.get(nodeId);
    if (node == null || node.state() == NodeState.RETIRED) {
      return;
    }
    if (node.presence() == Presence.DISPLACED) {
      displaceNodeAt(description.address());
    }
    NodeState state =
        node.assignedState() == NodeState.JOINING ? NodeState.ACTIVE : node.assignedState();
    boolean hasReturned = node.presence() != Presence.PRESENT;
    if (hasReturned || state != node.assignedState() || !description.equals(node.description())) {
      putNode(nodeId, state, Presence.PRESENT, description);
    }
    if (hasReturned && state.acceptsReplicas()) {
      cancelMovesFrom(nodeId);
    }
  }

  /** Records that the node has been down for the rebuild delay. */
  public void markLongDown(NodeRecord node) {
    putNode(node.id(), node.assignedState(), Presence.LONG_DOWN, node.description());
  }

  /**
   * Gives the record a new version even if it has the state; see {@code Controller.setNodeState}.
   */
  public void setNodeState(int nodeId, NodeState state) {
    NodeRecord node = nodes.get(nodeId);
    if (node != null && node.state() != NodeState.RETIRED) {
      putNode(nodeId, state, node.presence(), node.description());
    }
  }

  public void retireNodes(List<Integer> nodeIds) {
    for (int nodeId : nodeIds) {
      NodeRecord node = nodes.get(nodeId);
      if (node != null && node.state() != NodeState.RETIRED) {
        setNodeState(nodeId, NodeState.RETIRED);
        if (getResult().findNodeAt(node.getAddress()) == null) {
          lostAddresses.put(nodeId, node.getAddress());
        }
      }
    }
  }

  public void forgetLostAddress(int nodeId) {
    isChanged |= lostAddresses.remove(nodeId) != null;
  }

  public void raiseFormatLevel(int newLevel) {
    isChanged |= newLevel > formatLevel;
    formatLevel = Math.max(formatLevel, newLevel);
  }

  /** Ignores a change that predates a revocation, which it might undo or have lost its right by. */
  public void changeToken(TokenRecord change) {
    if (change.version() < base.tokens().findRevocationVersion()) {
      return;
    }
    TokenTable changed = tokens.applyChange(change, version);
    isChanged |= !changed.equals(tokens);
    tokens = changed;
  }

  /**
   * Suspends all tokens in a new epoch, so that no copy of the metadata with a higher version of
   * this epoch can undo that.
   */
  public void suspendTokens() {
    version = base.getNextEpochVersion();
    tokens = tokens.suspendAll(version);
    isChanged = true;
  }

  /**
   * Suspends all tokens if the base has {@code baseVersion}, so a repeated request has no effect.
   */
  public void suspendTokensOf(long baseVersion) {
    if (base.version() == baseVersion) {
      suspendTokens();
    }
  }

  /** Ignores a confirmation whose {@code plannedVersion} predates a suspension or a revocation. */
  public void confirmTokens(Set<String> names, long plannedVersion) {
    if (plannedVersion >= tokens.findRevocationVersion()) {
      TokenTable confirmed = tokens.confirmTokens(names, version);
      isChanged |= !confirmed.equals(tokens);
      tokens = confirmed;
    }
  }

  /** Replaces the retention policy, unless it differs from {@code expected}. */
  public void replaceRetention(RetentionPolicy expected, RetentionPolicy replacement) {
    if (retention.equals(expected)) {
      retention = replacement;
      isChanged = true;
    }
  }

  /** Replaces the window policy, unless it differs from {@code expected}. */
  public void replaceWindows(WindowPolicy expected, WindowPolicy replacement) {
    if (windows.equals(expected)) {
      windows = replacement;
      isChanged = true;
    }
  }

  /** Changes nothing if the cluster of {@code id} has an archive already. */
  public void setArchiveId(ArchiveId id) {
    if (!archiveId.isCommittedBy(id.incarnationId())) {
      archiveId = id;
      isChanged = true;
    }
  }

  /** Replaces the hash rule, unless it differs from {@code expected}. */
  public void replaceHashRule(HashRule expected, HashRule replacement) {
    if (partitions.getHashRule() == expected) {
      partitions = partitions.withHashRule(replacement);
      isChanged = true;
    }
  }

  /** See {@link RetentionPolicy#resolveFork}. The result is a new version in any case. */
  public void resolveRetentionFork(RetentionPolicy selected) {
    retention = retention.resolveFork(selected);
    isChanged = true;
  }

  /** See {@link TokenTable#resolveFork}. */
  public void resolveTokenFork(TokenTable selected) {
    tokens = tokens.resolveFork(selected, version);
    isChanged = true;
  }

  public void setTarget(int groupId, IntList target) {
    putPlacement(getResult().getPlacement(groupId).withTarget(version, target));
  }

  /** Ends the move, unless the placement has changed since {@code placementVersion}. */
  public void finishMove(int groupId, long placementVersion) {
    if (!getResult().containsGroup(groupId)) {
      return;
    }
    Placement placement = getResult().getPlacement(groupId);
    if (placement.version() == placementVersion && placement.isMoving()) {
      putPlacement(placement.withMoveFinished(version));
    }
  }

  public void setGrowth(GrowthState newGrowth) {
    isChanged |= !newGrowth.equals(growth);
    growth = newGrowth;
  }

  /** Reserves two ids for the halves of a partition, unless it has them or cannot split. */
  public void startSplit(int parentId) {
    if (isUnsplit(parentId) && getResult().findSplitError(parentId) == null) {
      putSplit(parentId);
    }
  }

  /** Starts and finishes the splits of {@code history} that this metadata lacks. */
  public void addSplits(SplitHistory history) {
    // A parent's id is below those of its children.
    for (int parentId : history.startedIds().stream().toArray()) {
      if (isUnsplit(parentId)) {
        putSplit(parentId);
      }
      if (history.finishedIds().get(parentId)) {
        finishSplit(parentId);
      }
    }
  }

  /** Gives this version to all splits and their children, so that the next delta has them. */
  public void renewSplits() {
    SplitTable splits = partitions.getSplits();
    partitions =
        partitions.withSplits(
            splits.listSplits().stream().map(split -> split.withVersion(version)).toList());
    placements.replaceAll(
        placement ->
            splits.findOrigin(placement.groupId()) == null
                ? placement
                : placement.withTarget(version, placement.target()));
    isChanged = true;
  }

  /** Gives both children of a pending split the placement of their parent, which is retired. */
  public void finishSplit(int parentId) {
    PartitionSplit split = partitions.getSplits().findSplit(parentId);
    if (split == null || !partitions.containsId(parentId)) {
      return;
    }
    Placement parent = placements.remove(partitions.getIndex(parentId));
    partitions = partitions.withFinishedSplits(List.of(split));
    // A recovery can publish an anticipated split, whose placements must then be new to every node.
    long placementVersion = Math.max(version, base.version() + 1);
    for (int childId : split.listChildIds()) {
      placements.add(partitions.getIndex(childId), parent.createChild(childId, placementVersion));
    }
    isChanged = true;
  }

  /**
   * Deletes the records of removed nodes and lost disks that no placement names, which retires
   * them. All their groups have then committed their removal.
   */
  public void deleteDrainedNodes() {
    BitSet hostIds = getResult().findHostIds();
    isChanged |=
        nodes
            .values()
            .removeIf(
                node ->
                    (node.state() == NodeState.REMOVING || node.state().isDiskLost())
                        && !hostIds.get(node.id()));
  }

  /**
   * Takes drained and long-down nodes without a placement out of the {@link MemberCount}, and puts
   * the others back once they are up. A controller on a minority side takes none out, because that
   * side would make itself the majority. Nodes of release 0.3.0 count every member.
   */
  public void updateCountedNodes(IntPredicate isUp) {
    boolean mayShrink =
        formatLevel >= FormatLevel.RELEASE_0_3_1
            && !MemberCount.countMembers(getResult(), isUp).isMinority();
    BitSet hostIds = getResult().findHostIds();
    for (NodeRecord node : List.copyOf(nodes.values())) {
      boolean isDispensable =
          node.state() == NodeState.DRAINING || node.presence() == Presence.LONG_DOWN;
      boolean isUncounted =
          !hostIds.get(node.id())
              && (node.isUncounted()
                  ? isDispensable || !isUp.test(node.id())
                  : isDispensable && mayShrink);
      if (isUncounted != node.isUncounted()) {
        putNode(
            new NodeRecord(
                node.id(),
                version,
                node.assignedState(),
                node.presence(),
                node.description(),
                isUncounted));
      }
    }
  }

  private boolean isUnsplit(int partitionId) {
    return partitions.containsId(partitionId)
        && partitions.getSplits().findSplit(partitionId) == null;
  }

  private void putSplit(int parentId) {
    HashRange range = partitions.getRange(parentId);
    long boundary = (range.start() + range.end()) / 2;
    int lowerId = partitions.computeLowerChildId(parentId);
    partitions =
        partitions.withSplits(
            List.of(new PartitionSplit(parentId, lowerId, range, boundary, version)));
    isChanged = true;
  }

  private void displaceNodeAt(String address) {
    // A member that has moved to this address shares it with one that was there before.
    for (NodeRecord node; (node = getResult().findNodeAt(address)) != null; ) {
      putNode(node.id(), node.assignedState(), Presence.DISPLACED, node.description());
    }
  }

  /** Gives a node that has returned the replicas that it still has, in place of their rebuilds. */
  private void cancelMovesFrom(int nodeId) {
    NodeRecord node = requireNonNull(nodes.get(nodeId));
    Comparator<NodeRecord> similarity =
        Comparator.comparing((NodeRecord other) -> other.getAddress().equals(node.getAddress()))
            .thenComparing(other -> other.getZone().equals(node.getZone()));
    for (Placement placement : List.copyOf(placements)) {
      if (placement.removingReplicas().contains(nodeId) && !placement.addingReplicas().isEmpty()) {
        NodeRecord replacement =
            placement
                .addingReplicas()
                .intStream()
                .mapToObj(id -> requireNonNull(nodes.get(id)))
                .max(similarity)
                .orElseThrow();
        IntList target = new IntArrayList(placement.target());
        target.set(target.indexOf(replacement.id()), nodeId);
        setTarget(placement.groupId(), target);
      }
    }
  }

  private void putNode(
      int nodeId, NodeState state, Presence presence, NodeDescription description) {
    NodeRecord earlier = nodes.get(nodeId);
    putNode(
        new NodeRecord(
            nodeId,
            version,
            state,
            presence,
            description,
            earlier != null && earlier.isUncounted()));
  }

  private void putNode(NodeRecord node) {
    nodes.put(node.id(), node);
    if (!node.state().isDiskLost()) {
      lostAddresses.values().removeIf(node.getAddress()::equals);
    }
    isChanged = true;
  }

  private void putPlacement(Placement placement) {
    placements.set(getResult().getGroupIndex(placement.groupId()), placement);
    isChanged = true;
  }
}
