package io.tandemlog.server.control.context;

import java.time.Duration;

/**
 * The settings of the control plane.
 *
 * @param peerTimeout how long a replica peer may fail to echo heartbeats before it is not alive
 * @param maxFormatLevel the highest supported format level; only tests of upgrades change it
 * @param diskTimeout how long a sync may be outstanding before this node is not alive
 * @param rebuildDelay how long a node may be down before its replicas are rebuilt elsewhere
 * @param clockPeriod how long most wall clocks must differ from cluster time before it follows them
 */
public record ControlSettings(
    Duration peerTimeout,
    Duration diskTimeout,
    Duration rebuildDelay,
    Duration clockPeriod,
    int maxFormatLevel) {
  /** The highest format level that this build reads and writes. */
  public static final int BUILD_FORMAT_LEVEL = 1;

  public ControlSettings(Duration peerTimeout, Duration diskTimeout, Duration rebuildDelay) {
    this(peerTimeout, diskTimeout, rebuildDelay, Duration.ofMinutes(5), BUILD_FORMAT_LEVEL);
  }

  public static ControlSettings createDefault() {
    return new ControlSettings(
        Duration.ofMillis(850), Duration.ofSeconds(2), Duration.ofMinutes(10));
  }

  public ControlSettings withRebuildDelay(Duration newRebuildDelay) {
    return new ControlSettings(
        peerTimeout, diskTimeout, newRebuildDelay, clockPeriod, maxFormatLevel);
  }

  public ControlSettings withClockPeriod(Duration newClockPeriod) {
    return new ControlSettings(
        peerTimeout, diskTimeout, rebuildDelay, newClockPeriod, maxFormatLevel);
  }

  public ControlSettings withMaxFormatLevel(int newLevel) {
    return new ControlSettings(peerTimeout, diskTimeout, rebuildDelay, clockPeriod, newLevel);
  }
}
