package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.LatencyTimeout;

/** What the commit protocols of all leaders on one loop share. */
public record LeaderServices(
    LeaderSettings settings,
    PeerWatermarks peerWatermarks,
    CommittedPrepares committedPrepares,
    LeaderBudgets budgets,
    LatencyTimeout voteTimeout) {}
