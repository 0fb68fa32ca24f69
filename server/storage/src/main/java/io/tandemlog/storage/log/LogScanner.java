package io.tandemlog.storage.log;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.Unpooled;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.SharedLog;
import java.nio.ByteBuffer;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and verifies the log, and in recovery tells a torn tail from damage. A torn batch is
 * dropped whole, so the log resumes on a block boundary. A synced block is rewritten only to
 * correct one flipped bit. Any other damaged batch loses only the records that fail their
 * checksums.
 */
final class LogScanner {
  static final long DAMAGED = -1;
  private static final long NO_POSITION = -1;
  private static final int BLOCKS_PER_READ = 1024;
  private static final Logger LOGGER = LoggerFactory.getLogger(LogScanner.class);

  private final SegmentReader reader;
  private final FrameFormat format;
  private final Manifest manifest;

  private ByteBuffer window;
  private long windowStart;
  private long windowEnd;
  private long highestMark;
  private long lastTrailerEnd;
  private long unreadableEnd;

  /** The position at which {@link #load} substitutes {@link #correctedBlock} for the stored one. */
  private long correctedPosition = NO_POSITION;

  private @Nullable ByteBuffer correctedBlock;

  /** Creates a scanner that reads into {@code window}, unless a record needs more room. */
  LogScanner(SegmentReader reader, FrameFormat format, Manifest manifest, ByteBuffer window) {
    this.reader = reader;
    this.format = format;
    this.manifest = manifest;
    this.window = window;
    this.highestMark = Math.max(manifest.generationStart(), manifest.startPosition());
  }

  /**
   * Visits the records and the damage from {@code start}, and returns where the log ends.
   *
   * @param minEnd an aligned position, at least {@code start}, up to which the log was synced
   * @param writer stores the corrected blocks
   */
  long scan(long start, long minEnd, SegmentWriter writer, SharedLog.RecordVisitor visitor) {
    long position = visitIntactBatches(start, visitor);
    findMarksAfter(position);
    if (position == start && start == minEnd && start > highestMark && readTrailer(start) == null) {
      visitor.visitDamage(start - format.blockBytes(), start);
    }
    // An unreadable block may hold a mark, and may become readable again, so it is not overwritten.
    long retainedEnd = Math.max(Math.max(highestMark, minEnd), unreadableEnd);
    while (true) {
      long end = correctBatch(position, writer);
      if (end == DAMAGED) {
        if (position >= retainedEnd) {
          return position;
        }
        end = findBatchEnd(position, manifest.getAllocatedEnd());
        if (readTrailer(end) == null) {
          end = retainedEnd;
        }
      }
      visitBatch(position, end, visitor);
      position = visitIntactBatches(end, visitor);
    }
  }

  /**
   * Inverts the one bit that makes the batch at {@code position} intact, and returns the batch's
   * end, or {@link #DAMAGED}. Keeping a whole batch is safe even if its write was torn. A marked
   * batch is corrected too, because skipped damage does not show whose last entries it hides.
   */
  private long correctBatch(long position, SegmentWriter writer) {
    if (position >= lastTrailerEnd) {
      return DAMAGED;
    }
    long end = findBatchEnd(position, lastTrailerEnd);
    FrameFormat.Trailer trailer = readTrailer(end);
    if (trailer == null || !FrameFormat.hasBatchChecksum(trailer.sealBytes())) {
      return DAMAGED;
    }
    long checksumPosition = FrameFormat.getBatchChecksumPosition(end);
    BatchChecksum checksum = new BatchChecksum();
    for (long next = position; next < checksumPosition; next += format.blockBytes()) {
      checksum.addBytes(load(next, (int) Math.min(format.blockBytes(), checksumPosition - next)));
    }
    long bitIndex = checksum.findFlippedBit(load(checksumPosition, Integer.BYTES).getInt());
    if (bitIndex == BatchChecksum.NO_BIT) {
      return DAMAGED;
    }
    long bytePosition = position + bitIndex / Byte.SIZE;
    long blockPosition = format.alignDown(bytePosition);
    if (correctedBlock == null) {
      correctedBlock = reader.allocateBuffer(format.blockBytes());
    }
    ByteBuffer block = correctedBlock.duplicate().put(load(blockPosition, format.blockBytes()));
    int index = (int) (bytePosition - blockPosition);
    block.put(index, (byte) (block.get(index) ^ (1 << (bitIndex % Byte.SIZE))));
    setCorrectedPosition(blockPosition);
    if (verifyBatch(position) != end) {
      setCorrectedPosition(NO_POSITION);
      return DAMAGED;
    }
    writer.rewriteBlock(blockPosition, block.flip());
    LOGGER.warn("Corrected a damaged bit of the log at position {}", bytePosition);
    return end;
  }

  private void setCorrectedPosition(long position) {
    correctedPosition = position;
    windowEnd = windowStart;
  }

  /** Returns the highest position that the scanned part of the log shows to be synced. */
  long getHighestMark() {
    return highestMark;
  }

