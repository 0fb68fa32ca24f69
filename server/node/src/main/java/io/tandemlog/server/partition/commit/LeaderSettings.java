package io.tandemlog.server.partition.commit;

import java.util.function.LongSupplier;

/**
 * The settings of a partition's leader.
 *
 * @param targetEntryBytes the size at which an entry is sealed before its iteration ends
 * @param maxQueuedBytes the backlog above which a leader refuses transactions
 * @param deliveryBudgetBytes the node's budget for records that are not yet delivered to gateways
 * @param idleClientShareBytes the heap for one replica's idle clients; the others are archived
 */
public record LeaderSettings(
    int targetEntryBytes,
    long maxQueuedBytes,
    long deliveryBudgetBytes,
    LongSupplier idleClientShareBytes,
    long maintenanceIntervalNanos) {}
