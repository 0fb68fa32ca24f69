package io.tandemlog.server.control.placement;

import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.GrowthState;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.metadata.NodeState;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.metadata.Presence;
import io.tandemlog.server.kernel.ArchiveId;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.WindowPolicy;
import io.tandemlog.server.kernel.security.TokenTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Creates version 1 of the metadata.
 *
 * <p>The nodes form a ring in which zones alternate. A node's copyset is the node and its nearest
 * successors in other zones, so there are as many copysets as nodes, and with 3 replicas a node has
 * 4 replica peers at any cluster size. See {@code journal/decisions/placement.md}.
 */
public final class InitialPlacement {
  /** A node that stops or is slow then divides its work between both of its followers. */
  private static final int MIN_LEADERS_PER_NODE = 2;

  private InitialPlacement() {}

  /**
   * Returns the fewest partitions that keep the loops of {@code nodeCount} nodes busy, because each
   * partition costs a log entry and its messages in every cycle. See {@code
   * journal/decisions/partition-count.md}.
   */
  public static int getDefaultPartitionCount(int nodeCount, int loopCount) {
    // The nodes of a small cluster have few sessions to serve, so each of their loops can lead.
    int leaderCount = Math.max(loopCount - 1, Math.ceilDiv(3 * loopCount, Math.max(3, nodeCount)));
    return Math.max(3, nodeCount) * Math.max(MIN_LEADERS_PER_NODE, leaderCount);
  }

  static int getControllerSize(int nodeCount) {
    return nodeCount >= 5 ? 5 : nodeCount >= 3 ? 3 : 1;
  }

  /** Assigns ids from 1 in the order of {@code initialNodes}, and places every group. */
  public static ClusterMetadata createMetadata(
      long clusterId,
      List<NodeDescription> initialNodes,
      PartitionMap partitions,
      int replicationFactor,
      int loopCount,
      int formatLevel) {
    int partitionCount = partitions.getCount();
    TreeMap<Integer, NodeRecord> nodes = new TreeMap<>();
    for (NodeDescription initialNode : initialNodes) {
      int nodeId = nodes.size() + 1;
      nodes.put(
          nodeId,
          new NodeRecord(
              nodeId,
              1,
              NodeState.ACTIVE,
              Presence.PRESENT,
              initialNode,
              /* isUncounted= */ false));
    }
    int[] ring = buildRing(nodes.values());
    int replicaCount = Math.min(replicationFactor, ring.length);
    ZoneRule zoneRule = new ZoneRule(nodes, replicaCount);

    // A loop owns a contiguous range of this order, whatever the loop count. Dealing the
    // partitions in turn therefore spreads each node's leaders and replicas over its loops.
    List<Integer> partitionIds =
        partitions
            .getIds()
            .intStream()
            .boxed()
            .sorted(Comparator.comparingLong(MessageTargets::getLoopHash))
            .toList();
    Placement[] placements = new Placement[partitionCount + 1];
    List<IntList> copysets = listCopysets(ring, partitionCount, replicaCount, zoneRule);
    for (int rank = 0; rank < partitionCount; rank++) {
      int partitionId = partitionIds.get(rank);
      placements[partitions.getIndex(partitionId)] =
          createPlacement(partitionId, copysets.get(rank));
    }
    int controllerSize = getControllerSize(ring.length);
    // The join addresses are usually the lowest ones, and every starting node calls them. It also
    // dials the controller's members first, so a large cluster keeps the two roles apart.
    int controllerRingIndex = ring.length < 4 * controllerSize ? 0 : ring.length / 2;
    placements[partitionCount] =
        createPlacement(
            MessageTargets.CONTROLLER_GROUP,
            chooseCopyset(
                ring,
                controllerRingIndex,
                controllerSize,
                new ZoneRule(nodes, controllerSize),
                _ -> true));
    return new ClusterMetadata(
        clusterId,
        1,
        replicationFactor,
        ring.length + 1,
        new GrowthState(
            ring.length, loopCount, RingLayout.computeId(nodes.values(), partitionCount), false),
        nodes,
        Collections.emptySortedMap(),
        partitions,
        List.of(placements),
        TokenTable.EMPTY,
        formatLevel,
        RetentionPolicy.EMPTY,
        WindowPolicy.UNDECIDED,
        ArchiveId.NONE);
  }

