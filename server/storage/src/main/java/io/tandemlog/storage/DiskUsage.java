package io.tandemlog.storage;

/**
 * A sample of a node's disk usage.
 *
 * @param usedBytes the size of the log's live segments and of the store
 * @param freeBytes the space that the log can still use, including its reserve
 * @param writtenBytes the bytes written to the log since it was opened, including padding
 * @param syncCount the group commits since the log was opened
 * @param hasForkFiles whether the {@link ForkArchive} exists
 */
public record DiskUsage(
    long usedBytes, long freeBytes, long writtenBytes, long syncCount, boolean hasForkFiles) {
  /** The usage of storage that has not been opened. */
  public static final DiskUsage UNKNOWN = new DiskUsage(0, 0, 0, 0);

  public DiskUsage(long usedBytes, long freeBytes, long writtenBytes, long syncCount) {
    this(usedBytes, freeBytes, writtenBytes, syncCount, false);
  }

  /** Returns this sample with {@code bytes} more in use. */
  public DiskUsage addUsedBytes(long bytes) {
    return new DiskUsage(usedBytes + bytes, freeBytes, writtenBytes, syncCount, hasForkFiles);
  }

  public DiskUsage withForkFiles(boolean hasFiles) {
    return new DiskUsage(usedBytes, freeBytes, writtenBytes, syncCount, hasFiles);
  }
}
