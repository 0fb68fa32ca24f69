package io.tandemlog.storage.log;

import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.file.BlockDirectory;
import java.io.UncheckedIOException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the disk reserve that is allocated as files without content, so that no other writer
 * can take it. Deleting them lets a node on a full disk start, log a trim and clean its log. Not
 * thread-safe.
 */
public final class ReserveFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReserveFiles.class);
  private static final int MAX_FILE_COUNT = 4;

  /** A running node keeps this many files, because another writer may take all that it frees. */
  private static final int START_FILE_COUNT = 2;

  private final BlockDirectory directory;
  private final long fileBytes;

  /** Space for the log's next segment, and as much for the store. */
  private final long minFreeBytes;

  private final long refillFreeBytes;
  private int fileCount;

  ReserveFiles(BlockDirectory directory, StorageSettings settings) {
    this.directory = directory;
    fileBytes =
        Math.min(settings.segmentBytes(), settings.reserveBytes() / (4 * MAX_FILE_COUNT))
            & -directory.getBlockBytes();
    minFreeBytes = 2L * settings.segmentBytes();
    refillFreeBytes = Math.max(settings.reserveBytes() / 2, 2 * minFreeBytes);
    Map<String, Long> sizes = directory.listFiles();
    while (fileCount < MAX_FILE_COUNT && sizes.getOrDefault(getFileName(fileCount), 0L) > 0) {
      fileCount++;
    }
  }

  /**
   * Frees the space that a start needs. Called before anything in the data directory is written.
   */
  public static void releaseForStart(BlockDirectory logDirectory, StorageSettings settings) {
    new ReserveFiles(logDirectory, settings).releaseFiles(0);
  }

  long getAllocatedBytes() {
    return fileCount * fileBytes;
  }

  /** Frees space for a running node, if the disk is full. */
  void releaseIfFull() {
    releaseFiles(START_FILE_COUNT);
  }

  /** Allocates the missing files, if the disk has free space. */
  void refill() {
    while (fileCount < MAX_FILE_COUNT
        && fileBytes > 0
        && directory.getFreeBytes() >= refillFreeBytes) {
      String name = getFileName(fileCount);
      try {
        directory.createFile(name, fileBytes).close();
      } catch (UncheckedIOException e) {
        // Another writer may have taken the space since the check.
        LOGGER.warn("Cannot allocate the disk reserve: {}", e.getMessage());
        directory.deleteFile(name);
        return;
      }
      fileCount++;
    }
  }

  /** Deletes files down to {@code retainedCount}, while the disk is full. */
  void releaseFiles(int retainedCount) {
    while (fileCount > retainedCount && directory.getFreeBytes() < minFreeBytes) {
      String name = getFileName(--fileCount);
      LOGGER.warn("The disk is full, so the node frees the space of its file {}", name);
      directory.deleteFile(name);
    }
  }

  private static String getFileName(int index) {
    return "reserve-" + index;
  }
}
