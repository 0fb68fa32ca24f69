package io.tandemlog.server.partition.archive;

/**
 * Measures for how long the {@link LastCopyCheck}s of one loop have waited for the store without
 * any progress. Snapshots take turns, so each would otherwise wait for its own timeout.
 */
final class StoreStall {
  /** A stall ends if no check has waited for this long. */
  private final long maxPauseNanos;

  private boolean isStalled;
  private long startNanos;
  private long lastWaitNanos;

  StoreStall(long maxPauseNanos) {
    this.maxPauseNanos = maxPauseNanos;
  }

  /** Returns the duration of the stall in nanoseconds. */
  long recordWait(long nowNanos) {
    if (!isStalled || nowNanos - lastWaitNanos > maxPauseNanos) {
      isStalled = true;
      startNanos = nowNanos;
    }
    lastWaitNanos = nowNanos;
    return nowNanos - startNanos;
  }

  void recordProgress() {
    isStalled = false;
  }
}
