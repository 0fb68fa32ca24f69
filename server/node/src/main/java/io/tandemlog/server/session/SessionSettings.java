package io.tandemlog.server.session;

import java.time.Duration;

/**
 * The settings of connections and node-pair sessions.
 *
 * @param handshakeTimeout how long a dial may take, from connect to the answer to its HELLO
 * @param keepaliveInterval the silence after which a quiet session is probed
 * @param silenceTimeout how long a probed session may stay silent before it is closed
 * @param laneWindowBytes the credit that a peer gets for each of the commit and delivery lanes
 * @param softLimitBytes one loop's unsent bytes in a lane above which the lane is congested
 * @param hardLimitBytes the unsent bytes in a lane above which the session is reset
 * @param maxConnectionCount the limit on client connections, and on those that have not sent HELLO
 * @param isRelayEnabled whether a session goes through a third node while its direct link is down
 */
public record SessionSettings(
    Duration handshakeTimeout,
    Duration keepaliveInterval,
    Duration silenceTimeout,
    int laneWindowBytes,
    int softLimitBytes,
    long hardLimitBytes,
    int maxConnectionCount,
    boolean isRelayEnabled) {

  public static SessionSettings createDefault() {
    return new SessionSettings(
        Duration.ofSeconds(2),
        Duration.ofSeconds(15),
        Duration.ofSeconds(2),
        8 << 20,
        4 << 20,
        128 << 20,
        10_000,
        true);
  }

  /** Returns the node's budget for the messages above the lane window that it is receiving. */
  long getReassemblyBytes() {
    return 32L * laneWindowBytes;
  }

  /** Returns the node's budget for its unsent messages above the lane window. */
  long getLargeOutputBytes() {
    return 48L * laneWindowBytes;
  }

  public SessionSettings withHardLimitBytes(long newHardLimitBytes) {
    return new SessionSettings(
        handshakeTimeout,
        keepaliveInterval,
        silenceTimeout,
        laneWindowBytes,
        softLimitBytes,
        newHardLimitBytes,
        maxConnectionCount,
        isRelayEnabled);
  }
}
