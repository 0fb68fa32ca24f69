package io.tandemlog.server.partition.commit;

import io.tandemlog.server.kernel.DeferredTask;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayDeque;

/**
 * Advances the attempts whose PREPAREs were committed in this iteration, for all leaders of a loop
 * together. One partition alone has too few for a prefetch.
 */
public final class CommittedPrepares {
  private final DeferredTask advanceTask;
  private final ArrayDeque<OrdinalRange> ranges = new ArrayDeque<>();

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  private record OrdinalRange(AttemptDriver driver, long firstOrdinal, int count) {}

  public CommittedPrepares(NodeLoop loop) {
    advanceTask = new DeferredTask(loop, this::advanceAttempts);
  }

  void addOrdinals(AttemptDriver driver, long firstOrdinal, long endOrdinal) {
    for (long next = firstOrdinal; next < endOrdinal; next += AttemptPrefetcher.BATCH_SIZE) {
      ranges.add(
          new OrdinalRange(
              driver, next, (int) Math.min(endOrdinal - next, AttemptPrefetcher.BATCH_SIZE)));
      advanceTask.markReady();
    }
  }

  private void advanceAttempts() {
    while (!ranges.isEmpty()) {
      for (int remaining = prefetchRanges(); remaining > 0; remaining--) {
        OrdinalRange range = ranges.remove();
        for (int i = 0; i < range.count; i++) {
          Attempt attempt = range.driver.findRecentAttempt(range.firstOrdinal + i);
          if (attempt != null) {
            range.driver.advanceAttempt(attempt);
          }
        }
      }
    }
  }

  /** Prefetches the first ranges that fit into one batch, and returns their number. */
  private int prefetchRanges() {
    AttemptPrefetcher prefetcher = new AttemptPrefetcher();
    int rangeCount = 0;
    int attemptCount = 0;
    for (OrdinalRange range : ranges) {
      attemptCount += range.count;
      if (attemptCount > AttemptPrefetcher.BATCH_SIZE) {
        break;
      }
      for (int i = 0; i < range.count; i++) {
        prefetcher.addAttempt(range.driver.findRecentAttempt(range.firstOrdinal + i));
      }
      rangeCount++;
    }
    checksum += prefetcher.loadAttempts();
    return rangeCount;
  }
}
