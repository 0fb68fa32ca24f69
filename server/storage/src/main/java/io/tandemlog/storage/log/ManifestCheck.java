package io.tandemlog.storage.log;

import io.tandemlog.storage.CorruptionException;
import java.nio.ByteBuffer;
import java.util.NavigableSet;

/** Compares a manifest, which an operator may have restored, with the segments' files. Blocks. */
record ManifestCheck(
    Manifest manifest,
    NavigableSet<Long> completeSegments,
    SegmentReader reader,
    FrameFormat format) {
  private static final int BLOCKS_PER_READ = 64;

  /** Damage alone can explain this many failed checksums in a log with few batches. */
  private static final int MAX_INVALID_TRAILER_COUNT = 3;

  /** Throws {@link CorruptionException} if the segments have batches, but none with this salt. */
  void checkSalt() {
    int blockBytes = format.blockBytes();
    int readBytes = Math.min(BLOCKS_PER_READ * blockBytes, manifest.segmentBytes());
    ByteBuffer blocks = reader.allocateBuffer(readBytes);
    long invalidCount = 0;
    for (long segment : completeSegments) {
      long segmentEnd = (segment + 1) * manifest.segmentBytes();
      for (long start = segmentEnd - manifest.segmentBytes();
          start < segmentEnd;
          start += readBytes) {
        int length = (int) Math.min(readBytes, segmentEnd - start);
        reader.readBlocks(start, blocks.slice(0, length));
        for (int end = blockBytes; end <= length; end += blockBytes) {
          int index = end - FrameFormat.TRAILER_BYTES;
          if (format.decodeTrailer(start + end, blocks, index) != null) {
            return;
          }
          invalidCount += format.isPossibleMark(start + end, blocks.getLong(index)) ? 1 : 0;
        }
      }
    }
    if (invalidCount > MAX_INVALID_TRAILER_COUNT) {
      throw new CorruptionException("the log's manifest belongs to another log");
    }
  }

  /**
   * Returns the index after the log's last segment. A crash leaves no batch in an unlisted segment.
   * If one has a batch, the manifest is an older copy, and the segment is a part of the log.
   */
  long findEndSegment() {
    for (long segment : completeSegments.tailSet(manifest.endSegment(), true).descendingSet()) {
      long start = segment * manifest.segmentBytes();
      if (reader.findBatchBoundary(start + format.blockBytes(), start + manifest.segmentBytes())
          > 0) {
        // The next segment was allocated ahead of the writer.
        return segment + (completeSegments.contains(segment + 1) ? 2 : 1);
      }
    }
    return manifest.endSegment();
  }
}
