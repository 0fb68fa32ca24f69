package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.storage.SharedLog;

/**
 * Releases the part of the log that the store no longer refers to, as soon as no snapshot export or
 * lagging follower reads it. Those readers may hold at most as many bytes as remain free above the
 * reserve. Beyond that they lose their data and start again, so no peer can fill this disk.
 */
final class LogReleaser {
  private final LoopContext context;
  private final Cleaner.LogOwner logOwner;
  private final long intervalNanos;

  private long unreferencedPosition;
  private long releasedPosition;
  private boolean isRetryScheduled;

  LogReleaser(LoopContext context, Cleaner.LogOwner logOwner, long intervalNanos) {
    this.context = context;
    this.logOwner = logOwner;
    this.intervalNanos = intervalNanos;
  }

  /** Returns the position below which the store refers to no untrimmed record. */
  long getUnreferencedPosition() {
    return Math.max(unreferencedPosition, context.log().getStartPosition());
  }

  /** Releases the log below {@code position}, to which the flushed store no longer refers. */
  void releaseBefore(long position, Runnable onDone) {
    unreferencedPosition = Math.max(unreferencedPosition, position);
    logOwner.setUnreferencedPosition(unreferencedPosition);
    releaseUnpinned(onDone);
  }

  private void releaseUnpinned(Runnable onDone) {
    SharedLog log = context.log();
    long pinnedPosition = Math.min(unreferencedPosition, logOwner.getLowestReadPosition());
    long position = Math.max(pinnedPosition, unreferencedPosition - log.getHeadroomBytes());
    if (position <= releasedPosition) {
      finishRelease(onDone);
      return;
    }
    releasedPosition = position;
    long startPosition = log.getStartPosition();
    context
        .loop()
        .runInStoreOrder(
            () -> {
              log.releaseBefore(position);
              return log.getStartPosition();
            },
            newStartPosition -> {
              if (newStartPosition > startPosition) {
                context.counters().increment("cleaner.released_log");
              }
              if (newStartPosition > Math.max(startPosition, pinnedPosition)) {
                context.counters().increment("cleaner.released_pinned_log");
              }
              finishRelease(onDone);
            });
  }

  private void finishRelease(Runnable onDone) {
    if (releasedPosition < unreferencedPosition && !isRetryScheduled) {
      isRetryScheduled = true;
      context.loop().schedule(intervalNanos, () -> releaseUnpinned(this::finishRetry));
    }
    onDone.run();
  }

  private void finishRetry() {
    isRetryScheduled = false;
    finishRelease(() -> {});
  }
}
