package io.tandemlog.server.replication.transfer;

import io.tandemlog.storage.SharedLog;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets a node's snapshot imports start only when all of their data fits above the disk's reserve,
 * so that they do not make it refuse commits. The cleaner frees space for those that wait.
 * Thread-safe. See {@code journal/decisions/import-space.md}.
 */
public final class ImportSpace {
  /** The cleaner's copies and new commits need space too, which is allocated by the segment. */
  private static final int MARGIN_SEGMENT_COUNT = 3;

  /** The first of these may have started before the last request. */
  private static final int MAX_IDLE_CLEANING_COUNT = 2;

  private final SharedLog log;

  /** What the started imports have yet to write. */
  private final AtomicLong grantedBytes = new AtomicLong();

  /** How often the cleaner has freed all that it can, since any import has made progress. */
  private final AtomicInteger idleCleaningCount = new AtomicInteger();

  public ImportSpace(SharedLog log) {
    this.log = log;
  }

  public void onLogCleaned() {
    idleCleaningCount.incrementAndGet();
  }

  public Reservation requestBytes(long byteCount) {
    idleCleaningCount.set(0);
    log.addExpectedBytes(byteCount);
    return new Reservation(byteCount);
  }

  /** The space of one import. One loop owns it. */
  public final class Reservation {
    private long remainingBytes;
    private boolean isGranted;

    private Reservation(long byteCount) {
      remainingBytes = byteCount;
    }

    public boolean isGranted() {
      return isGranted;
    }

    /**
     * Grants the space if it is free, if {@code isUrgent}, or if waiting would free no more. The
     * import then uses the reserve.
     */
    public void tryGrant(boolean isUrgent) {
      long requiredBytes =
          grantedBytes.addAndGet(remainingBytes)
              + (long) MARGIN_SEGMENT_COUNT * log.getSegmentBytes();
      isGranted =
          isUrgent
              || remainingBytes == 0
              || requiredBytes <= log.getHeadroomBytes()
              || idleCleaningCount.get() >= MAX_IDLE_CLEANING_COUNT;
      if (isGranted) {
        idleCleaningCount.set(0);
      } else {
        grantedBytes.addAndGet(-remainingBytes);
      }
    }

    public void onBytesWritten(long byteCount) {
      idleCleaningCount.set(0);
      releaseBytes(Math.min(byteCount, remainingBytes));
    }

    public void close() {
      releaseBytes(remainingBytes);
    }

    private void releaseBytes(long byteCount) {
      remainingBytes -= byteCount;
      log.addExpectedBytes(-byteCount);
      grantedBytes.addAndGet(isGranted ? -byteCount : 0);
    }
  }
}
