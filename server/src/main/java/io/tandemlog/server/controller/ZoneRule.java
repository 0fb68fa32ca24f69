package io.tandemlog.server.controller;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Spreads a group's replicas over the zones as evenly as the zones' sizes allow. */
final class ZoneRule {
  private final Map<Integer, NodeRecord> nodes;
  private final int maxPerZone;

  ZoneRule(Map<Integer, NodeRecord> nodes, int replicaCount) {
    this.nodes = nodes;
    Map<String, Integer> zoneSizes = new HashMap<>();
    for (NodeRecord node : nodes.values()) {
      if (!node.state().isVacating()) {
        zoneSizes.merge(node.getZone(), 1, Integer::sum);
      }
    }
    int limit = 1;
    while (limit < replicaCount && getCapacity(zoneSizes.values(), limit) < replicaCount) {
      limit++;
    }
    maxPerZone = limit;
  }

  /** Returns whether {@code nodeId} may join {@code members} once {@code removedId} has left. */
  boolean canAdd(IntList members, int removedId, int nodeId) {
    String zone = getZone(nodeId);
    int sameZoneCount = 0;
    for (int i = 0; i < members.size(); i++) {
      int memberId = members.getInt(i);
      if (memberId != removedId && getZone(memberId).equals(zone)) {
        sameZoneCount++;
      }
    }
    return sameZoneCount < maxPerZone;
  }

  private String getZone(int nodeId) {
    return requireNonNull(nodes.get(nodeId)).getZone();
  }

  private static int getCapacity(Collection<Integer> zoneSizes, int limit) {
    return zoneSizes.stream().mapToInt(size -> Math.min(size, limit)).sum();
  }
}
