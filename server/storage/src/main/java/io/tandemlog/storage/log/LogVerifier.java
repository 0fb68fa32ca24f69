package io.tandemlog.storage.log;

import io.netty.buffer.ByteBuf;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;

/** Verifies the log from its start to a synced position, while segments are being released. */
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
    position = getStartPosition();
  }

  @Override
  public long getRemainingBytes() {
    return Math.max(0, endPosition - Math.max(position, getStartPosition()));
  }

  @Override
  public long verifyNextPart() {
    long partStart = Math.max(position, getStartPosition());
    long partEnd = Math.min(endPosition, partStart + partBytes);
    position = partStart;
    while (position < partEnd && position >= getStartPosition()) {
      verifyBatch();
    }
    return position - partStart;
  }

  private void verifyBatch() {
    long start = position;
    long end = scanner.verifyBatch(start, inspector::isIntactPayload);
    if (end == LogScanner.DAMAGED) {
      end = scanner.findBatchEnd(start, Math.min(endPosition, start + partBytes));
      scanner.locateDamage(start, end, new DamageLocator());
    }
    position = start < getStartPosition() ? start : end;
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
      if (start >= getStartPosition()) {
        inspector.onDamagedRange(start, end);
      }
    }
  }

  private long getStartPosition() {
    return files.getManifest().startPosition();
  }
}
