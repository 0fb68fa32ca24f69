package io.tandemlog.server.partition.commit;

import io.tandemlog.server.messages.operation.Dependency;
import io.tandemlog.server.messages.operation.VoteMessage;
import java.util.BitSet;

/**
 * The highest watermark that any leader on this loop has received from each partition. A watermark
 * is a fact about its source, so all can use it, but only under the same recovery number.
 */
public final class PeerWatermarks {
  private final long[] watermarks;
  private final int[] recoveryNumbers;

  // The latest entry of each partition that a message has relied on.
  private final long[] timelineIds;
  private final long[] entryIndexes;
  private final BitSet unverifiedIds = new BitSet();

  public PeerWatermarks(int partitionCount) {
    watermarks = new long[partitionCount];
    recoveryNumbers = new int[partitionCount];
    timelineIds = new long[partitionCount];
    entryIndexes = new long[partitionCount];
  }

  /** Returns false if the cluster has no such partition. */
  boolean recordEntry(Dependency entry) {
    int id = entry.partitionId();
    if (id < timelineIds.length && entry.isAfter(timelineIds[id], entryIndexes[id])) {
      timelineIds[id] = entry.timelineId();
      entryIndexes[id] = entry.entryIndex();
      unverifiedIds.set(id, entry.isUnverified());
    }
    return id < timelineIds.length;
  }

  Dependency getLatestEntry(int partitionId) {
    return new Dependency(
        partitionId,
        timelineIds[partitionId],
        entryIndexes[partitionId],
        unverifiedIds.get(partitionId));
  }

  void recordMessage(VoteMessage message) {
    int source = message.sourcePartition();
    if (source < watermarks.length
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
    return timestamp <= watermarks[partitionId] && recoveryNumbers[partitionId] == recoveryNumber;
  }
}
