package io.tandemlog.storage.disk;

/**
 * Decides when the next group commit may start: a token bucket whose unit is time. A sync costs far
 * more CPU than its bytes do, so a busy log syncs once per interval, or twice if its batches are
 * large. A small batch is charged less, which keeps a sequential client fast, and an idle log has
 * credit for the consecutive syncs of one transaction. See journal/decisions/group-commit.md. Not
 * thread-safe.
 */
final class SyncPacer {
  /** The batch size that is charged the whole interval. */
  static final int FULL_BATCH_BYTES = 64 << 10;

  /** A batch is padded to a block, so a smaller one is no cheaper. */
  private static final int MIN_BATCH_BYTES = 4 << 10;

  /**
   * Above this size the cost of a sync is small beside that of its records, so the charge falls.
   */
  private static final int LARGE_BATCH_BYTES = 128 << 10;

  /** The batch size that is charged half the interval. A larger one is charged the same. */
  private static final int MAX_BATCH_BYTES = 4 * LARGE_BATCH_BYTES;

  /** One exchange causes up to five small syncs on a node, so this covers two that overlap. */
  private static final int CREDIT_INTERVALS = 3;

  private final long intervalNanos;
  private long nextSyncNanos;

  SyncPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.nextSyncNanos = nowNanos - CREDIT_INTERVALS * intervalNanos;
  }

  long getDelayNanos(long nowNanos) {
    return Math.max(0, nextSyncNanos - nowNanos);
  }

  /** Accounts for a batch that is sealed now. */
  void chargeSync(long nowNanos, long batchBytes) {
    // A longer wait makes the next batch larger. Under a square root that feedback settles at a
    // wait proportional to the byte rate; a linear charge would jump between the two extremes.
    double share =
        Math.sqrt(
            (double) Math.clamp(batchBytes, MIN_BATCH_BYTES, FULL_BATCH_BYTES)
                / FULL_BATCH_BYTES
                * LARGE_BATCH_BYTES
                / Math.clamp(batchBytes, LARGE_BATCH_BYTES, MAX_BATCH_BYTES));
    long creditNanos = Math.min(nowNanos - nextSyncNanos, CREDIT_INTERVALS * intervalNanos);
    nextSyncNanos = nowNanos - creditNanos + (long) (share * intervalNanos);
  }
}
