package io.tandemlog.cli.server;

import static java.util.Objects.requireNonNullElse;

import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.server.kernel.MemoryPlan;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.node.runtime.DescriptorBudget;
import io.tandemlog.server.session.SessionSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for connections and node-pair sessions. */
final class SessionOptions {

  private static final int MIN_WINDOW_BYTES = 256 << 10;

  /** A lower hard limit would reset a session for sending the largest message. */
  private static final long MIN_HARD_LIMIT_BYTES = 2L * Messenger.MAX_MESSAGE_BYTES;

  @Option(
      names = "--max-connections",
      paramLabel = "N",
      description =
          "The limit on client connections, if the limit on open files allows that many. Default: 10000.")
  @Nullable Long maxConnectionCount;

  @Option(
      names = "--handshake-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The limit on a dial to a peer. Default: 2s.")
  @Nullable Duration handshakeTimeout;

  @Option(
      names = "--keepalive-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The silence after which a quiet session is probed. Default: 15s.")
  @Nullable Duration keepaliveInterval;

  @Option(
      names = "--silence-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a probed session may stay silent. Default: 2s.")
  @Nullable Duration silenceTimeout;

  @Option(
      names = "--lane-window",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "A peer's credit in the commit lane and in the delivery lane.")
  @Nullable Long laneWindowBytes;

  @Option(
      names = "--lane-soft-limit",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "A loop's unsent bytes in a lane above which senders wait.")
  @Nullable Long softLimitBytes;

  @Option(
      names = "--lane-hard-limit",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The unsent bytes in a lane above which the session is reset.")
  @Nullable Long hardLimitBytes;

  @Option(names = "--no-relay", description = "Never route a session through a third node.")
  boolean isRelayDisabled;

  SessionSettings toSettings(long heapBytes) {
    SessionSettings defaults = SessionSettings.createDefault();
    MemoryPlan plan = new MemoryPlan(heapBytes);
    int windowBytes =
        Math.clamp(plan.getLaneWindowBytes(), MIN_WINDOW_BYTES, defaults.laneWindowBytes());
    return new SessionSettings(
        requireNonNullElse(handshakeTimeout, defaults.handshakeTimeout()),
        requireNonNullElse(keepaliveInterval, defaults.keepaliveInterval()),
        requireNonNullElse(silenceTimeout, defaults.silenceTimeout()),
        Ranges.selectInt("--lane-window", laneWindowBytes, windowBytes, MIN_WINDOW_BYTES),
        Ranges.selectInt("--lane-soft-limit", softLimitBytes, windowBytes / 2, 64 << 10),
        Ranges.selectLong(
            "--lane-hard-limit",
            hardLimitBytes,
            Math.clamp(
                plan.getLaneHardLimitBytes(), MIN_HARD_LIMIT_BYTES, defaults.hardLimitBytes()),
            MIN_HARD_LIMIT_BYTES,
            Long.MAX_VALUE),
        DescriptorBudget.ofProcess()
            .limitConnectionCount(
                "client",
                Ranges.selectInt(
                    "--max-connections", maxConnectionCount, defaults.maxConnectionCount(), 1)),
        !isRelayDisabled);
  }
}
