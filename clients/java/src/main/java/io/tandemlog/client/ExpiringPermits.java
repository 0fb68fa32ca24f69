package io.tandemlog.client;

import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * A semaphore for the operations of a consumer group's host. While others wait, a permit expires
 * after one period or two, so that an operation which hangs blocks no other. Runs on the loop.
 */
final class ExpiringPermits {
  private final GroupContext context;
  private final int permitCount;
  private final long periodNanos;
  private final ArrayDeque<Consumer<Runnable>> waiters = new ArrayDeque<>();

  /** The permits that were granted in this period, and in the previous one. */
  private Generation current = new Generation();

  private Generation previous = new Generation();
  private boolean isExpiryScheduled;
  private boolean isGranting;

  private static final class Generation {
    int heldCount;
  }

  /** Releases its permit at the first call. */
  private final class Release implements Runnable {
    private final Generation generation = current;
    private boolean isReleased;

    @Override
    public void run() {
      if (!isReleased) {
        isReleased = true;
        generation.heldCount--;
        grantPermits();
      }
    }
  }

  ExpiringPermits(GroupContext context, int permitCount, long periodNanos) {
    this.context = context;
    this.permitCount = permitCount;
    this.periodNanos = periodNanos;
  }

  /** Passes {@code holder} the release of its permit, at once or later. */
  void acquire(Consumer<Runnable> holder) {
    waiters.add(holder);
    grantPermits();
  }

  private void grantPermits() {
    // A holder can release its permit at once, which must not recurse through all waiters.
    if (isGranting) {
      return;
    }
    isGranting = true;
    while (!waiters.isEmpty() && current.heldCount + previous.heldCount < permitCount) {
      current.heldCount++;
      waiters.remove().accept(new Release());
    }
    isGranting = false;
    if (!waiters.isEmpty() && !isExpiryScheduled) {
      isExpiryScheduled = true;
      context.schedule(periodNanos, this::expirePermits);
    }
  }

  private void expirePermits() {
    isExpiryScheduled = false;
    previous = current;
    current = new Generation();
    grantPermits();
  }
}
