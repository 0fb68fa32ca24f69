package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.storage.SharedLog;

/**
 * Reads the records of one index chunk from the log. A busy stream's records lie close together, so
 * one read of the disk serves several of them. Blocks.
 */
public final class ChunkReader {
  private static final int MAX_SPAN_BYTES = 256 << 10;

  /** Reading this many unneeded bytes costs less than another read. */
  private static final int MAX_UNNEEDED_BYTES_PER_RECORD = 16 << 10;

  private final SharedLog log;
  private final IndexChunk chunk;
  private final long endOffset;
  private final int maxSpanBytes;
  private ByteBuf span = Unpooled.EMPTY_BUFFER;
  private long spanPosition;

  /**
   * Creates a reader that reads ahead neither to {@code endOffset} nor by more than {@code
   * maxBytes}.
   */
  public ChunkReader(SharedLog log, IndexChunk chunk, long endOffset, int maxBytes) {
    this.log = log;
    this.chunk = chunk;
    this.endOffset = Math.min(endOffset, chunk.getEndOffset());
    maxSpanBytes = Math.min(maxBytes, MAX_SPAN_BYTES);
  }

  /** Appends a record, and returns whether it is there and is the one that the index describes. */
  public boolean readRecord(long offset, ByteBuf output) {
    RecordLocation location = chunk.getLocation(offset);
    if (!location.hasChecksum()) {
      return location.readRecord(log, output);
    }
    long position = location.position();
    int length = location.length();
    if (!isInSpan(position, length)) {
      readSpan(offset);
    }
    int index = (int) (position - spanPosition);

    if (isInSpan(position, length) && location.matchesRecord(span.slice(index, length))) {
      output.writeBytes(span, index, length);
      return true;
    }
    int startIndex = output.writerIndex();
    // The page cache may hold the result of a faulty read.
    return location.readRecord(log, output)
        || location.readRecordUncached(log, output.writerIndex(startIndex));
  }

  private boolean isInSpan(long position, int length) {
    return position >= spanPosition && position + length <= spanPosition + span.writerIndex();
  }

  /** Reads the range of the records from {@code firstOffset} on, if more than one is close. */
  private void readSpan(long firstOffset) {
    long start = chunk.getPosition(firstOffset);
    long end = start + chunk.getLength(firstOffset);
    long allowedBytes = end - start;
    long offset = firstOffset + 1;
    for (; offset < endOffset; offset++) {
      long newStart = Math.min(start, chunk.getPosition(offset));
      long newEnd = Math.max(end, chunk.getPosition(offset) + chunk.getLength(offset));
      allowedBytes += chunk.getLength(offset) + MAX_UNNEEDED_BYTES_PER_RECORD;
      // A span that starts on disk cannot end in bytes that are only in memory.
      if (newEnd - newStart > Math.min(allowedBytes, maxSpanBytes)
          || newEnd > log.getSyncedPosition()) {
        break;
      }
      start = newStart;
      end = newEnd;
    }
    if (offset > firstOffset + 1) {
      int spanBytes = (int) (end - start);
      span = span.capacity() >= spanBytes ? span.clear() : Unpooled.buffer(spanBytes);
      spanPosition = start;
      if (!log.read(start, spanBytes, span)) {
        span.clear();
      }
    }
  }
}
