package io.tandemlog.storage;

import java.util.List;

/**
 * A sample of a node's disk usage.
 *
 * @param usedBytes the size of the log's live segments and of the store
 * @param freeBytes the space above the reserve, which is 0 once writes are refused
 * @param writtenBytes the bytes written to the log since it was opened, including padding
 * @param syncCount the group commits since the log was opened
 * @param retainedCopies the paths in the data directory of the quarantined contents, the damaged
 *     stores and the {@link ForkArchive}, which only an operator removes
 */
public record DiskUsage(
    long usedBytes,
    long freeBytes,
    long writtenBytes,
    long syncCount,
    List<String> retainedCopies) {
  /** The usage of storage that has not been opened. */
  public static final DiskUsage UNKNOWN = new DiskUsage(0, 0, 0, 0);

  public DiskUsage(long usedBytes, long freeBytes, long writtenBytes, long syncCount) {
    this(usedBytes, freeBytes, writtenBytes, syncCount, List.of());
  }

  /** Returns this sample with {@code bytes} more in use. */
  public DiskUsage addUsedBytes(long bytes) {
    return new DiskUsage(usedBytes + bytes, freeBytes, writtenBytes, syncCount, retainedCopies);
  }

  public DiskUsage withRetainedCopies(List<String> paths) {
    return new DiskUsage(usedBytes, freeBytes, writtenBytes, syncCount, paths);
  }

  public boolean hasForkFiles() {
    return retainedCopies.contains(ForkArchive.DIRECTORY_NAME);
  }
}
