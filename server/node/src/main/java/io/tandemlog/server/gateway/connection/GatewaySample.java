package io.tandemlog.server.gateway.connection;

import io.tandemlog.server.gateway.commit.LatencyHistogram;
import io.tandemlog.server.gateway.follow.FollowSummary;

/**
 * The figures of a gateway. Any thread may read them.
 *
 * @param commitLatencies from a COMMIT frame to its result, for each committed transaction
 */
public record GatewaySample(
    int connectionCount,
    long inFlightBytes,
    LatencyHistogram commitLatencies,
    FollowSummary follows) {}
