package io.tandemlog.server.cluster;

import java.time.Duration;

/**
 * The settings of the control plane.
 *
 * @param peerTimeout how long a replica peer may fail to echo heartbeats before it is not alive
 * @param diskTimeout how long a sync may be outstanding before this node is not alive
 * @param rebuildDelay how long a node may be down before its replicas are rebuilt elsewhere
 */
public record ControlSettings(Duration peerTimeout, Duration diskTimeout, Duration rebuildDelay) {
  public static ControlSettings createDefault() {
    return new ControlSettings(
        Duration.ofMillis(850), Duration.ofSeconds(2), Duration.ofMinutes(10));
  }

  public ControlSettings withRebuildDelay(Duration newRebuildDelay) {
    return new ControlSettings(peerTimeout, diskTimeout, newRebuildDelay);
  }
}