  /** Returns whether the scan has found an intact seal that ends after {@code position}. */
  boolean hasSealAfter(long position) {
    return lastTrailerEnd > position;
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
      if (!isIntactRecord(position, length, manifest.getAllocatedEnd())
          || !isIntactPayload.test(load(position + FrameFormat.HEADER_BYTES, length))) {
        return DAMAGED;
      }
      position += FrameFormat.HEADER_BYTES + length;
    }
  }

  private boolean isIntactRecord(long position, int length, long limit) {
    if (length < 0
        || length > SharedLog.MAX_RECORD_BYTES
        || position + FrameFormat.HEADER_BYTES + length > limit
        || !manifest.isCurrent(
            position, FrameFormat.getGeneration(load(position, FrameFormat.HEADER_BYTES)))) {
      return false;
    }
    ByteBuffer frame = load(position, FrameFormat.HEADER_BYTES + length);
    return format.isIntactRecord(position, frame, frame.slice(FrameFormat.HEADER_BYTES, length));
  }

  private long visitIntactBatches(long start, SharedLog.RecordVisitor visitor) {
    long position = start;
    for (long end = verifyBatch(position); end != DAMAGED; end = verifyBatch(position)) {
      visitBatch(position, end, visitor);
      position = end;
    }
    return position;
  }

  /** Verifies each record, even of a verified batch: one larger than the window is read twice. */
  void visitBatch(long start, long end, SharedLog.RecordVisitor visitor) {
    visitBatch(start, end, this::findIntactRecord, visitor);
  }

  /** Like a recovery's visit, but faster: a damaged range may include intact records. */
  void locateDamage(long start, long end, SharedLog.RecordVisitor visitor) {
    visitBatch(start, end, this::skipDamagedRecords, visitor);
  }

  /**
   * Follows the lengths of damaged records, and tries every position only if they lead to no frame.
   */
  private long skipDamagedRecords(long start, long limit) {
    for (long position = start; position + FrameFormat.HEADER_BYTES <= limit; ) {
      int length = load(position, Integer.BYTES).getInt();
      if (isIntactRecord(position, length, limit)) {
        return position;
      }
      position += FrameFormat.HEADER_BYTES + Integer.toUnsignedLong(length);
      if (position == limit) {
        return limit;
      }
    }
    return findIntactRecord(start, limit);
  }

  private void visitBatch(
      long start, long end, LongBinaryOperator recordFinder, SharedLog.RecordVisitor visitor) {
    FrameFormat.Trailer trailer = readTrailer(end);
    long recordsEnd = trailer == null ? end : end - trailer.sealBytes();
    for (long position = start; position < recordsEnd; ) {
      long recordPosition = recordFinder.applyAsLong(position, recordsEnd);
      if (recordPosition > position) {
        visitor.visitDamage(position, recordPosition);
        position = recordPosition;
      } else {
        int length = load(position, Integer.BYTES).getInt();
        ByteBuffer payload = load(position + FrameFormat.HEADER_BYTES, length);
        visitor.visitRecord(position, Unpooled.wrappedBuffer(payload));
        position += FrameFormat.HEADER_BYTES + length;
      }
    }
  }

  /**
   * Returns the position of the first intact record from {@code start}, or {@code limit}. A payload
   * cannot imitate a record, because the checksum covers the salt and the position.
   */
  private long findIntactRecord(long start, long limit) {
    for (long position = start; position + FrameFormat.HEADER_BYTES <= limit; position++) {
      if (isIntactRecord(position, load(position, Integer.BYTES).getInt(), limit)) {
        return position;
      }
    }
    return limit;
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
    if (trailer != null && trailer.generation() > manifest.generation()) {
      throw new CorruptionException(
          "the log's manifest is an old copy: it has generation %d, but the segments have %d"
              .formatted(manifest.generation(), trailer.generation()));
    }
    if (trailer == null || !manifest.isCurrent(position, trailer.generation())) {
      return null;
    }
    highestMark = Math.max(highestMark, trailer.mark());
    lastTrailerEnd = Math.max(lastTrailerEnd, batchEnd);
    return trailer;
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
        // The collector may unmap the old window only much later.
        reader.discardBuffer(window);
        window = reader.allocateBuffer((int) (format.alignUp(end) - windowStart));
      }
      long readAheadEnd = windowEnd + (long) BLOCKS_PER_READ * format.blockBytes();
      long limit = Math.min(windowStart + window.capacity(), manifest.getAllocatedEnd());
      long readEnd = Math.min(limit, Math.max(format.alignUp(end), readAheadEnd));
      ByteBuffer blocks =
          window.slice((int) (windowEnd - windowStart), (int) (readEnd - windowEnd));
      unreadableEnd = Math.max(unreadableEnd, reader.readBlocks(windowEnd, blocks));
      if (correctedPosition >= windowEnd && correctedPosition < readEnd) {
        blocks.put(
            (int) (correctedPosition - windowEnd),
            requireNonNull(correctedBlock),
            0,
            format.blockBytes());
      }
      windowEnd = readEnd;
    }
    return window.slice((int) (position - windowStart), length);
  }
}
