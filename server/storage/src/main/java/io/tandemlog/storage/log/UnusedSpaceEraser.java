package io.tandemlog.storage.log;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/**
 * Removes the old records in the three kinds of space that a log holds but does not use: the
 * released ranges of stored segments, the pooled files, and the recycled space after the end. The
 * order matters, because a segment can pass from each kind to the next meanwhile.
 */
final class UnusedSpaceEraser {
  private final SegmentFiles files;
  private final ByteBuffer zeros;
  private final Object releaseLock;
  private final Object writeLock;
  private final LongSupplier writtenPosition;
  private final int segmentBytes;
  private long position;

  /** The allocated end of the log when the pool was empty, and -1 before that. */
  private long allocatedEnd = -1;

  /** The locks exclude releases, and the changes of {@code writtenPosition}. */
  UnusedSpaceEraser(
      SegmentFiles files,
      ByteBuffer zeros,
      Object releaseLock,
      Object writeLock,
      LongSupplier writtenPosition) {
    this.files = files;
    this.zeros = zeros;
    this.releaseLock = releaseLock;
    this.writeLock = writeLock;
    this.writtenPosition = writtenPosition;
    segmentBytes = files.getManifest().segmentBytes();
  }

  /** Returns whether a part was left. */
  boolean eraseNextPart() {
    if (allocatedEnd < 0) {
      if (!eraseReleasedPart()) {
        allocatedEnd = files.deletePooledFiles();
        position = 0;
      }
      return true;
    }
    synchronized (writeLock) {
      return eraseRange(writtenPosition.getAsLong(), allocatedEnd);
    }
  }

  private boolean eraseReleasedPart() {
    synchronized (releaseLock) {
      long previousEnd = 0;
      for (LogRange range : files.getManifest().storedRanges().listRanges()) {
        long previousSegmentEnd = Math.ceilDiv(previousEnd, segmentBytes) * segmentBytes;
        long segmentStart = range.start() / segmentBytes * segmentBytes;
        if (eraseRange(previousEnd, Math.min(previousSegmentEnd, range.start()))
            || eraseRange(Math.max(previousEnd, segmentStart), range.start())) {
          return true;
        }
        previousEnd = range.end();
      }
      return false;
    }
  }

  /**
   * Erases the next part of a range from {@link #position} on, and returns whether one was left.
   */
  private boolean eraseRange(long minStart, long end) {
    long start = Math.max(position, minStart);
    if (start >= end) {
      return false;
    }
    long offset = start % segmentBytes;
    int length = (int) Math.min(end - start, Math.min(zeros.capacity(), segmentBytes - offset));
    position = start + length;
    try (BlockFile file = files.openSegment(start / segmentBytes)) {
      file.write(offset, zeros.slice(0, length));
      file.sync();
    } catch (CorruptionException _) {
      // A missing file has no records.
    }
    return true;
  }
}
