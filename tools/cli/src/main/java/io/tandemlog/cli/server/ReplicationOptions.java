package io.tandemlog.cli.server;

import static java.util.Objects.requireNonNullElse;

import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.server.control.context.ControlSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for replication and failure detection. */
final class ReplicationOptions {
  private static final int MIN_BYTES = 1 << 20;

  /** The erasure of a record starts only once a checkpoint has stored its trim. */
  private static final int CHECKPOINTS_PER_ERASE_DEADLINE = 8;

  @Option(
      names = "--peer-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The longest silence of a replica peer before a failover. Default: 850ms.")
  @Nullable Duration peerTimeout;

  @Option(
      names = "--disk-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a sync may take before the node stops leading. Default: 2s.")
  @Nullable Duration diskTimeout;

  @Option(
      names = "--rebuild-delay",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a node may be down before its replicas move. Default: 10m.")
  @Nullable Duration rebuildDelay;

  @Option(
      names = "--checkpoint-size",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description =
          "The growth of the log that starts a checkpoint. Default: half the memory, 1GiB to 4GiB.")
  @Nullable Long checkpointBytes;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The longest time from a change to a checkpoint. Default: 30s.")
  @Nullable Duration checkpointInterval;

  @Option(
      names = "--follower-window",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The unacknowledged bytes per partition and follower. Default: 8MiB.")
  @Nullable Long followerWindowBytes;

  @Option(
      names = "--catch-up-rate",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The most bytes per second for catch-up and snapshots. Default: 1GiB.")
  @Nullable Long catchUpBytesPerSecond;

  ControlSettings toControlSettings() {
    ControlSettings defaults = ControlSettings.createDefault();
    return new ControlSettings(
        requireNonNullElse(peerTimeout, defaults.peerTimeout()),
        requireNonNullElse(diskTimeout, defaults.diskTimeout()),
        requireNonNullElse(rebuildDelay, defaults.rebuildDelay()));
  }

  ReplicationSettings toReplicationSettings(long heapBytes, Duration eraseDeadline) {
    ReplicationSettings defaults = ReplicationSettings.createDefault(heapBytes);
    return new ReplicationSettings(
        selectBytes("--checkpoint-size", checkpointBytes, defaults.checkpointBytes()),
        Collections.min(
            List.of(
                requireNonNullElse(checkpointInterval, defaults.checkpointInterval()),
                eraseDeadline.dividedBy(CHECKPOINTS_PER_ERASE_DEADLINE))),
        defaults.unappliedBytes(),
        selectBytes("--follower-window", followerWindowBytes, defaults.followerWindowBytes()),
        defaults.operationsBytes(),
        selectBytes("--catch-up-rate", catchUpBytesPerSecond, defaults.catchUpBytesPerSecond()),
        defaults.chunkBytes(),
        defaults.recentEntryCount());
  }

  private static long selectBytes(String option, @Nullable Long value, long defaultBytes) {
    return Ranges.selectLong(option, value, defaultBytes, MIN_BYTES, 1L << 40);
  }
}
