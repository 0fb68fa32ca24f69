package io.tandemlog.server.partition.commit;

/** What the commit protocols of all leaders on one loop share. */
public record LeaderServices(
    LeaderSettings settings,
    PeerWatermarks peerWatermarks,
    CommittedPrepares committedPrepares,
    LeaderBudgets budgets) {}
