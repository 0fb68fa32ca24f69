package io.tandemlog.server.kernel;

import java.time.Duration;

/**
 * The intervals of a {@link LoopScheduler} at full load.
 *
 * @param cycleInterval the interval between the starts of two cycles; 0 reacts to every event
 * @param syncInterval the interval between two requests to sync the log
 * @param maxHold the longest interval between two writes to one connection
 * @param packetsPerSecond the rate of writes to all peers together, which sets a session's interval
 */
public record SchedulerSettings(
    Duration cycleInterval, Duration syncInterval, Duration maxHold, int packetsPerSecond) {

  public static SchedulerSettings createDefault() {
    return new SchedulerSettings(
        Duration.ofMillis(1), Duration.ofMillis(2), Duration.ofMillis(12), 4000);
  }
}
