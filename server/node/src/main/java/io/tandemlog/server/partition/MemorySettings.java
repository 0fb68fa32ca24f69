package io.tandemlog.server.partition;

import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.partition.index.RecentIndex;

/**
 * The memory budgets of a node's partition replicas.
 *
 * @param streamCacheBytes the budget for written streams, with their names and cursors
 * @param unstoredBytes the target for the changes that only a checkpoint releases: index entries,
 *     idempotency keys and changed streams
 * @param maxUnstoredBytes above this, partitions that exceed their share of {@code unstoredBytes}
 *     apply no entry until their checkpoint is written
 * @param transactionBytes the leaders' budget for the heap of their transactions, and again for the
 *     records that they have not logged
 * @param evictedStreamBytes the direct memory for streams that exceed {@code streamCacheBytes}
 */
public record MemorySettings(
    long streamCacheBytes,
    long unstoredBytes,
    long maxUnstoredBytes,
    long transactionBytes,
    long evictedStreamBytes) {
  /** The unit of the setting {@code cached-streams}: a stream with a name of 24 bytes. */
  public static final int STREAM_BYTES = 160;

  /** The unit of the setting {@code recent-records}. */
  public static final int RECORD_BYTES = RecentIndex.ENTRY_BYTES;

  /** Returns the defaults for a node whose maximum heap size is {@code heapBytes}. */
  public static MemorySettings createDefault(long heapBytes) {
    MemoryPlan plan = new MemoryPlan(heapBytes);
    return new MemorySettings(
            0,
            0,
            plan.getMaxUnstoredBytes(),
            plan.getTransactionBytes(),
            plan.getEvictedStreamBytes())
        .withCounts(plan.getCachedStreamCount(), plan.getRecentRecordCount());
  }

  /** Returns budgets in the units of the settings. It never lowers {@code maxUnstoredBytes}. */
  public MemorySettings withCounts(long cachedStreamCount, long recentRecordCount) {
    long recordBytes = recentRecordCount * RECORD_BYTES;
    return new MemorySettings(
        cachedStreamCount * STREAM_BYTES,
        recordBytes,
        // A partition requests its checkpoint at twice its share.
        Math.max(maxUnstoredBytes, 2 * recordBytes),
        transactionBytes,
        evictedStreamBytes);
  }

  public MemorySettings withEvictedStreamBytes(long byteCount) {
    return new MemorySettings(
        streamCacheBytes, unstoredBytes, maxUnstoredBytes, transactionBytes, byteCount);
  }

  public int getCachedStreamCount() {
    return Math.toIntExact(streamCacheBytes / STREAM_BYTES);
  }

  public int getRecentRecordCount() {
    return Math.toIntExact(unstoredBytes / RECORD_BYTES);
  }
}
