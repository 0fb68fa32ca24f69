package io.tandemlog.server.control.placement;

import static io.tandemlog.server.kernel.ClusterView.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.GrowthState;
import io.tandemlog.server.control.metadata.MetadataEditor;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.metadata.Presence;
import io.tandemlog.server.kernel.MessageTargets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans the next few moves: first those that restore redundancy, then the splits that a grown
 * cluster needs, and then the moves that restore the ring or even out replica counts. The plan is a
 * function of the metadata and of health, so a new controller leader continues it with no state of
 * its own.
 */
public final class Rebalancer {
  /** The limit on replicas that one node receives at a time. */
  static final int MAX_ARRIVING_PER_NODE = 8;

  /** The limit on moves per plan, which bounds its running time and the size of a delta. */
  private static final int MAX_MOVES_PER_PLAN = 64;

  private final MetadataEditor editor;
  private final NodeHealth health;

  /** The nodes that may receive any replica, now or once they have started. */
  private final int[] candidateIds;

  /** The candidates that are running. */
  private final BitSet readyIds = new BitSet();

  private final int[] replicaCounts;
  private final int[] addingReplicaCounts;
  private final BitSet[] peers;
  private final DiskLoads diskLoads;
  private final int remainingNodeCount;
  private final int replicaCount;
  private final int maxReplicasPerNode;
  private final ZoneRule partitionZoneRule;
  private int moveCount;

  private Rebalancer(MetadataEditor editor, NodeHealth health) {
    this.editor = editor;
    this.health = health;
    ClusterMetadata metadata = editor.getResult();
    Collection<NodeRecord> nodes = metadata.nodes().values();
    // A disk may be only the empty mount point of a displaced one, and vanish when that returns. If
    // it received other replicas too, two such disks could become the majority of a group.
    Set<String> displacedAddresses =
        nodes.stream()
            .filter(node -> node.state() == NodeState.DISPLACED)
            .map(NodeRecord::getAddress)
            .collect(Collectors.toSet());
    candidateIds =
        nodes.stream()
            .filter(node -> !node.state().mustMoveReplicas() && node.presence() == Presence.PRESENT)
            .filter(node -> !displacedAddresses.contains(node.getAddress()))
            .mapToInt(NodeRecord::id)
            .toArray();
    IntStream.of(candidateIds).filter(this::isRunning).forEach(readyIds::set);
    remainingNodeCount =
        (int) nodes.stream().filter(node -> !node.state().mustMoveReplicas()).count();
    replicaCount = Math.min(metadata.replicationFactor(), remainingNodeCount);
    maxReplicasPerNode =
        ZoneRule.getMaxReplicasPerNode(
            metadata.partitions().getCount(), replicaCount, remainingNodeCount);
    partitionZoneRule = new ZoneRule(metadata.nodes(), metadata.replicationFactor());
    replicaCounts = new int[metadata.nextNodeId()];
    addingReplicaCounts = new int[metadata.nextNodeId()];
    peers = new BitSet[metadata.nextNodeId()];
    Arrays.setAll(peers, _ -> new BitSet());
    diskLoads = new DiskLoads(health, metadata.nodes().keySet());
    metadata.placements().forEach(placement -> countPlacement(placement, 1));
  }

  public static void planMoves(MetadataEditor editor, NodeHealth health) {
    updatePresences(editor, health);
    Rebalancer rebalancer = new Rebalancer(editor, health);
    ClusterMetadata metadata = editor.getResult();
    int controllerSize = computeControllerSize(metadata);
    rebalancer.repairGroup(
        MessageTargets.CONTROLLER_GROUP,
        controllerSize,
        new ZoneRule(metadata.nodes(), controllerSize));
    for (int partitionId : metadata.partitions().getIds()) {
      rebalancer.repairGroup(partitionId, rebalancer.replicaCount, rebalancer.partitionZoneRule);
    }
    if (rebalancer.moveCount == 0) {
      if (rebalancer.advanceGrowth()) {
        return;
      }
      rebalancer.balanceReplicas(rebalancer.getMeanReplicaCount());
    }
    if (!rebalancer.hasActiveMove()) {
      // Zones can keep several nodes on one side of the mean.
      rebalancer.balanceReplicas(null);
    }
    if (!rebalancer.hasActiveMove()) {
      rebalancer.reviewRing();
      LeaderBalancer.balanceLeaders(editor);
    }
  }

