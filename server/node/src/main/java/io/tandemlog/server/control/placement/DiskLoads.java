package io.tandemlog.server.control.placement;

import io.tandemlog.server.control.metadata.Placement;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;

/**
 * The bytes that the nodes hold once the planned moves have ended. Only the partitions that have a
 * replica on a nearly full node have a known size.
 */
final class DiskLoads {
  private final NodeHealth health;
  private final Int2LongMap bytesByPartitionId = new Int2LongOpenHashMap();
  private final Int2LongMap bytesByNodeId = new Int2LongOpenHashMap();

  DiskLoads(NodeHealth health, Collection<Integer> nodeIds) {
    this.health = health;
    for (int nodeId : nodeIds) {
      health
          .getReplicaSizes(nodeId)
          .forEach((id, bytes) -> bytesByPartitionId.mergeLong(id, bytes, Math::max));
    }
  }

  /** Adds the replicas of {@code placement}, or with {@code sign} -1 removes them. */
  void countPlacement(Placement placement, int sign) {
    long byteCount = sign * bytesByPartitionId.get(placement.groupId());
    if (byteCount != 0) {
      placement
          .target()
          .intStream()
          .forEach(id -> bytesByNodeId.mergeLong(id, byteCount, Long::sum));
    }
  }

  /**
   * Returns a measure of how much a move from a nearly full node evens out the two disks. It is
   * negative if the destination would then hold more than the source does now.
   */
  double computeGain(int partitionId, int sourceId, int destinationId) {
    long byteCount = health.isDiskNearlyFull(sourceId) ? bytesByPartitionId.get(partitionId) : 0;
    long differenceBytes = bytesByNodeId.get(sourceId) - bytesByNodeId.get(destinationId);
    return byteCount == 0 ? 0 : (double) byteCount * (double) (differenceBytes - byteCount);
  }
}
