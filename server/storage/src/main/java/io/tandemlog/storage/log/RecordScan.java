package io.tandemlog.storage.log;

import static java.util.Objects.requireNonNull;

import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;

/**
 * Visits the records of a synced range in parts. A range that is released meanwhile reads as
 * damage.
 */
final class RecordScan implements Verifier {
  private static final int BLOCKS_PER_PART = 64;

  private final LogScanner scanner;
  private final LogRanges storedRanges;
  private final SharedLog.RecordVisitor visitor;
  private final int partBytes;
  private final long endPosition;
  private long position;

  RecordScan(
      SegmentReader reader,
      FrameFormat format,
      Manifest manifest,
      long fromPosition,
      long endPosition,
      SharedLog.RecordVisitor visitor) {
    this.endPosition = endPosition;
    this.visitor = visitor;
    storedRanges = manifest.storedRanges();
    position = storedRanges.findNextPosition(fromPosition);
    partBytes = BLOCKS_PER_PART * format.blockBytes();
    scanner = new LogScanner(reader, format, manifest, reader.allocateBuffer(4 * partBytes));
  }

  @Override
  public long getRemainingBytes() {
    return Math.max(0, endPosition - position);
  }

  @Override
  public long verifyNextPart() {
    long partStart = position;
    while (position < Math.min(endPosition, partStart + partBytes)) {
      long rangeEnd = requireNonNull(storedRanges.findRange(position)).end();
      long batchEnd = scanner.findBatchEnd(position, Math.min(endPosition, rangeEnd));
      scanner.visitBatch(position, batchEnd, visitor);
      position = storedRanges.findNextPosition(batchEnd);
    }
    return position - partStart;
  }
}