  /**
   * Starts splits, or moves towards the ring. Returns whether other balancing must wait for those.
   */
  private boolean advanceGrowth() {
    GrowthState growth = editor.getResult().growth();
    List<NodeRecord> ringNodes = listRingNodes();
    if (!growth.isRestoringRing() || ringNodes.isEmpty()) {
      SplitPlanner.startSplits(
          editor,
          readyIds.cardinality(),
          placement -> isSettled(placement) && canSplitSoon(placement));
      ClusterMetadata metadata = editor.getResult();
      List<Placement> parents =
          metadata.partitions().listPendingSplits().stream()
              .map(split -> metadata.getPlacement(split.parentId()))
              .filter(placement -> placement.streamHosts().allMatch(health::isUp))
              .toList();
      if (!parents.isEmpty() && parents.stream().allMatch(this::canSplitSoon)) {
        return true;
      }
    }
    if (ringNodes.isEmpty()
        || (!growth.isRestoringRing() && growth.settledLayoutId() == getLayoutId(ringNodes))) {
      return false;
    }
    RingLayout ring =
        new RingLayout(editor.getResult(), ringNodes, replicaCount, partitionZoneRule);
    if (ring.countMoves() == 0 && !hasActiveMove()) {
      editor.setGrowth(growth.withSettledLayout(getLayoutId(ringNodes)));
      return false;
    } else if (!growth.isRestoringRing() && !ring.isCheap()) {
      return false;
    }
    editor.setGrowth(growth.withRestoringRing());
    ring.getGoals().forEach(this::moveTowards);
    return true;
  }

  /** Otherwise the split may wait for the space that only moves can free. */
  private boolean canSplitSoon(Placement placement) {
    return !health.isSplitSlow(placement.groupId())
        && placement.streamHosts().noneMatch(health::isDiskNearlyFull);
  }

  /** Once the replica counts are even, decides whether the replica sets are too many. */
  private void reviewRing() {
    GrowthState growth = editor.getResult().growth();
    List<NodeRecord> ringNodes = listRingNodes();
    if (!ringNodes.isEmpty() && growth.settledLayoutId() != getLayoutId(ringNodes)) {
      boolean hasExcessPeers =
          new RingLayout(editor.getResult(), ringNodes, replicaCount, partitionZoneRule)
              .hasExcessPeers();
      editor.setGrowth(
          hasExcessPeers
              ? growth.withRestoringRing()
              : growth.withSettledLayout(getLayoutId(ringNodes)));
    }
  }

  /** Returns the nodes that stay, or none while one of them is lost or full, or a repair is due. */
  private List<NodeRecord> listRingNodes() {
    ClusterMetadata metadata = editor.getResult();
    IntSet ids = new IntOpenHashSet(candidateIds);
    boolean isWhole =
        candidateIds.length == remainingNodeCount
            && IntStream.of(candidateIds).noneMatch(health::isDiskNearlyFull)
            && metadata.listPartitionPlacements().stream()
                .allMatch(
                    placement ->
                        placement.target().size() == replicaCount
                            && ids.containsAll(placement.target()));
    return isWhole
        ? metadata.nodes().values().stream().filter(node -> ids.contains(node.id())).toList()
        : List.of();
  }

  private long getLayoutId(List<NodeRecord> ringNodes) {
    return RingLayout.computeId(ringNodes, editor.getResult().partitions().getCount());
  }

