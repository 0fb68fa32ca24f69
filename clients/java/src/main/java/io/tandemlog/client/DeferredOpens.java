package io.tandemlog.client;

import java.util.ArrayDeque;

/**
 * The streams of a prefix follow that were refused at the limit on follows. Closed and deleted
 * streams hold that room only briefly, so a refusal is final only once none can have released it.
 * Its owner synchronizes all calls.
 */
final class DeferredOpens {
  private final ArrayDeque<Runnable> retries = new ArrayDeque<>();

  /** The follows that have been neither opened nor refused. */
  private int unansweredCount;

  private long endedCount;

  /** Counts a new follow, and returns the argument for its {@link #tryDefer}. */
  long onStarted() {
    unansweredCount++;
    return endedCount;
  }

  /** Returns false if the refusal is final. Otherwise it runs {@code retry} later. */
  boolean tryDefer(long endedCountAtStart, boolean isRetry, Runnable retry) {
    boolean isDeferred = !isRetry || unansweredCount > 1 || endedCount != endedCountAtStart;
    if (isDeferred) {
      retries.add(retry);
    }
    return isDeferred;
  }

  /** Called once for each follow, when it opens or ends without opening. */
  void onAnswered() {
    if (--unansweredCount == 0) {
      runRetry();
    }
  }

  /** Called for each follow that ends, unless it was refused. */
  void onEnded() {
    endedCount++;
    runRetry();
  }

  private void runRetry() {
    if (!retries.isEmpty()) {
      retries.remove().run();
    }
  }
}
