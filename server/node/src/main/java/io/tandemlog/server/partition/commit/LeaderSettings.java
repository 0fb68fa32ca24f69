package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.PartitionMap;

/**
 * The settings of a partition's leader.
 *
 * @param targetEntryBytes the size at which an entry is sealed before its iteration ends
 * @param maxQueuedBytes the backlog above which a leader refuses transactions
 * @param deliveryBudgetBytes the node's budget for records that are not yet delivered to gateways
 * @param idleClientBytes the heap for all partitions' idle clients; the others are archived
 */
public record LeaderSettings(
    int targetEntryBytes,
    long maxQueuedBytes,
    long deliveryBudgetBytes,
    long idleClientBytes,
    long maintenanceIntervalNanos) {

  /** Each checkpoint encodes a partition's idle clients on the loop. */
  private static final long MAX_PARTITION_IDLE_CLIENT_BYTES = 256 << 10;

  /** Returns one partition's share of {@link #idleClientBytes}. */
  long getIdleClientShareBytes(PartitionMap partitions) {
    return Math.min(MAX_PARTITION_IDLE_CLIENT_BYTES, idleClientBytes / partitions.getCount());
  }
}