  /**
   * Replaces one member by one of {@code goal}. The leader leaves last, so that it changes once.
   */
  private void moveTowards(int partitionId, IntList goal) {
    Placement placement = editor.getResult().getPlacement(partitionId);
    IntList target = placement.target();
    int bestSourceId = NO_NODE;
    int bestDestinationId = NO_NODE;
    long bestRank = Long.MAX_VALUE;
    for (int sourceId : target.toIntArray()) {
      for (int destinationId : goal.toIntArray()) {
        if (goal.contains(sourceId) || target.contains(destinationId)) {
          continue;
        }
        long rank =
            ((long) partitionZoneRule.getCost(target, sourceId, destinationId) << 32)
                + (canReceive(destinationId) ? 0 : 1 << 30)
                + (sourceId == target.getInt(0) ? 1 << 20 : 0)
                + addingReplicaCounts[destinationId];
        if (rank < bestRank) {
          bestRank = rank;
          bestSourceId = sourceId;
          bestDestinationId = destinationId;
        }
      }
    }
    if (bestSourceId != NO_NODE
        && canReceive(bestDestinationId)
        && isSettled(placement)
        && tryMove(placement, bestSourceId, bestDestinationId)
        && goal.containsAll(editor.getResult().getPlacement(partitionId).target())) {
      editor.setTarget(partitionId, goal);
    }
  }

  /** A node that has long been down can take no seat, so no drain may wait for it to take one. */
  private static int computeControllerSize(ClusterMetadata metadata) {
    IntList memberIds = metadata.getPlacement(MessageTargets.CONTROLLER_GROUP).target();
    return InitialPlacement.getControllerSize(
        (int)
            metadata.nodes().values().stream()
                .filter(node -> !node.state().mustMoveReplicas())
                .filter(
                    node -> node.presence() == Presence.PRESENT || memberIds.contains(node.id()))
                .count());
  }

  /** The groups' leaders read from the metadata which voters are lost. */
  private static void updatePresences(MetadataEditor editor, NodeHealth health) {
    for (NodeRecord node : List.copyOf(editor.getResult().nodes().values())) {
      if (node.presence() == Presence.PRESENT && health.isLost(node.id())) {
        editor.markLongDown(node);
      } else if (node.presence() == Presence.LONG_DOWN && health.isUp(node.id())) {
        editor.confirmNode(node.id(), node.description());
      }
    }
  }

  private void repairGroup(int groupId, int size, ZoneRule zoneRule) {
    ClusterMetadata metadata = editor.getResult();
    Placement placement = metadata.getPlacement(groupId);
    IntList target = placement.target();
    if (!health.hasLeader(groupId) || moveCount >= MAX_MOVES_PER_PLAN) {
      return;
    }
    for (int memberId : target.toIntArray()) {
      int destinationId =
          chooseReplacement(placement, requireNonNull(metadata.getNode(memberId)), zoneRule);
      if (destinationId != NO_NODE && tryMove(placement, memberId, destinationId)) {
        return;
      }
    }
    if (target.size() < size) {
      int destinationId = chooseDestination(placement, NO_NODE, zoneRule, Integer.MAX_VALUE);
      if (destinationId != NO_NODE) {
        tryMove(placement, NO_NODE, destinationId);
      }
    } else if (target.size() > Math.max(size, metadata.getMinReplicaCount(groupId))) {
      shrinkGroup(placement, zoneRule);
    }
  }

  /**
   * Drops a member whose replicas must move, if no node can replace it, then one that has long been
   * down, or else one of the fullest zone.
   */
  private void shrinkGroup(Placement placement, ZoneRule zoneRule) {
    IntList target = placement.target();
    for (int memberId : placement.target().toIntArray()) {
      NodeRecord member = requireNonNull(editor.getResult().getNode(memberId));
      // Only an operator's drain or removal may leave a group that acknowledges on one disk.
      if (member.state().mustMoveReplicas()
          && findSuccessor(placement, member) == NO_NODE
          && (!member.state().isDiskLost() || target.size() > 3)) {
        dropMember(placement, memberId);
        return;
      }
    }
    // Four members need four voters, so a drained one could not leave beside one that is down.
    boolean hasThreeReadyMembers = target.intStream().filter(readyIds::get).count() >= 3;
    for (int memberId : target.toIntArray()) {
      if (hasThreeReadyMembers
          && requireNonNull(editor.getResult().getNode(memberId)).presence()
              == Presence.LONG_DOWN) {
        dropMember(placement, memberId);
        return;
      }
    }
    if (isSettled(placement) && target.intStream().allMatch(readyIds::get)) {
      dropMember(
          placement,
          Collections.max(
              target.reversed(), Comparator.comparingInt(id -> zoneRule.getCost(target, id, id))));
    }
  }

