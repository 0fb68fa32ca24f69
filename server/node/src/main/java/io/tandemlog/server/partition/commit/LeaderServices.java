package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.Budget;

/**
 * What the commit protocols of all leaders on one loop share.
 *
 * @param heapBudget limits the estimated heap of the transactions that the leaders know
 * @param queueBudget limits the rows and records that the leaders have not logged yet
 */
public record LeaderServices(
    LeaderSettings settings,
    PeerWatermarks peerWatermarks,
    CommittedPrepares committedPrepares,
    Budget heapBudget,
    Budget queueBudget) {}
