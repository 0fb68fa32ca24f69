package io.tandemlog.cli.server;

import io.tandemlog.server.kernel.SchedulerSettings;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for the batching intervals of a busy node. */
final class SchedulerOptions {
  /** A node's fixed work leaves less of its first processor for packets. */
  private static final int FIRST_PROCESSOR_PACKETS_PER_SECOND = 400;

  private static final int FURTHER_PROCESSOR_PACKETS_PER_SECOND = 1200;
  private static final SchedulerSettings DEFAULTS = SchedulerSettings.createDefault();

  @Option(
      names = "--loop-cadence-micros",
      paramLabel = "N",
      description = "The interval between the cycles of a busy node; 0 for none. Default: 1000.")
  long cycleMicros = TimeUnit.MICROSECONDS.convert(DEFAULTS.cycleInterval());

  @Option(
      names = "--sync-interval-micros",
      paramLabel = "N",
      description = "The interval between the group commits of a busy node. Default: 2000.")
  long syncMicros = TimeUnit.MICROSECONDS.convert(DEFAULTS.syncInterval());

  @Option(
      names = "--max-hold-micros",
      paramLabel = "N",
      description = "How long a busy node may hold messages to coalesce them. Default: 12000.")
  long maxHoldMicros = TimeUnit.MICROSECONDS.convert(DEFAULTS.maxHold());

  @Option(
      names = "--packets-per-second",
      paramLabel = "N",
      description =
          "The rate of a busy node's writes to its peers. Default: 400, plus 1200 for each processor after the first.")
  @Nullable Long packetsPerSecond;

  SchedulerSettings toSettings() {
    int defaultPacketsPerSecond =
        FIRST_PROCESSOR_PACKETS_PER_SECOND
            + FURTHER_PROCESSOR_PACKETS_PER_SECOND
                * (Runtime.getRuntime().availableProcessors() - 1);
    return new SchedulerSettings(
        Ranges.checkMicros("--loop-cadence-micros", cycleMicros),
        Ranges.checkMicros("--sync-interval-micros", syncMicros),
        Ranges.checkMicros("--max-hold-micros", maxHoldMicros),
        Ranges.selectInt("--packets-per-second", packetsPerSecond, defaultPacketsPerSecond, 1));
  }
}
