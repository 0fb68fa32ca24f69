package io.tandemlog.server.controller;

import static io.tandemlog.server.core.ClusterView.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.tandemlog.server.core.Targets;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * Plans the next few moves: first those that restore redundancy, then those that even out replica
 * counts. The plan is a function of the metadata and of health, so a new controller leader
 * continues it with no state of its own.
 */
final class Rebalancer {
  /** The limit on replicas that one node receives at a time. */
  static final int MAX_ARRIVING_PER_NODE = 8;

  /** The limit on moves per plan, which bounds its running time and the size of a delta. */
  private static final int MAX_MOVES_PER_PLAN = 64;

  private final MetadataEditor editor;
  private final NodeHealth health;
  private final int[] destinationIds;
  private final int[] replicaCounts;
  private final int[] arrivingCounts;
  private final BitSet[] peers;
  private final int stayingNodeCount;
  private final int replicaCount;
  private final ZoneRule partitionZoneRule;
  private int moveCount;

  private Rebalancer(MetadataEditor editor, NodeHealth health) {
    this.editor = editor;
    this.health = health;
    ClusterMetadata metadata = editor.getResult();
    Collection<NodeRecord> nodes = metadata.nodes().values();
    destinationIds =
        nodes.stream()
            .filter(node -> node.state().acceptsReplicas() && health.isUp(node.id()))
            .mapToInt(NodeRecord::id)
            .toArray();
    stayingNodeCount = (int) nodes.stream().filter(node -> !node.state().isVacating()).count();
    replicaCount = Math.min(metadata.replicationFactor(), stayingNodeCount);
    partitionZoneRule = new ZoneRule(metadata.nodes(), metadata.replicationFactor());
    replicaCounts = new int[metadata.nextNodeId()];
    arrivingCounts = new int[metadata.nextNodeId()];
    peers = new BitSet[metadata.nextNodeId()];
    Arrays.setAll(peers, _ -> new BitSet());
    metadata.placements().forEach(placement -> countPlacement(placement, 1));
  }

  static void planMoves(MetadataEditor editor, NodeHealth health) {
    Rebalancer rebalancer = new Rebalancer(editor, health);
    ClusterMetadata metadata = editor.getResult();
    int controllerSize = InitialPlacement.getControllerSize(rebalancer.stayingNodeCount);
    rebalancer.repairGroup(
        Targets.CONTROLLER_GROUP, controllerSize, new ZoneRule(metadata.nodes(), controllerSize));
    for (int partitionId = 0; partitionId < metadata.getPartitionCount(); partitionId++) {
      rebalancer.repairGroup(partitionId, rebalancer.replicaCount, rebalancer.partitionZoneRule);
    }
    if (rebalancer.moveCount == 0) {
      rebalancer.balanceReplicas();
    }
    if (editor.getResult().placements().stream().noneMatch(Placement::isMoving)) {
      LeaderBalancer.balanceLeaders(editor);
    }
  }

  private void repairGroup(int groupId, int size, ZoneRule zoneRule) {
    Placement placement = editor.getResult().getPlacement(groupId);
    IntList target = placement.target();
    if (placement.streamHosts().noneMatch(health::isUp)) {
      return;
    }
    for (int memberId : target.toIntArray()) {
      NodeRecord member = requireNonNull(editor.getResult().getNode(memberId));
      boolean mustMove = member.state().isVacating() || health.isLost(memberId);
      boolean isInCrowdedZone =
          isSettled(placement) && !zoneRule.canAdd(target, memberId, memberId);
      if (mustMove || isInCrowdedZone) {
        int destinationId = chooseReplacement(member, target, zoneRule);
        if (destinationId != NO_NODE) {
          tryMove(placement, memberId, destinationId);
          return;
        }
      }
    }
    if (target.size() < size) {
      int destinationId = chooseDestination(target, NO_NODE, zoneRule);
      if (destinationId != NO_NODE) {
        tryMove(placement, NO_NODE, destinationId);
      }
    } else if (groupId == Targets.CONTROLLER_GROUP && target.size() > size) {
      shrinkController(target);
    }
  }

