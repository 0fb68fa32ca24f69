package io.tandemlog.storage;

/**
 * The settings of a node's storage.
 *
 * @param ringBytes the size of the log's write buffer and cache, a power of two. A record may take
 *     three quarters of it, so 32 MiB admits {@link SharedLog#MAX_RECORD_BYTES}.
 * @param segmentBytes the size of a new log's segment files, a power of two. An existing log keeps
 *     its own.
 * @param reserveBytes the free space below which {@link SharedLog#isNearlyFull} is true
 * @param maxLogBytes a quota that the log treats as the size of its disk
 * @param storeMemoryBytes the budget for the store's write buffers, filters and block cache
 * @param discardsRingPages whether the ring returns its synced pages to the operating system, and
 *     caches only the last eighth of its size
 */
public record StorageSettings(
    int ringBytes,
    int segmentBytes,
    long reserveBytes,
    long maxLogBytes,
    long storeMemoryBytes,
    boolean discardsRingPages) {
  /** The value of {@code maxLogBytes} for no quota. */
  public static final long UNLIMITED = Long.MAX_VALUE;

  private static final int MIN_BUFFER_BYTES = 16 << 10;

  public StorageSettings {
    checkBufferSize("ringBytes", ringBytes);
    checkBufferSize("segmentBytes", segmentBytes);
    checkAtLeast("reserveBytes", reserveBytes, 0);
    checkAtLeast("maxLogBytes", maxLogBytes, 1);

    checkAtLeast("storeMemoryBytes", storeMemoryBytes, 1 << 20);
  }

  /** Returns the defaults for a node process that may use {@code memoryBytes} in all. */
  public static StorageSettings forMemory(long memoryBytes) {
    int ringBytes = Math.clamp(Long.highestOneBit(memoryBytes / 8), 32 << 20, 256 << 20);
    int segmentBytes = ringBytes / 4;
    return new StorageSettings(
        ringBytes,
        segmentBytes,
        4L * ringBytes,
        UNLIMITED,
        Math.clamp(memoryBytes / 12, 16L << 20, 512L << 20),
        /* discardsRingPages= */ ringBytes > memoryBytes / 6);
  }

  /** Returns small sizes that wrap the ring and fill segments often. Records are up to 192 KiB. */
  public static StorageSettings forSimulation() {
    return new StorageSettings(
        256 << 10, 32 << 10, 512 << 10, UNLIMITED, 1 << 20, /* discardsRingPages= */ false);
  }

  /** Returns the size limit of one log record. */
  public int getMaxRecordBytes() {
    return Math.min(SharedLog.MAX_RECORD_BYTES, ringBytes / 4 * 3);
  }

  public StorageSettings withSizes(int newRingBytes, int newSegmentBytes) {
    return new StorageSettings(
        newRingBytes,
        newSegmentBytes,
        reserveBytes,
        maxLogBytes,
        storeMemoryBytes,
        discardsRingPages);
  }

  public StorageSettings withDiskLimits(long newReserveBytes, long newMaxLogBytes) {
    return new StorageSettings(
        ringBytes,
        segmentBytes,
        newReserveBytes,
        newMaxLogBytes,
        storeMemoryBytes,
        discardsRingPages);
  }

  public StorageSettings withStoreMemoryBytes(long memoryBytes) {
    return new StorageSettings(
        ringBytes, segmentBytes, reserveBytes, maxLogBytes, memoryBytes, discardsRingPages);
  }

  private static void checkBufferSize(String name, int value) {
    if (value < MIN_BUFFER_BYTES || Integer.bitCount(value) != 1) {
      throw new IllegalArgumentException(
          name + " must be a power of two of at least " + MIN_BUFFER_BYTES + ", but is " + value);
    }
  }

  private static void checkAtLeast(String name, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          name + " must be at least " + minimum + ", but is " + value);
    }
  }
}
