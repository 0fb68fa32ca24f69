package io.tandemlog.server.partition.maintenance;

import java.time.Duration;

/**
 * The settings of the scrub.
 *
 * @param bytesPerSecond the highest rate at which it reads
 * @param interval the time from the end of one pass to the start of the next
 */
public record ScrubSettings(long bytesPerSecond, Duration interval) {
  public static ScrubSettings createDefault() {
    return new ScrubSettings(64 << 20, Duration.ofHours(24));
  }
}