  /**
   * Returns the members of each partition, with the leader first. Successive ones go round the
   * ring.
   */
  static List<IntList> listCopysets(
      int[] ring, int partitionCount, int replicaCount, ZoneRule zoneRule) {
    int[] ringIndexes =
        IntStream.range(0, partitionCount)
            .map(rank -> getLeaderRingIndex(rank, partitionCount, ring.length))
            .toArray();
    int[] replicaCounts = new int[IntStream.of(ring).max().orElseThrow() + 1];
    IntStream.of(ringIndexes).forEach(ringIndex -> replicaCounts[ring[ringIndex]]++);
    int maxReplicasPerNode =
        ZoneRule.getMaxReplicasPerNode(partitionCount, replicaCount, ring.length);
    List<IntList> copysets = new ArrayList<>();
    for (int rank = 0; rank < partitionCount; rank++) {
      IntList members =
          chooseCopyset(
              ring,
              ringIndexes[rank],
              replicaCount,
              zoneRule,
              nodeId -> replicaCounts[nodeId] < maxReplicasPerNode);
      members.intStream().skip(1).forEach(nodeId -> replicaCounts[nodeId]++);
      // The first follower succeeds a failed leader, so followers take turns at being first.
      Collections.rotate(members.subList(1, replicaCount), rank / ring.length);
      copysets.add(members);
    }
    return copysets;
  }

  /** Orders the nodes so that each zone's members are evenly spaced. */
  static int[] buildRing(Collection<NodeRecord> nodes) {
    record Position(double fraction, String zone, int nodeId) {}
    Map<String, List<NodeRecord>> zones = new TreeMap<>();
    nodes.forEach(node -> zones.computeIfAbsent(node.getZone(), _ -> new ArrayList<>()).add(node));
    List<Position> positions = new ArrayList<>();
    zones.forEach(
        (zone, members) -> {
          for (int i = 0; i < members.size(); i++) {
            positions.add(new Position((i + 0.5) / members.size(), zone, members.get(i).id()));
          }
        });
    return positions.stream()
        .sorted(Comparator.comparingDouble(Position::fraction).thenComparing(Position::zone))
        .mapToInt(Position::nodeId)
        .toArray();
  }

  /** The copysets of an incomplete last round are spaced, so that they overlap least. */
  private static int getLeaderRingIndex(int rank, int partitionCount, int ringLength) {
    int fullRoundCount = partitionCount - partitionCount % ringLength;
    return rank < fullRoundCount
        ? rank % ringLength
        : (rank - fullRoundCount) * ringLength / (partitionCount - fullRoundCount);
  }

  /**
   * Each member after the first is the nearest successor that has capacity and the lowest zone
   * cost.
   */
  private static IntList chooseCopyset(
      int[] ring, int startIndex, int replicaCount, ZoneRule zoneRule, IntPredicate hasCapacity) {
    IntList members = IntArrayList.of(ring[startIndex]);
    while (members.size() < replicaCount) {
      int bestId = ClusterView.NO_NODE;
      long bestRank = Long.MAX_VALUE;
      for (int step = 1; step < ring.length && bestRank > 0; step++) {
        int nodeId = ring[(startIndex + step) % ring.length];
        long rank =
            (hasCapacity.test(nodeId) ? 0 : 1L << 32)
                + zoneRule.getCost(members, ClusterView.NO_NODE, nodeId);
        if (rank < bestRank && !members.contains(nodeId)) {
          bestRank = rank;
          bestId = nodeId;
        }
      }
      members.add(bestId);
    }
    return members;
  }

  private static Placement createPlacement(int groupId, IntList members) {
    IntList target = new IntImmutableList(members);
    return new Placement(groupId, 1, target, IntList.of(), IntList.of(), target);
  }
}
