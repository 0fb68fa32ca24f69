package io.tandemlog.server.gateway.connection;

import io.tandemlog.server.gateway.commit.LatencyHistogram;
import io.tandemlog.server.gateway.follow.FollowSummary;

/**
 * The figures of one loop's gateway, or of several together. Any thread may read them.
 *
 * @param commitLatencies from a COMMIT frame to its result, for each committed transaction
 */
public record GatewaySample(
    int connectionCount,
    long inFlightBytes,
    LatencyHistogram commitLatencies,
    FollowSummary follows) {
  public GatewaySample plus(GatewaySample other) {
    return new GatewaySample(
        connectionCount + other.connectionCount,
        inFlightBytes + other.inFlightBytes,
        commitLatencies.plus(other.commitLatencies),
        follows.plus(other.follows));
  }
}
