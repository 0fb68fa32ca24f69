package io.tandemlog.cli.server;

import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.server.partition.maintenance.ScrubSettings;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for the background verification of its data. */
final class ScrubOptions {
  @Option(
      names = "--scrub-rate",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The bytes per second at which stored data is verified. Default: 64MiB.")
  @Nullable Long bytesPerSecond;

  @Option(
      names = "--scrub-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The pause between verifications of all stored data. Default: 24h.")
  @Nullable Duration interval;

  ScrubSettings toSettings() {
    ScrubSettings defaults = ScrubSettings.createDefault();
    return new ScrubSettings(
        Ranges.selectLong(
            "--scrub-rate", bytesPerSecond, defaults.bytesPerSecond(), 1 << 20, Long.MAX_VALUE),
        Objects.requireNonNullElse(interval, defaults.interval()));
  }
}