  /** Drops a vacating member that no node can replace, while 3 members remain. */
  private void shrinkController(IntList target) {
    for (int memberId : target.toIntArray()) {
      NodeRecord member = requireNonNull(editor.getResult().getNode(memberId));
      NodeRecord successor = editor.getResult().findNodeAt(member.getAddress());
      boolean isAwaitingSuccessor =
          member.state() == NodeState.REPLACED
              && successor != null
              && !successor.state().isVacating()
              && !target.contains(successor.id());
      if (target.size() > 3 && member.state().isVacating() && !isAwaitingSuccessor) {
        IntList newTarget = new IntArrayList(target);
        newTarget.rem(memberId);
        editor.setTarget(Targets.CONTROLLER_GROUP, newTarget);
        return;
      }
    }
  }

  /** Prefers the new disk at a replaced member's address, which keeps every copyset as it was. */
  private int chooseReplacement(NodeRecord member, IntList target, ZoneRule zoneRule) {
    NodeRecord successor =
        member.state() == NodeState.REPLACED
            ? editor.getResult().findNodeAt(member.getAddress())
            : null;
    if (successor == null
        || successor.state().isVacating()
        || health.isLost(successor.id())
        || target.contains(successor.id())) {
      return chooseDestination(target, member.id(), zoneRule);
    }
    boolean isReady = successor.state() != NodeState.JOINING && health.isUp(successor.id());
    return isReady ? successor.id() : NO_NODE;
  }

  /** Returns the permitted node with the fewest replicas, and then with the fewest new peers. */
  private int chooseDestination(IntList target, int sourceId, ZoneRule zoneRule) {
    return IntStream.of(destinationIds)
        .filter(id -> !target.contains(id) && zoneRule.canAdd(target, sourceId, id))
        .boxed()
        .min(
            Comparator.<Integer>comparingInt(id -> replicaCounts[id])
                .thenComparingInt(id -> countNewPeers(target, sourceId, id)))
        .orElse(NO_NODE);
  }

  private void balanceReplicas() {
    // A node that is down for now keeps its replicas, so they are not part of the mean.
    double mean = IntStream.of(destinationIds).map(id -> replicaCounts[id]).average().orElse(0);
    IntList receiverIds = new IntArrayList(destinationIds);
    while (!receiverIds.isEmpty() && moveCount < MAX_MOVES_PER_PLAN) {
      int receiverId =
          receiverIds
              .intStream()
              .reduce((a, b) -> replicaCounts[b] < replicaCounts[a] ? b : a)
              .orElseThrow();
      int maxCount = IntStream.of(destinationIds).map(id -> replicaCounts[id]).max().orElseThrow();
      if (replicaCounts[receiverId] >= mean || maxCount - replicaCounts[receiverId] <= 1) {
        return;
      }
      if (!tryMoveOneTo(receiverId, mean)) {
        receiverIds.rem(receiverId);
      }
    }
  }

  private boolean tryMoveOneTo(int receiverId, double mean) {
    record Candidate(Placement placement, int sourceId, long rank) {}
    Candidate best = null;
    ClusterMetadata metadata = editor.getResult();
    for (Placement placement : metadata.placements().subList(0, metadata.getPartitionCount())) {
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
        if ((best == null || rank < best.rank())
            && requireNonNull(metadata.getNode(sourceId)).state().acceptsReplicas()
            && isSettled(placement)
            && partitionZoneRule.canAdd(target, sourceId, receiverId)) {
          best = new Candidate(placement, sourceId, rank);
        }
      }
    }
    return best != null && tryMove(best.placement(), best.sourceId(), receiverId);
  }

  private boolean isSettled(Placement placement) {
    return !placement.isMoving() && placement.streamHosts().allMatch(health::isUp);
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
    if (arrivingCounts[destinationId] >= MAX_ARRIVING_PER_NODE || moveCount >= MAX_MOVES_PER_PLAN) {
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
    if (placement.groupId() == Targets.CONTROLLER_GROUP) {
      return;
    }
    for (int memberId : placement.target().toIntArray()) {
      replicaCounts[memberId] += sign;
      arrivingCounts[memberId] += placement.arriving().contains(memberId) ? sign : 0;
      placement.target().intStream().forEach(peers[memberId]::set);
    }
  }
}
