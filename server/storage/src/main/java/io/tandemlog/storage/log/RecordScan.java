package io.tandemlog.storage.log;

import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;

/** Visits the records of a synced range in parts. A range that is released reads as damage. */
final class RecordScan implements Verifier {
  private static final int BLOCKS_PER_PART = 64;

  private final LogScanner scanner;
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
    position = Math.max(fromPosition, manifest.startPosition());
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
      long batchEnd = scanner.findBatchEnd(position, endPosition);
      scanner.visitBatch(position, batchEnd, visitor);
      position = batchEnd;
    }
    return position - partStart;
  }
}
