package io.tandemlog.storage.log;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;

/**
 * Reads small ranges through the operating system's page cache. Many follows or groups that catch
 * up at once read neighboring records at different times, and would otherwise pay one disk read for
 * each. A chunk is loaded whole only on its third read, which keeps scattered reads as small as
 * their records. Thread-safe. See {@code journal/decisions/catch-up-reads.md}.
 */
final class CachedReader {
  private static final int BLOCKS_PER_CHUNK = 16;
  private static final int LOADING_READ_NUMBER = 3;

  private final SegmentReader directReader;
  private final SegmentReader bufferedReader;
  private final int segmentBytes;
  private final int chunkBytes;

  /** Direct-mapped: a chunk's start plus its number of reads. A lost update costs only time. */
  private final AtomicLongArray readCounts;

  CachedReader(
      SegmentReader directReader,
      SegmentReader bufferedReader,
      int blockBytes,
      int segmentBytes,
      int trackedChunkCount) {
    this.directReader = directReader;
    this.bufferedReader = bufferedReader;
    this.segmentBytes = segmentBytes;
    // A chunk lies in one segment, so it is either stored or released as a whole.
    chunkBytes = Math.min(BLOCKS_PER_CHUNK * blockBytes, segmentBytes);
    readCounts = new AtomicLongArray(trackedChunkCount);
  }

  /** Passes the range, which is below {@code syncedPosition}, to {@code sink} in pieces. */
  void readRange(long position, int length, long syncedPosition, Consumer<ByteBuffer> sink) {
    // Buffered reads must not race with direct writes to their file, and they read ahead.
    boolean isSegmentComplete = position + length <= syncedPosition - syncedPosition % segmentBytes;
    if (length >= chunkBytes || !isSegmentComplete) {
      directReader.readRange(position, length, sink);
      return;
    }
    long chunkStart = position & -chunkBytes;
    if (shouldLoadChunk(chunkStart)) {
      bufferedReader.readRange(chunkStart, chunkBytes, _ -> {});
    }
    bufferedReader.readRange(position, length, sink);
  }

  /** Counts a read of the chunk. */
  private boolean shouldLoadChunk(long chunkStart) {
    int index = (int) (chunkStart / chunkBytes % readCounts.length());
    long slot = readCounts.getOpaque(index);
    long readCount = (slot & -chunkBytes) == chunkStart ? slot - chunkStart : 0;
    if (readCount < LOADING_READ_NUMBER) {
      readCounts.setOpaque(index, chunkStart + readCount + 1);
    }
    return readCount + 1 == LOADING_READ_NUMBER;
  }
}
