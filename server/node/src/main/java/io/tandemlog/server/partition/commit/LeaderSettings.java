package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.PartitionMap;

/**
 * The settings of a partition's leader.
 *
 * @param keyGraceMicros how long after its commit call a keyed transaction can still commit
 * @param targetEntryBytes the size at which an entry is sealed before its iteration ends
 * @param maxQueuedBytes the backlog above which a leader refuses transactions
 * @param deliveryBudgetBytes the node's budget for records that are not yet delivered to gateways
 * @param idleClientBytes the heap for all partitions' idle clients; the others are archived
 */
public record LeaderSettings(
    long retryWindowMicros,
    long keyWindowMicros,
    long keyGraceMicros,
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

  /** Returns the age at which a key has expired for a call that is {@code callAgeMicros} old. */
  public long getKeyAgeLimitMicros(long callAgeMicros) {
    return keyWindowMicros + Math.min(callAgeMicros, Long.MAX_VALUE - keyWindowMicros);
  }
}
