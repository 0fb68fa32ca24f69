package io.tandemlog.cli.server;

import io.tandemlog.server.kernel.CycleSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for the intervals at which a busy node works. */
final class CycleOptions {

  /** A node's fixed work leaves less of its first processor for packets. */
  @Option(
      names = "--loop-cadence-micros",
      paramLabel = "N",
      description = "The interval between iterations of a busy loop; 0 for none. Default: 2000.")
  @Nullable Long lengthMicros;

  @Option(
      names = "--sync-interval-micros",
      paramLabel = "N",
      description = "The time between group commits under load. Default: 4000.")
  @Nullable Long syncIntervalMicros;

  @Option(
      names = "--max-hold-micros",
      paramLabel = "N",
      description = "How long a busy loop may hold messages to coalesce them. Default: 8000.")
  @Nullable Long maxHoldMicros;

  @Option(
      names = "--packets-per-second",
      paramLabel = "N",
      description =
          "The rate of writes to peers above which the node holds messages. Default: 400, plus 1200 for each processor after the first.")
  @Nullable Long packetsPerSecond;

  CycleSettings toSettings() {
    CycleSettings defaults =
        CycleSettings.createDefault(Runtime.getRuntime().availableProcessors());
    return new CycleSettings(
        selectMicros("--loop-cadence-micros", lengthMicros, defaults.length()),
        selectMicros("--sync-interval-micros", syncIntervalMicros, defaults.syncInterval()),
        selectMicros("--max-hold-micros", maxHoldMicros, defaults.maxHold()),
        Ranges.selectInt("--packets-per-second", packetsPerSecond, defaults.packetsPerSecond(), 1));
  }

  private static Duration selectMicros(String option, @Nullable Long micros, Duration fallback) {
    return micros == null ? fallback : Ranges.checkMicros(option, micros);
  }
}
