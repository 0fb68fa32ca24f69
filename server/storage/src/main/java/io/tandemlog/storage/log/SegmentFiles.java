package io.tandemlog.storage.log;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SpaceLedger;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.file.BlockDirectory;
import io.tandemlog.storage.file.BlockFile;
import io.tandemlog.storage.file.DiskFullException;
import io.tandemlog.storage.file.RedundantFile;
import io.tandemlog.storage.file.SpaceWaiter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of the segment files, and the manifest that lists them. Segment {@code i} holds
 * the positions from {@code i * segmentBytes}. A file is durable before the manifest lists it, and
 * unlisted before it is recycled, so a listed file that is missing is always damage.
 */
final class SegmentFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentFiles.class);
  private static final String SUFFIX = ".segment";
  private static final Pattern FILE_NAME = Pattern.compile("0[0-9a-f]{15}" + Pattern.quote(SUFFIX));
  private static final int MAX_POOLED_SEGMENTS = 16;

  private final BlockDirectory directory;
  private final StorageSettings settings;
  private final RedundantFile manifestFile;
  private final ReserveFiles reserveFiles;
  private final SpaceLedger ledger;

  /** Released files, which keep their old names until they are reused. */
  private final ArrayDeque<String> pool = new ArrayDeque<>();

  /** Listed segments that are missing, short or have failed a read. They are not recycled. */
  private final Set<Long> unreadableSegments = new HashSet<>();

  private volatile Manifest manifest;
  private volatile long unallocatedBytes;
  private volatile long writableBytes;

  /** The size of the pooled files and the reserve files. */
  private volatile long deletableBytes;

  private volatile long reserveFileBytes;
  private volatile boolean isStopping;
  private volatile boolean isClosed;
  private @Nullable UncheckedIOException changeFailure;
  private boolean isNearlyFull;

  SegmentFiles(BlockDirectory directory, StorageSettings settings) {
    this.directory = directory;
    this.settings = settings;
    // A killed process may have left a rename unsynced.
    directory.sync();
    this.manifestFile =
        RedundantFile.open(directory, Manifest.FILE_NAME, getMaxManifestBytes(directory));
    this.manifest = Manifest.decode(manifestFile.getValue());
    this.reserveFiles = new ReserveFiles(directory, settings);
    this.ledger =
        new SpaceLedger(settings.reserveBytes(), () -> directory.getFreeBytes() + deletableBytes);
  }

  static void createManifest(BlockDirectory directory, int segmentBytes, long salt) {
    // The first block stays unused, so that 0 is never a record's position.
    long start = directory.getBlockBytes();
    LogRanges ranges = LogRanges.copyOf(List.of(new LogRange(start, Long.MAX_VALUE)));
    Manifest manifest = new Manifest(salt, segmentBytes, ranges, 0, 0, start, List.of());
    RedundantFile.create(
        directory, Manifest.FILE_NAME, getMaxManifestBytes(directory), manifest.encode());
  }

  Manifest getManifest() {
    return manifest;
  }

  BlockFile openSegment(long segment) {
    checkOpen();
    return directory.openFile(getFileName(segment));
  }

  BlockFile openBufferedSegment(long segment) {
    checkOpen();
    return directory.openBufferedFile(getFileName(segment));
  }

  /** Returns the space that new segments can take, as of the last refresh. */
  long getUnallocatedBytes() {
    return unallocatedBytes;
  }

  /** Returns the space for new segments if the store keeps only the size of one. */
  long getWritableBytes() {
    // A job of the store can take much of it between two refreshes.
    long diskBytes = ledger.getFreeBytes() - reserveFileBytes - manifest.segmentBytes();
    return Math.clamp(diskBytes, 0, writableBytes);
  }

  SpaceLedger getSpaceLedger() {
    return ledger;
  }

  long getAllocatedBytes() {
    Manifest current = manifest;
    return current.countSegments() * current.segmentBytes();
  }

  /** Makes sure that the segments below {@code position} exist durably. Waits on a full disk. */
  void allocateUpTo(long position) {
    while (manifest.getAllocatedEnd() < position) {
      SpaceWaiter.writeWhenPossible(() -> addNeededSegment(position), () -> isStopping);
    }
  }

  /** Ends the waits of {@link #allocateUpTo}, which then fail. */
  void cancelSpaceWaits() {
    isStopping = true;
  }

  private synchronized void addNeededSegment(long position) {
    try {
      addSegments(position, /* maxCount= */ 1);
    } catch (DiskFullException e) {
      // A node that waits does not start again, so its log needs the files for a start now.
      reserveFiles.releaseFiles(/* retainedCount= */ 0);
      throw e;
    }
  }

  /** Notes a failed read. Returns whether it is the first one of a segment that is not released. */
  synchronized boolean markUnreadable(long segment) {
    return !manifest.isSegmentReleased(segment) && unreadableSegments.add(segment);
  }

  /** Rewrites the manifest if one of its copies is damaged. */
  synchronized void repairManifest() {
    runChange(manifestFile::repairCopies);
  }

  /**
   * Lists the segments below {@code endSegment} too, in memory only: {@link #startGeneration}
   * stores the change.
   */
  synchronized void adoptSegments(long endSegment) {
    manifest = manifest.withEndSegment(endSegment);
  }

  /** Returns the segments, listed or not, whose files exist and have the full size. */
  synchronized NavigableSet<Long> findCompleteSegments() {
    NavigableSet<Long> segments = new TreeSet<>();
    directory
        .listFiles()
        .forEach(
            (name, size) -> {
              if (FILE_NAME.matcher(name).matches() && size == manifest.segmentBytes()) {
                segments.add(
                    HexFormat.fromHexDigitsToLong(name, 0, name.length() - SUFFIX.length()));
              }
            });
    return segments;
  }

  /** Ends a recovery. No segment is deleted or pooled before that has confirmed the manifest. */
  synchronized void startGeneration(long position) {
    updateManifest(current -> current.withNextGeneration(position, getMaxManifestBytes(directory)));
    checkFiles();
  }

  /** Replaces the missing file of a listed segment. Any records that it had count as damaged. */
  synchronized void recreateSegment(long segment) {
    LOGGER.warn("Log segment {} is missing, and is created again", getFileName(segment));
    runChange(() -> createSegmentFiles(segment, segment + 1));
  }

  /**
   * Releases the range between the batch boundaries {@code start} and {@code end}, and pools the
   * segments that this frees. If there are none, it changes nothing and returns false.
   */
  synchronized boolean releaseRange(long start, long end) {
    Manifest changed = manifest.withReleasedRange(start, end);
    long[] segments = manifest.streamSegments().filter(changed::isSegmentReleased).toArray();
    if (segments.length > 0) {
      // A manifest that outgrows its file needs free space.
      reserveFiles.releaseIfFull();
      updateManifest(_ -> changed);
    }
    for (long segment : segments) {
      if (unreadableSegments.remove(segment)) {
        directory.deleteFile(getFileName(segment));
      } else {
        pool.add(getFileName(segment));
      }
    }
    return segments.length > 0;
  }

  /** Deletes surplus pooled files and samples the free space. */
  void refreshFreeSpace() {
    // Deleting a large file is slow, so it must not hold the lock that the writer may need.
    for (String name = pollSurplusFile(); name != null; name = pollSurplusFile()) {
      directory.deleteFile(name);
    }
    sampleFreeSpace();
  }

  /** Empties the pool durably, and returns the end of the segments that may have come from it. */
  long deletePooledFiles() {
    for (String name = pollPooledFile(); name != null; name = pollPooledFile()) {
      directory.deleteFile(name);
    }
    synchronized (this) {
      runChange(directory::sync);
      return manifest.getAllocatedEnd();
    }
  }

  /** Returns whether a segment can be added, with a margin for other writers to the disk. */
  synchronized boolean hasSpaceForSegment() {
    return !pool.isEmpty() || directory.getFreeBytes() >= 2L * manifest.segmentBytes();
  }

  /** Refuses later use: after a quarantine, the same file names belong to another log. */
  synchronized void close() {
    isClosed = true;
    pool.clear();
  }

  private synchronized void sampleFreeSpace() {
    if (!isClosed) {
      reserveFiles.releaseIfFull();
      reserveFiles.refill();
    }
    long pooledBytes = (long) pool.size() * manifest.segmentBytes();
    reserveFileBytes = reserveFiles.getAllocatedBytes();
    deletableBytes = pooledBytes + reserveFileBytes;
    ledger.sampleFreeSpace();
    long quotaBytes = Math.max(0, settings.maxLogBytes() - getAllocatedBytes());
    unallocatedBytes = Math.min(quotaBytes, getAvailableBytes() + pooledBytes);
    writableBytes =
        Math.clamp(directory.getFreeBytes() + pooledBytes - manifest.segmentBytes(), 0, quotaBytes);
    if (isNearlyFull != (unallocatedBytes < settings.reserveBytes())) {
      isNearlyFull = !isNearlyFull;
      LOGGER.warn(
          isNearlyFull
              ? "The disk is nearly full: {} MiB are left of a reserve of {} MiB. Commits are refused until streams are deleted or trimmed, or space is added"
              : "The disk is no longer nearly full: {} MiB are free, and the reserve is {} MiB",
          unallocatedBytes >> 20,
          settings.reserveBytes() >> 20);
    }
  }

  /** The store cannot use pooled space, so none is kept while the disk is short of the reserve. */
  private synchronized @Nullable String pollSurplusFile() {
    boolean hasSurplus =
        pool.size() > MAX_POOLED_SEGMENTS || getAvailableBytes() < settings.reserveBytes();
    return hasSurplus ? pool.poll() : null;
  }

  private synchronized @Nullable String pollPooledFile() {
    return pool.poll();
  }

  /** Adds segments below {@code position}, which share the syncs of the directory and manifest. */
  synchronized void addSegments(long position, int maxCount) {
    long endSegment =
        Math.min(Math.ceilDiv(position, manifest.segmentBytes()), manifest.endSegment() + maxCount);
    if (endSegment <= manifest.endSegment()) {
      return;
    }
    runChange(() -> createSegmentFiles(manifest.endSegment(), endSegment));
    updateManifest(current -> current.withEndSegment(endSegment));
    sampleFreeSpace();
  }

  private void createSegmentFiles(long startSegment, long endSegment) {
    for (long segment = startSegment; segment < endSegment; segment++) {
      String name = getFileName(segment);
      if (!recycleFile(name)) {
        reserveFiles.releaseIfFull();
        try (BlockFile file = directory.createFile(name, manifest.segmentBytes())) {
          file.sync();
        }
      }
    }
    directory.sync();
  }

  /** Gives a pooled file the name {@code name}, and returns false if there is none. */
  private boolean recycleFile(String name) {
    while (!pool.isEmpty()) {
      try {
        directory.renameFile(pool.remove(), name);
        directory.dropCachedPages(name);
        return true;
      } catch (CorruptionException e) {
        LOGGER.warn("A released segment cannot be reused: {}", e.getMessage());
      }
    }
    return false;
  }

  /**
   * Runs {@code change} unless an earlier one has failed. Several threads make changes, and one
   * that repeated another's failed fsync could see it succeed without the data.
   */
  private void runChange(Runnable change) {
    checkOpen();
    if (changeFailure != null) {
      throw new UncheckedIOException(changeFailure.getMessage(), new IOException(changeFailure));
    }
    try {
      change.run();
    } catch (DiskFullException e) {
      throw e;
    } catch (UncheckedIOException e) {
      changeFailure = e;
      throw e;
    }
  }

  private long getAvailableBytes() {
    return Math.max(
        0,
        directory.getFreeBytes() + reserveFiles.getAllocatedBytes() - ledger.getCompactionBytes());
  }

  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the log is closed");
    }
  }

  private void updateManifest(UnaryOperator<Manifest> change) {
    Manifest changed = change.apply(manifest);
    runChange(() -> manifestFile.writeValue(changed.encode()));
    manifest = changed;
  }

  private void checkFiles() {
    NavigableMap<String, Long> sizes = directory.listFiles();
    for (long segment : manifest.streamSegments().toArray()) {
      String name = getFileName(segment);
      Long size = sizes.remove(name);
      if (size == null || size != manifest.segmentBytes()) {
        LOGGER.warn(
            "Log segment {} is missing or does not have {} bytes", name, manifest.segmentBytes());
        unreadableSegments.add(segment);
      }
    }
    String startName = getFileName(manifest.getStartSegment());
    sizes.forEach(
        (name, size) -> {
          if (!name.endsWith(SUFFIX)) {
            return;
          }
          if (name.compareTo(startName) < 0 && size == manifest.segmentBytes()) {
            pool.add(name);
          } else {
            directory.deleteFile(name);
          }
        });
  }

  private static int getMaxManifestBytes(BlockDirectory directory) {
    return directory.getBlockBytes() - RedundantFile.HEADER_BYTES;
  }

  static String getFileName(long segment) {
    return HexFormat.of().toHexDigits(segment) + SUFFIX;
  }
}
