package io.tandemlog.server.control.controller;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.control.placement.NodeHealth;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/** A copy of the nodes' and groups' health that a worker may read. Its sets never change. */
record HealthSnapshot(
    BitSet upIds,
    BitSet lostIds,
    BitSet nearlyFullIds,
    Map<Integer, Map<Integer, Long>> replicaSizesByNodeId,
    IntSet ledGroupIds,
    IntSet slowSplitIds)
    implements NodeHealth {
  static HealthSnapshot copyOf(NodeHealth health, ClusterMetadata metadata, IntSet slowSplitIds) {
    BitSet upIds = new BitSet();
    BitSet lostIds = new BitSet();
    BitSet nearlyFullIds = new BitSet();
    Map<Integer, Map<Integer, Long>> replicaSizesByNodeId = new HashMap<>();
    for (int nodeId : metadata.nodes().keySet()) {
      upIds.set(nodeId, health.isUp(nodeId));
      lostIds.set(nodeId, health.isLost(nodeId));
      nearlyFullIds.set(nodeId, health.isDiskNearlyFull(nodeId));
      if (nearlyFullIds.get(nodeId)) {
        replicaSizesByNodeId.put(nodeId, health.getReplicaSizes(nodeId));
      }
    }
    IntSet ledGroupIds =
        IntOpenHashSet.toSet(
            metadata.placements().stream().mapToInt(Placement::groupId).filter(health::hasLeader));
    return new HealthSnapshot(
        upIds, lostIds, nearlyFullIds, replicaSizesByNodeId, ledGroupIds, slowSplitIds);
  }

  @Override
  public boolean isUp(int nodeId) {
    return upIds.get(nodeId);
  }

  @Override
  public boolean isDiskNearlyFull(int nodeId) {
    return nearlyFullIds.get(nodeId);
  }

  @Override
  public Map<Integer, Long> getReplicaSizes(int nodeId) {
    return replicaSizesByNodeId.getOrDefault(nodeId, Map.of());
  }

  @Override
  public boolean isLost(int nodeId) {
    return lostIds.get(nodeId);
  }

  @Override
  public boolean hasLeader(int groupId) {
    return ledGroupIds.contains(groupId);
  }

  @Override
  public boolean isSplitSlow(int parentId) {
    return slowSplitIds.contains(parentId);
  }
}
