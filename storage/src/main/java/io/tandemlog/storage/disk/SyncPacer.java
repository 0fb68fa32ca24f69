package io.tandemlog.storage.disk;

/**
 * Decides when the next group commit may start: a token bucket. An idle log has tokens for the
 * consecutive syncs of one transaction, so none of them waits. Under load the bucket is empty and
 * syncs are one interval apart, which makes batches large. Not thread-safe.
 */
final class SyncPacer {
  static final int BURST_SYNC_COUNT = 4;

  private final long intervalNanos;

  /** The time at which the bucket holds one token. */
  private long nextSyncNanos;

  SyncPacer(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.nextSyncNanos = nowNanos - BURST_SYNC_COUNT * intervalNanos;
  }

  /** Takes a token, and returns how long the sync must wait for it. */
  long reserveSync(long nowNanos) {
    long delayNanos = Math.max(nextSyncNanos - nowNanos, -(BURST_SYNC_COUNT - 1) * intervalNanos);
    nextSyncNanos = nowNanos + delayNanos + intervalNanos;
    return Math.max(0, delayNanos);
  }
}
