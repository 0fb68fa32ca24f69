package io.tandemlog.cli.server;

import static java.util.Objects.requireNonNullElse;

import io.tandemlog.cli.admin.ByteSizes;
import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.MemorySettings;
import io.tandemlog.storage.StorageSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The server's options for transactions, the index and storage. */
final class DataOptions {
  /** The smallest log buffer that holds the largest transaction. */
  private static final int MIN_LOG_BUFFER_BYTES = 32 << 20;

  @Option(
      names = "--retry-window",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a transaction can be sent again, in a new cluster. Default: 1h.")
  @Nullable Duration retryWindow;

  @Option(
      names = "--key-window",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long an idempotency key is remembered, in a new cluster. Default: 24h.")
  @Nullable Duration keyWindow;

  @Option(
      names = "--admission-limit",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The bytes of transactions that the gateway has in flight.")
  @Nullable Long admissionBytes;

  @Option(
      names = "--client-buffers",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The budget for each kind of buffer that clients make the node hold.")
  @Nullable Long clientBufferBytes;

  @Option(
      names = "--follow-memory",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The budget for the follows of the node's clients.")
  @Nullable Long followBytes;

  @Option(
      names = "--cached-streams",
      paramLabel = "N",
      description =
          "The heap for inactive streams and their cursors, in units of "
              + MemorySettings.STREAM_BYTES
              + " bytes.")
  @Nullable Long cachedStreamCount;

  @Option(
      names = "--evicted-streams",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "Memory outside the heap for the streams that exceed --cached-streams.")
  @Nullable Long evictedStreamBytes;

  @Option(
      names = "--recent-records",
      paramLabel = "N",
      description =
          "The heap for changes before a checkpoint, in units of "
              + MemorySettings.RECORD_BYTES
              + " bytes.")
  @Nullable Long recentRecordCount;

  @Option(
      names = "--key-filters",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "Memory for the filters of stored idempotency keys.")
  @Nullable Long keyFilterBytes;

  @Option(
      names = "--log-buffer",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The log's write buffer and cache, a power of two.")
  @Nullable Long logBufferBytes;

  @Option(
      names = "--segment-size",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The size of a new log's segment files, a power of two.")
  @Nullable Long segmentBytes;

  @Option(
      names = "--disk-reserve",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The free disk space below which writes are refused.")
  @Nullable Long reserveBytes;

  @Option(
      names = "--max-log-size",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "A quota that the log treats as the size of its disk. Default: none.")
  @Nullable Long maxLogBytes;

  @Option(
      names = "--store-memory",
      paramLabel = "SIZE",
      converter = ByteSizes.class,
      description = "The write buffers and the cache of the on-disk index.")
  @Nullable Long storeMemoryBytes;

  @Option(
      names = "--erase-deadline",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "The longest time that deleted records stay on the disk. Default: 24h.")
  @Nullable Duration eraseDeadline;

  DataSettings toDataSettings(long heapBytes) {
    DataSettings defaults = DataSettings.createDefault(heapBytes);
    if (eraseDeadline != null && eraseDeadline.toSeconds() < 1) {
      throw new BadInputException(
          "--erase-deadline is " + eraseDeadline.toMillis() + " ms, expected at least 1s");
    }
    return new DataSettings(
        requireNonNullElse(retryWindow, defaults.retryWindow()),
        requireNonNullElse(keyWindow, defaults.keyWindow()),
        Ranges.selectLong(
            "--admission-limit", admissionBytes, defaults.admissionBytes(), 64 << 10, heapBytes),
        Ranges.selectLong(
            "--client-buffers",
            clientBufferBytes,
            defaults.clientBufferBytes(),
            1 << 20,
            heapBytes),
        Ranges.selectLong(
            "--follow-memory", followBytes, defaults.followBytes(), 1 << 20, heapBytes),
        defaults
            .memory()
            .withEvictedStreamBytes(
                Ranges.selectLong(
                    "--evicted-streams",
                    evictedStreamBytes,
                    defaults.memory().evictedStreamBytes(),
                    0,
                    heapBytes / 2))
            .withCounts(
                Ranges.selectInt(
                    "--cached-streams",
                    cachedStreamCount,
                    defaults.memory().getCachedStreamCount(),
                    1),
                Ranges.selectInt(
                    "--recent-records",
                    recentRecordCount,
                    defaults.memory().getRecentRecordCount(),
                    1)),
        Ranges.selectLong(
            "--key-filters", keyFilterBytes, defaults.keyFilterBytes(), 0, heapBytes / 2),
        defaults.maintenanceInterval(),
        requireNonNullElse(eraseDeadline, defaults.eraseDeadline()));
  }

  StorageSettings toStorageSettings(long heapBytes) {
    // The process has direct buffers of up to the heap's size beside the heap.
    StorageSettings defaults = StorageSettings.forMemory(2 * heapBytes);
    int ringBytes =
        selectPowerOfTwo(
            "--log-buffer", logBufferBytes, defaults.ringBytes(), MIN_LOG_BUFFER_BYTES);
    // The disk has to take what the buffer has accepted, so a larger buffer needs a larger reserve.
    long defaultReserveBytes =
        defaults.reserveBytes() * Math.max(1, ringBytes / defaults.ringBytes());
    return new StorageSettings(
        ringBytes,
        selectPowerOfTwo("--segment-size", segmentBytes, defaults.segmentBytes(), 1 << 20),
        requireNonNullElse(reserveBytes, defaultReserveBytes),
        requireNonNullElse(maxLogBytes, defaults.maxLogBytes()),
        Ranges.selectLong(
            "--store-memory",
            storeMemoryBytes,
            defaults.storeMemoryBytes(),
            1 << 20,
            Long.MAX_VALUE),
        logBufferBytes == null && defaults.discardsRingPages());
  }

  private static int selectPowerOfTwo(
      String option, @Nullable Long value, int defaultBytes, int minimumBytes) {
    int bytes = Ranges.selectInt(option, value, defaultBytes, minimumBytes);
    if (Integer.bitCount(bytes) != 1) {
      throw new BadInputException(option + " is " + bytes + " bytes, expected a power of two");
    }
    return bytes;
  }
}
