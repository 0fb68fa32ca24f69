package io.tandemlog.http;

import java.util.concurrent.TimeUnit;

/**
 * Notices that the process was paused or its machine suspended. A request that waited in a socket
 * meanwhile has an unknown age, so its idempotency key may have been used and forgotten since it
 * was sent. Thread-safe.
 */
final class PauseDetector {
  static final long CHECK_INTERVAL_SECONDS = 1;

  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time after a pause in which the node reads the requests that have waited. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long lastCheckNanos = System.nanoTime();
  private long lastCheckWallMillis = System.currentTimeMillis();
  private long backlogEndNanos = lastCheckNanos;

  synchronized void checkClocks() {
    recordClocks(System.nanoTime(), System.currentTimeMillis());
  }

  /** The monotonic clock stops during a suspend, so a gap in either clock counts. */
  synchronized void recordClocks(long nanos, long wallMillis) {
    long wallGapNanos = TimeUnit.MILLISECONDS.toNanos(wallMillis - lastCheckWallMillis);
    if (Math.max(nanos - lastCheckNanos, wallGapNanos) > MIN_PAUSE_NANOS) {
      backlogEndNanos = nanos + BACKLOG_NANOS;
    }
    lastCheckNanos = nanos;
    lastCheckWallMillis = wallMillis;
  }

  /** Returns whether a request whose head was read at {@code startNanos} may precede a pause. */
  synchronized boolean mayPrecedePause(long startNanos) {
    checkClocks();
    return startNanos - backlogEndNanos < 0;
  }
}
