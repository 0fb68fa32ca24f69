package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.VoteMessage;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The highest watermark that any leader on this loop has received from each partition. A watermark
 * is a fact about its source, so all can use it, but only under the same recovery number.
 */
public final class PeerWatermarks {
  private final ClusterView cluster;

  // All arrays are indexed by partition id.
  private long[] watermarks = {};
  private int[] recoveryNumbers = {};

  // The latest entry of each partition that a message has relied on.
  private long[] timelineIds = {};
  private long[] entryIndexes = {};
  private final BitSet unverifiedIds = new BitSet();

  public PeerWatermarks(ClusterView cluster) {
    this.cluster = cluster;
  }

  /** Returns false if no partition can have that id. */
  boolean recordEntry(Dependency entry) {
    int id = entry.partitionId();
    if (tryReserveSlot(id) && entry.isAfter(timelineIds[id], entryIndexes[id])) {
      timelineIds[id] = entry.timelineId();
      entryIndexes[id] = entry.entryIndex();
      unverifiedIds.set(id, entry.isUnverified());
    }
    return tryReserveSlot(id);
  }

  Dependency getLatestEntry(int partitionId) {
    if (!tryReserveSlot(partitionId)) {
      throw new IllegalArgumentException("no partition can have the id " + partitionId);
    }
    return new Dependency(
        partitionId,
        timelineIds[partitionId],
        entryIndexes[partitionId],
        unverifiedIds.get(partitionId));
  }

  void recordMessage(VoteMessage message) {
    int source = message.sourcePartition();
    if (tryReserveSlot(source)
        && (message.recoveryNumber() == recoveryNumbers[source]
            ? message.watermark() > watermarks[source]
            : message.recoveryNumber() > recoveryNumbers[source])) {
      watermarks[source] = message.watermark();
      recoveryNumbers[source] = message.recoveryNumber();
    }
  }

  /**
   * Returns whether a watermark that was sent under {@code recoveryNumber} covers {@code
   * timestamp}.
   */
  boolean coversTimestamp(int partitionId, int recoveryNumber, long timestamp) {
    return tryReserveSlot(partitionId)
        && timestamp <= watermarks[partitionId]
        && recoveryNumbers[partitionId] == recoveryNumber;
  }

  /** Grows the arrays with the partition map. Returns whether they include {@code partitionId}. */
  private boolean tryReserveSlot(int partitionId) {
    if (partitionId < watermarks.length) {
      return true;
    }
    if (partitionId >= PartitionMap.MAX_ID_LIMIT) {
      return false;
    }
    // A coordinator can forward a dependency on a partition of a newer map.
    int idLimit = Math.max(partitionId + 1, cluster.getPartitions().getIdLimit());
    watermarks = Arrays.copyOf(watermarks, idLimit);
    recoveryNumbers = Arrays.copyOf(recoveryNumbers, idLimit);
    timelineIds = Arrays.copyOf(timelineIds, idLimit);
    entryIndexes = Arrays.copyOf(entryIndexes, idLimit);
    return true;
  }
}
