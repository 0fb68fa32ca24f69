package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;

/**
 * Releases the ranges of the log that the store no longer refers to, as soon as no snapshot export
 * or lagging follower reads them. Those readers may hold at most as many bytes as remain free above
 * the reserve. Beyond that they lose their data and start again, so no peer can fill this disk.
 */
final class LogReleaser {
  private final LoopContext context;
  private final Cleaner.LogOwner logOwner;
  private final long intervalNanos;

  /** The unreferenced ranges that are not released yet, oldest first. */
  private final List<PendingRange> pendingRanges = new ArrayList<>();

  private boolean isRetryScheduled;

  /** No view of the store from {@code viewGeneration} on refers to {@code range}. */
  private record PendingRange(LogRange range, long viewGeneration) {}

  LogReleaser(LoopContext context, Cleaner.LogOwner logOwner, long intervalNanos) {
    this.context = context;
    this.logOwner = logOwner;
    this.intervalNanos = intervalNanos;
  }

  /** Returns the stored ranges below {@code endPosition} that the store may refer to. */
  List<LogRange> listReferencedRanges(long endPosition) {
    LogRanges ranges = LogRanges.copyOf(context.log().listStoredRanges());
    ranges.removeRange(endPosition, Long.MAX_VALUE);
    pendingRanges.forEach(each -> ranges.removeRange(each.range.start(), each.range.end()));
    return ranges.listRanges();
  }

  boolean hasOpenExport() {
    return logOwner.getLowestExportGeneration() != Long.MAX_VALUE;
  }

  /** Returns the stored bytes that wait for a reader. They are released when space needs them. */
  long countPendingBytes() {
    LogRanges storedRanges = LogRanges.copyOf(context.log().listStoredRanges());
    return pendingRanges.stream()
        .mapToLong(each -> storedRanges.countBytes(each.range.start(), each.range.end()))
        .sum();
  }

  /** Releases the whole batches in {@code ranges}, to which the flushed store no longer refers. */
  void releaseRanges(List<LogRange> ranges, Runnable onDone) {
    long viewGeneration = logOwner.startViewGeneration();
    ranges.forEach(range -> pendingRanges.add(new PendingRange(range, viewGeneration)));
    releasePinnedRanges(0, onDone);
  }

  /**
   * Releases the pending ranges, and ignores their readers if they start below {@code position}.
   */
  void releasePinnedRanges(long position, Runnable onDone) {
    long readPosition = logOwner.getLowestReadPosition();
    long exportGeneration = logOwner.getLowestExportGeneration();
    long headroomBytes = context.log().getHeadroomBytes();
    LogRanges released = new LogRanges();
    boolean releasesPinnedRange = false;
    List<PendingRange> candidates = List.copyOf(pendingRanges);
    pendingRanges.clear();
    for (PendingRange pending : candidates.reversed()) {
      LogRange range = pending.range;
      long pinnedStart =
          exportGeneration < pending.viewGeneration
              ? range.start()
              : Math.clamp(readPosition, range.start(), range.end());
      long retainedStart =
          range.start() < position
              ? range.end()
              : Math.max(pinnedStart, range.end() - headroomBytes);
      headroomBytes -= range.end() - retainedStart;
      releasesPinnedRange |= retainedStart > pinnedStart;
      released.addRange(range.start(), retainedStart);
      if (retainedStart < range.end()) {
        pendingRanges.addFirst(pending);
      }
    }
    releaseInLog(released.listRanges(), releasesPinnedRange, onDone);
  }

  private void releaseInLog(List<LogRange> ranges, boolean hasPinnedRange, Runnable onDone) {
    SharedLog log = context.log();
    context
        .loop()
        .runBlocking(
            Cleaner.selectPriority(context.log()),
            () -> {
              boolean hasFreedSegment = false;
              for (LogRange range : ranges) {
                hasFreedSegment |= log.releaseRange(range.start(), range.end());
              }
              return hasFreedSegment;
            },
            hasFreedSegment -> {
              if (hasFreedSegment) {
                context.counters().increment("cleaner.released_log");
              }
              if (hasFreedSegment && hasPinnedRange) {
                context.counters().increment("cleaner.released_pinned_log");
              }
              scheduleRetry();
              onDone.run();
            });
  }

  private void scheduleRetry() {
    if (!pendingRanges.isEmpty() && !isRetryScheduled) {
      isRetryScheduled = true;
      context.loop().schedule(intervalNanos, () -> releasePinnedRanges(0, this::finishRetry));
    }
  }

  private void finishRetry() {
    isRetryScheduled = false;
    scheduleRetry();
  }
}