  private void dropMember(Placement placement, int memberId) {
    IntList newTarget = new IntArrayList(placement.target());
    newTarget.rem(memberId);
    editor.setTarget(placement.groupId(), newTarget);
  }

  /** Returns the node to which the member's replica should move now, or no node. */
  private int chooseReplacement(Placement placement, NodeRecord member, ZoneRule zoneRule) {
    int successorId = findSuccessor(placement, member);
    if (successorId != NO_NODE) {
      return isRunning(successorId) ? successorId : NO_NODE;
    }
    int cost = zoneRule.getCost(placement.target(), member.id(), member.id());
    int maxCost;
    if (member.state().mustMoveReplicas()) {
      maxCost = Integer.MAX_VALUE;
    } else if (member.presence() == Presence.LONG_DOWN) {
      // The node may return, so the replicas of a lost zone are not copied into the other zones.
      maxCost = Math.max(cost, ZoneRule.UNKNOWN_ZONE_COST);
    } else if (placement.addingReplicas().contains(member.id())
        && health.isDiskNearlyFull(member.id())) {
      maxCost = cost;
    } else if (cost > 0 && isSettled(placement)) {
      maxCost = cost - 1;
    } else {
      return NO_NODE;
    }
    return chooseDestination(placement, member.id(), zoneRule, maxCost);
  }

  /** Returns the disk that now has a lost disk's address, which keeps every copyset as it was. */
  private int findSuccessor(Placement placement, NodeRecord member) {
    if (!member.state().isDiskLost()) {
      return NO_NODE;
    }
    NodeRecord successor = editor.getResult().findNodeAt(member.getAddress());
    return successor == null
            || successor.state().mustMoveReplicas()
            || successor.presence() != Presence.PRESENT
            || placement.target().contains(successor.id())
        ? NO_NODE
        : successor.id();
  }

  /**
   * Returns the ready node with the lowest zone cost, then the fewest replicas, and then the fewest
   * new peers. Returns no node if that cost exceeds {@code maxCost}, or if a node that is starting
   * or briefly down has a lower one.
   */
  private int chooseDestination(Placement placement, int sourceId, ZoneRule zoneRule, int maxCost) {
    IntList target = placement.target();
    boolean isPartition = placement.groupId() != MessageTargets.CONTROLLER_GROUP;
    int bestId = NO_NODE;
    long bestRank = Long.MAX_VALUE;
    for (int nodeId : candidateIds) {
      int cost = zoneRule.getCost(target, sourceId, nodeId);
      if (cost > maxCost
          || target.contains(nodeId)
          || (isPartition && replicaCounts[nodeId] >= maxReplicasPerNode)) {
        continue;
      }
      long rank =
          ((long) cost << 48)
              + (canReceive(nodeId) ? 0 : 1L << 40)
              + ((long) replicaCounts[nodeId] << 8)
              + countNewPeers(target, sourceId, nodeId);
      if (rank < bestRank) {
        bestRank = rank;
        bestId = nodeId;
      }
    }
    return canReceive(bestId) ? bestId : NO_NODE;
  }

  /** A node that is down for now keeps its replicas, so they are not part of the mean. */
  private double getMeanReplicaCount() {
    return readyIds.stream().map(id -> replicaCounts[id]).average().orElse(0);
  }

  private boolean hasActiveMove() {
    return editor.getResult().placements().stream().anyMatch(this::isMoveActive);
  }

  /** With a {@code mean}, replicas move only from nodes above it to nodes below it. */
  private void balanceReplicas(@Nullable Double mean) {
    IntList receiverIds = IntArrayList.toList(readyIds.stream().filter(this::canReceive));
    while (!receiverIds.isEmpty() && moveCount < MAX_MOVES_PER_PLAN) {
      int receiverId =
          receiverIds
              .intStream()
              .reduce((a, b) -> replicaCounts[b] < replicaCounts[a] ? b : a)
              .orElseThrow();
      int maxCount = readyIds.stream().map(id -> replicaCounts[id]).max().orElseThrow();
      if ((mean != null && replicaCounts[receiverId] >= mean)
          || maxCount - replicaCounts[receiverId] <= 1) {
        return;
      }
      if (!tryMoveOneTo(receiverId, mean == null ? 0 : mean)) {
        receiverIds.rem(receiverId);
      }
    }
  }

