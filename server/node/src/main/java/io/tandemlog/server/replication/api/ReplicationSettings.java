package io.tandemlog.server.replication.api;

import io.tandemlog.server.kernel.MemoryPlan;
import java.time.Duration;

/**
 * The settings of replication. Budgets are for the whole node unless they name a smaller unit.
 *
 * @param checkpointBytes how much of the log a recovery replays, about at most
 * @param checkpointInterval how long after a change its checkpoint is durable, about at most
 * @param unappliedBytes a leader refuses proposals while its group has more bytes unapplied
 * @param followerWindowBytes the unacknowledged bytes per group and follower
 * @param operationsBytes the heap for unapplied operations; the excess is read from the log again
 * @param catchUpBytesPerSecond the highest rate of catch-up and snapshots; at least half of it is
 *     on top of the rate of new writes
 * @param chunkBytes the target size of a message of entries or of a snapshot chunk
 * @param recentEntryCount how many checkpointed entries per group keep their location in memory
 */
public record ReplicationSettings(
    long checkpointBytes,
    Duration checkpointInterval,
    long unappliedBytes,
    long followerWindowBytes,
    long operationsBytes,
    long catchUpBytesPerSecond,
    int chunkBytes,
    int recentEntryCount) {

  /** Returns the defaults for a node whose maximum heap size is {@code heapBytes}. */
  public static ReplicationSettings createDefault(long heapBytes) {
    return new ReplicationSettings(
        Math.clamp(heapBytes / 2, 1L << 30, 4L << 30),
        Duration.ofSeconds(30),
        16 << 20,
        8 << 20,
        new MemoryPlan(heapBytes).getReplicationBytes(),
        1 << 30,
        256 << 10,
        1024);
  }

  /** Returns the budget for each of: entries for peers, exports, imports, and large reads. */
  public long getTransferBytes() {
    return Math.max(operationsBytes, 16L * chunkBytes);
  }

  /** Returns limits so low that a few kilobytes of traffic reach them all, for simulations. */
  public static ReplicationSettings createTiny() {
    return new ReplicationSettings(
        64 << 10, Duration.ofSeconds(2), 32 << 10, 16 << 10, 8 << 10, 4 << 20, 4 << 10, 4);
  }
}
