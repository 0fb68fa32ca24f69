package io.tandemlog.server.session;

import java.time.Duration;

/**
 * The settings of connections and node-pair sessions.
 *
 * @param handshakeTimeout how long a dial may take, from connect to the answer to its HELLO
 * @param keepaliveInterval the silence after which a quiet session is probed
 * @param silenceTimeout the silence after which a session that awaits an answer is closed
 * @param maxHold the longest time for which a busy node holds messages to coalesce them; 0 disables
 * @param packetsPerSecond the rate of writes to all peers together that coalescing aims for
 * @param laneWindowBytes the credit that a peer gets for each of the commit and delivery lanes
 * @param softLimitBytes one loop's unsent bytes in a lane above which the lane is congested
 * @param hardLimitBytes the unsent bytes in a lane above which the session is reset
 * @param maxConnectionCount the limit on accepted connections, of clients and peers together
 * @param isRelayEnabled whether a session goes through a third node while its direct link is down
 */
public record SessionSettings(
    Duration handshakeTimeout,
    Duration keepaliveInterval,
    Duration silenceTimeout,
    Duration maxHold,
    int packetsPerSecond,
    int laneWindowBytes,
    int softLimitBytes,
    long hardLimitBytes,
    int maxConnectionCount,
    boolean isRelayEnabled) {

  public static SessionSettings createDefault() {
    return new SessionSettings(
        Duration.ofSeconds(2),
        Duration.ofSeconds(15),
        Duration.ofSeconds(3),
        Duration.ofMillis(4),
        6000,
        8 << 20,
        4 << 20,
        128 << 20,
        10_000,
        true);
  }
}