  private boolean tryMoveOneTo(int receiverId, double mean) {
    record Candidate(Placement placement, int sourceId, double gain, long rank) {}
    Candidate best = null;
    ClusterMetadata metadata = editor.getResult();
    for (Placement placement : metadata.listPartitionPlacements()) {
      IntList target = placement.target();
      for (int i = 0; i < target.size() && !target.contains(receiverId); i++) {
        int sourceId = target.getInt(i);
        int sourceCount = replicaCounts[sourceId];
        if (sourceCount <= mean || sourceCount <= replicaCounts[receiverId] + 1) {
          continue;
        }
        // Sources above the final maximum come first, so that no replica has to move twice.
        long rank =
            (sourceCount > Math.ceil(mean) ? 0 : 1L << 40)
                + ((long) countNewPeers(target, sourceId, receiverId) << 32)
                - sourceCount;
        double gain = diskLoads.computeGain(placement.groupId(), sourceId, receiverId);
        if ((best == null || gain > best.gain() || (gain >= best.gain() && rank < best.rank()))
            && readyIds.get(sourceId)
            && partitionZoneRule.getCost(target, sourceId, receiverId)
                <= partitionZoneRule.getCost(target, sourceId, sourceId)
            && isSettled(placement)) {
          best = new Candidate(placement, sourceId, gain, rank);
        }
      }
    }
    return best != null && tryMove(best.placement(), best.sourceId(), receiverId);
  }

  private boolean canReceive(int nodeId) {
    return readyIds.get(nodeId) && !health.isDiskNearlyFull(nodeId);
  }

  private boolean isRunning(int nodeId) {
    return !editor.getResult().hasState(nodeId, NodeState.JOINING) && health.isUp(nodeId);
  }

  private boolean isSettled(Placement placement) {
    return !placement.isMoving()
        && health.hasLeader(placement.groupId())
        && placement.streamHosts().allMatch(health::isUp);
  }

  /** Returns whether the group has a move that can finish. No other move may delay anything. */
  private boolean isMoveActive(Placement placement) {
    if (!placement.isMoving() || !health.hasLeader(placement.groupId())) {
      return false;
    }
    ClusterMetadata metadata = editor.getResult();
    return placement.addingReplicas().intStream().allMatch(health::isUp)
        && placement.target().intStream().filter(id -> !metadata.isLost(id)).count()
            >= placement.getMinVoterCount();
  }

  private int countNewPeers(IntList target, int sourceId, int destinationId) {
    int count = 0;
    for (int i = 0; i < target.size(); i++) {
      int memberId = target.getInt(i);
      count += memberId != sourceId && !peers[destinationId].get(memberId) ? 1 : 0;
    }
    return count;
  }

  /** Replaces {@code sourceId}, or adds a replica if it is {@code NO_NODE}, within the limits. */
  private boolean tryMove(Placement placement, int sourceId, int destinationId) {
    if (addingReplicaCounts[destinationId] >= MAX_ARRIVING_PER_NODE
        || moveCount >= MAX_MOVES_PER_PLAN) {
      return false;
    }
    IntList target = new IntArrayList(placement.target());
    if (sourceId == NO_NODE) {
      target.add(destinationId);
    } else {
      target.set(target.indexOf(sourceId), destinationId);
    }
    countPlacement(placement, -1);
    editor.setTarget(placement.groupId(), target);
    countPlacement(editor.getResult().getPlacement(placement.groupId()), 1);
    moveCount++;
    return true;
  }

  private void countPlacement(Placement placement, int sign) {
    if (placement.groupId() == MessageTargets.CONTROLLER_GROUP) {
      return;
    }
    diskLoads.countPlacement(placement, sign);
    boolean isActive = isMoveActive(placement);
    for (int memberId : placement.target().toIntArray()) {
      replicaCounts[memberId] += sign;
      addingReplicaCounts[memberId] +=
          isActive && placement.addingReplicas().contains(memberId) ? sign : 0;
      placement.target().intStream().forEach(peers[memberId]::set);
    }
  }
}
