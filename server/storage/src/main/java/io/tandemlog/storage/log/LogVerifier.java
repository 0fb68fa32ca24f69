package io.tandemlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;

/** Verifies the stored ranges up to a synced position, while segments are being released. */
final class LogVerifier implements Verifier {
  /** A longer read would delay the group commit that queues behind it on the device. */
  private static final int BLOCKS_PER_PART = 256;

  private final SegmentFiles files;
  private final LogScanner scanner;
  private final SharedLog.DamageInspector inspector;
  private final int partBytes;
  private final long endPosition;
  private long position;

  LogVerifier(
      SegmentFiles files,
      SegmentReader reader,
      FrameFormat format,
      long syncedPosition,
      SharedLog.DamageInspector inspector) {
    this.files = files;
    this.inspector = inspector;
    partBytes = BLOCKS_PER_PART * format.blockBytes();
    scanner = new LogScanner(reader, format, files.getManifest(), reader.allocateBuffer(partBytes));
    endPosition = syncedPosition;
  }

  @Override
  public long getRemainingBytes() {
    return getStoredRanges().countBytes(position, endPosition);
  }

  @Override
  public long verifyNextPart() {
    long partStart = getStoredRanges().findNextPosition(position);
    long partEnd = Math.min(endPosition, partStart + partBytes);
    position = partStart;
    for (LogRange range = getStoredRanges().findRange(position);
        range != null && position < partEnd;
        range = getStoredRanges().findRange(position)) {
      verifyBatch(Math.min(endPosition, range.end()));
    }
    return position - partStart;
  }

  private void verifyBatch(long limit) {
    long start = position;
    long end = scanner.verifyBatch(start, inspector::isIntactPayload);
    if (end == LogScanner.DAMAGED) {
      end = scanner.findBatchEnd(start, Math.min(limit, start + partBytes));
      scanner.locateDamage(start, end, new DamageLocator());
    }
    position = files.getManifest().isReleased(start) ? start : end;
  }

  /** Reports single records, because the repair reads every stored record in a reported range. */
  private final class DamageLocator implements SharedLog.RecordVisitor {
    @Override
    public void visitRecord(long position, ByteBuf record) {
      if (!inspector.isIntactPayload(record.nioBuffer())) {
        visitDamage(position, position + FrameFormat.HEADER_BYTES + record.readableBytes());
      }
    }

    @Override
    public void visitDamage(long start, long end) {
      // A segment that was released during the read may hold other bytes by now.
      if (!files.getManifest().isReleased(start)) {
        inspector.onDamagedRange(start, end);
      }
    }
  }

  private LogRanges getStoredRanges() {
    return files.getManifest().storedRanges();
  }
}
