package io.tandemlog.storage.log;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.SharedLog;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads and verifies the log, and in recovery tells a torn tail from corruption. A batch counts
 * only if all of it is intact, so the log resumes on a block boundary and no synced block is
 * rewritten.
 */
final class LogScanner {
  static final long DAMAGED = -1;
  private static final int BLOCKS_PER_READ = 1024;

  private final SegmentReader reader;
  private final FrameFormat format;
  private final Manifest manifest;

  private ByteBuffer window;
  private long windowStart;
  private long windowEnd;
  private long highestMark;

  /** Creates a scanner that reads into {@code window}, unless a record needs more room. */
  LogScanner(SegmentReader reader, FrameFormat format, Manifest manifest, ByteBuffer window) {
    this.reader = reader;
    this.format = format;
    this.manifest = manifest;
    this.window = window;
    this.highestMark = Math.max(manifest.generationStart(), manifest.startPosition());
  }

  /** Visits the records of all intact batches from {@code start}, and returns where they end. */
  long scan(long start, SharedLog.RecordVisitor visitor) {
    long position = start;
    for (long end = verifyBatch(position); end != DAMAGED; end = verifyBatch(position)) {
      visitBatch(position, visitor);
      position = end;
    }
    if (position == start && start > highestMark && !isBatchBoundary(start)) {
      throw new CorruptionException("the log has no intact batch at synced position " + start);
    }
    findMarksAfter(position);
    if (position < highestMark) {
      throw new CorruptionException(
          "the log is damaged in the batch at position "
              + position
              + ", but had been synced up to position "
              + highestMark);
    }
    return position;
  }

  /** Returns the highest position that the scanned part of the log shows to be synced. */
  long getHighestMark() {
    return highestMark;
  }

  /** Returns the first end of a batch after {@code position}, or the aligned {@code limit}. */
  long findBatchEnd(long position, long limit) {
    long end = format.alignUp(position + 1);
    while (end < limit && readTrailer(end) == null) {
      end += format.blockBytes();
    }
    return end;
  }

  private long verifyBatch(long start) {
    return verifyBatch(start, _ -> true);
  }

  /** Returns the end of the batch that continues at {@code start}, or {@link #DAMAGED}. */
  long verifyBatch(long start, Predicate<ByteBuffer> isIntactPayload) {
    for (long position = start; ; ) {
      if (format.getBatchEnd(position) > manifest.getAllocatedEnd()) {
        return DAMAGED;
      }
      int length = load(position, Integer.BYTES).getInt();
      if (length == FrameFormat.SEAL_MARKER) {
        long end = format.getBatchEnd(position);
        FrameFormat.Trailer trailer = readTrailer(end);
        return trailer != null && trailer.sealBytes() == end - position ? end : DAMAGED;
      }
      if (!isIntactRecord(position, length)
          || !isIntactPayload.test(load(position + FrameFormat.HEADER_BYTES, length))) {
        return DAMAGED;
      }
      position += FrameFormat.HEADER_BYTES + length;
    }
  }

  private boolean isIntactRecord(long position, int length) {
    if (length < 0
        || length > SharedLog.MAX_RECORD_BYTES
        || position + FrameFormat.HEADER_BYTES + length > manifest.getAllocatedEnd()
        || !isCurrent(
            position, FrameFormat.getGeneration(load(position, FrameFormat.HEADER_BYTES)))) {
      return false;
    }
    ByteBuffer frame = load(position, FrameFormat.HEADER_BYTES + length);
    return format.isIntactRecord(position, frame, frame.slice(FrameFormat.HEADER_BYTES, length));
  }

  private void visitBatch(long start, SharedLog.RecordVisitor visitor) {
    for (long position = start; ; ) {
      int length = load(position, Integer.BYTES).getInt();
      if (length == FrameFormat.SEAL_MARKER) {
        return;
      }
      // A batch larger than the window is read twice, and the second read may differ.
      if (!isIntactRecord(position, length)) {
        throw new CorruptionException("the record at position " + position + " changed on reread");
      }
      ByteBuffer payload = load(position + FrameFormat.HEADER_BYTES, length);
      visitor.visitRecord(position, Unpooled.wrappedBuffer(payload));
      position += FrameFormat.HEADER_BYTES + length;
    }
  }

  private boolean isBatchBoundary(long position) {
    return position == format.alignDown(position)
        && position <= manifest.getAllocatedEnd()
        && readTrailer(position) != null;
  }

  private void findMarksAfter(long position) {
    long end = format.alignUp(position + 1);
    for (; end <= manifest.getAllocatedEnd(); end += format.blockBytes()) {
      readTrailer(end);
    }
  }

  /** Returns the intact trailer that ends at {@code batchEnd}, if any, and notes its mark. */
  private FrameFormat.@Nullable Trailer readTrailer(long batchEnd) {
    long position = batchEnd - FrameFormat.TRAILER_BYTES;
    FrameFormat.Trailer trailer =
        format.decodeTrailer(batchEnd, load(position, FrameFormat.TRAILER_BYTES), 0);
    if (trailer == null || !isCurrent(position, trailer.generation())) {
      return null;
    }
    highestMark = Math.max(highestMark, trailer.mark());
    return trailer;
  }

  /** Rejects the intact frames that an earlier recovery discarded with a torn tail. */
  private boolean isCurrent(long position, int generation) {
    return position < manifest.generationStart()
        ? generation < manifest.generation()
        : generation == manifest.generation() && generation > 0;
  }

  /** Returns a view of the range, which is valid until the next call. */
  private ByteBuffer load(long position, int length) {
    long end = position + length;
    if (position < windowStart || end > windowEnd) {
      long start = format.alignDown(position);
      if (position < windowStart || start > windowEnd || end > windowStart + window.capacity()) {
        windowStart = start;
        windowEnd = start;
      }
      if (end > windowStart + window.capacity()) {
        window = reader.allocateBuffer((int) (format.alignUp(end) - windowStart));
      }
      long readAheadEnd = windowEnd + (long) BLOCKS_PER_READ * format.blockBytes();
      long limit = Math.min(windowStart + window.capacity(), manifest.getAllocatedEnd());
      long readEnd = Math.min(limit, Math.max(format.alignUp(end), readAheadEnd));
      reader.readBlocks(
          windowEnd, window.slice((int) (windowEnd - windowStart), (int) (readEnd - windowEnd)));
      windowEnd = readEnd;
    }
    return window.slice((int) (position - windowStart), length);
  }
}
