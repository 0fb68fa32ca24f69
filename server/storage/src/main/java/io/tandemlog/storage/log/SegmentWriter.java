package io.tandemlog.storage.log;

import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.file.BlockFile;
import java.nio.ByteBuffer;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Writes and syncs ranges of the log. One write and one sync may run at the same time. It keeps
 * descriptors of its own, because an interrupted reader closes the one that it is using.
 */
final class SegmentWriter implements AutoCloseable {
  private final SegmentFiles files;
  private final SegmentReader reader;
  private final int segmentBytes;
  private final ConcurrentSkipListMap<Long, BlockFile> openFiles = new ConcurrentSkipListMap<>();

  SegmentWriter(SegmentFiles files, SegmentReader reader) {
    this.reader = reader;
    this.files = files;
    this.segmentBytes = files.getManifest().segmentBytes();
  }

  void writeRange(AppendRing ring, long start, long end) {
    files.allocateUpTo(end);
    for (long next = start; next < end; ) {
      long offset = next % segmentBytes;
      ByteBuffer piece = ring.slice(next, Math.min(end - next, segmentBytes - offset));
      int pieceBytes = piece.remaining();
      getFile(next / segmentBytes).write(offset, piece);
      next += pieceBytes;
    }
  }

  /** Syncs the segments that overlap the range, and closes those that it completes. */
  void syncRange(long start, long end) {
    for (long segment = start / segmentBytes; segment * segmentBytes < end; segment++) {
      BlockFile file = getFile(segment);
      file.sync();
      if ((segment + 1) * segmentBytes <= end) {
        openFiles.remove(segment);
        file.close();
      }
    }
  }

  /** Syncs the segments that overlap the range, other than those whose files are missing. */
  void syncRecoveredRange(long start, long end) {
    for (long segment = start / segmentBytes; segment * segmentBytes < end; segment++) {
      try (BlockFile file = files.openSegment(segment)) {
        file.sync();
      } catch (CorruptionException _) {
        files.markUnreadable(segment);
      }
    }
  }

  /** Replaces one block durably during a recovery. */
  void rewriteBlock(long position, ByteBuffer block) {
    try (BlockFile file = files.openSegment(position / segmentBytes)) {
      file.write(position % segmentBytes, block);
      file.sync();
    }
  }

  @Override
  public void close() {
    openFiles.values().forEach(BlockFile::close);
    openFiles.clear();
  }

  private BlockFile getFile(long segment) {
    BlockFile file = openFiles.get(segment);
    if (file == null) {
      try {
        file = files.openSegment(segment);
      } catch (CorruptionException _) {
        files.recreateSegment(segment);
        reader.closeCachedFiles();
        file = files.openSegment(segment);
      }
      openFiles.put(segment, file);
    }
    return file;
  }
}
