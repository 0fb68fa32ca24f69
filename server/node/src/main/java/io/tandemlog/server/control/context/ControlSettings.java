package io.tandemlog.server.control.context;

import io.tandemlog.server.kernel.MessageVersions;
import java.time.Duration;

/**
 * The settings of the control plane.
 *
 * @param peerTimeout how long a replica peer may fail to echo heartbeats before it is not alive
 * @param messageVersions those of the build; only tests of upgrades change them
 * @param diskTimeout how long a sync may be outstanding before this node is not alive
 * @param rebuildDelay how long a node may be down before its replicas are rebuilt elsewhere
 * @param clockPeriod how long most wall clocks must differ from cluster time before it follows them
 */
public record ControlSettings(
    Duration peerTimeout,
    Duration diskTimeout,
    Duration rebuildDelay,
    Duration clockPeriod,
    MessageVersions messageVersions) {
  public ControlSettings(Duration peerTimeout, Duration diskTimeout, Duration rebuildDelay) {
    this(peerTimeout, diskTimeout, rebuildDelay, Duration.ofMinutes(5), MessageVersions.BUILD);
  }

  public static ControlSettings createDefault() {
    return new ControlSettings(
        Duration.ofMillis(850), Duration.ofSeconds(2), Duration.ofMinutes(10));
  }

  public ControlSettings withRebuildDelay(Duration newRebuildDelay) {
    return new ControlSettings(
        peerTimeout, diskTimeout, newRebuildDelay, clockPeriod, messageVersions);
  }

  public ControlSettings withClockPeriod(Duration newClockPeriod) {
    return new ControlSettings(
        peerTimeout, diskTimeout, rebuildDelay, newClockPeriod, messageVersions);
  }

  public ControlSettings withMessageVersions(MessageVersions newVersions) {
    return new ControlSettings(peerTimeout, diskTimeout, rebuildDelay, clockPeriod, newVersions);
  }
}
