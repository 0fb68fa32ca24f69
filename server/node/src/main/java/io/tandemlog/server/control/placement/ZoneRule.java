package io.tandemlog.server.control.placement;

import io.tandemlog.server.control.metadata.NodeRecord;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;

/**
 * Spreads a group's replicas over the zones as evenly as the zones' sizes allow, by giving each
 * node a cost as the host of one more replica.
 */
final class ZoneRule {
  /** The cost of a node without a zone, which may be in any zone. Crowded zones cost more. */
  static final int UNKNOWN_ZONE_COST = 1;

  /** From this count on, the named zones suffice to survive the loss of one. */
  private static final int SUFFICIENT_ZONE_COUNT = 3;

  private static final int MAX_MULTIPLE_OF_MEAN = 3;
  private static final int UNKNOWN_ZONE = -1;

  /** Indexed by node id. */
  private final int[] zoneIndexes;

  private final int maxPerZone;

  ZoneRule(SortedMap<Integer, NodeRecord> nodes, int replicaCount) {
    Map<String, Integer> zoneSizes = new HashMap<>();
    for (NodeRecord node : nodes.values()) {
      if (!node.state().mustMoveReplicas()) {
        zoneSizes.merge(node.getZone(), 1, Integer::sum);
      }
    }
    Map<String, Integer> indexesByZone = new HashMap<>();
    // With fewer named zones, the nodes without a zone count as one more zone.
    if (zoneSizes.keySet().stream().filter(zone -> !zone.isEmpty()).count()
        >= SUFFICIENT_ZONE_COUNT) {
      zoneSizes.remove("");
      indexesByZone.put("", UNKNOWN_ZONE);
    }
    zoneIndexes = new int[nodes.lastKey() + 1];
    for (NodeRecord node : nodes.values()) {
      zoneIndexes[node.id()] =
          indexesByZone.computeIfAbsent(node.getZone(), _ -> indexesByZone.size());
    }
    int limit = 1;
    while (limit < replicaCount && getCapacity(zoneSizes.values(), limit) < replicaCount) {
      limit++;
    }
    maxPerZone = limit;
  }

  /**
   * Returns the replica count from which a node receives no more, whatever its cost. Without it,
   * the only node of a zone would hold every partition.
   */
  static int getMaxReplicasPerNode(int partitionCount, int replicaCount, int nodeCount) {
    return MAX_MULTIPLE_OF_MEAN
        * Math.ceilDiv(partitionCount * replicaCount, Math.max(1, nodeCount));
  }

  /**
   * Returns the cost of {@code nodeId} joining {@code members} once {@code removedId} has left. It
   * is 0 if the node's zone then has no more than its share of the replicas.
   */
  int getCost(IntList members, int removedId, int nodeId) {
    int zoneIndex = zoneIndexes[nodeId];
    if (zoneIndex == UNKNOWN_ZONE) {
      return UNKNOWN_ZONE_COST;
    }
    int sameZoneCount = 1;
    for (int i = 0; i < members.size(); i++) {
      int memberId = members.getInt(i);
      if (memberId != removedId && zoneIndexes[memberId] == zoneIndex) {
        sameZoneCount++;
      }
    }
    return sameZoneCount <= maxPerZone ? 0 : UNKNOWN_ZONE_COST + sameZoneCount - maxPerZone;
  }

  private static int getCapacity(Collection<Integer> zoneSizes, int limit) {
    return zoneSizes.stream().mapToInt(size -> Math.min(size, limit)).sum();
  }
}
