package io.tandemlog.server.partition.commit;

/**
 * The settings of a partition's leader.
 *
 * @param targetEntryBytes the size at which an entry is sealed before its iteration ends
 * @param maxQueuedBytes the backlog above which a leader refuses transactions
 * @param deliveryBudgetBytes the node's budget for records that are not yet delivered to gateways
 * @param idleClientBytes the heap for one partition's idle clients; the others are archived
 */
public record LeaderSettings(
    long retryWindowMicros,
    long keyWindowMicros,
    int targetEntryBytes,
    long maxQueuedBytes,
    long deliveryBudgetBytes,
    long idleClientBytes,
    long maintenanceIntervalNanos) {}
