package io.tandemlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Rewinds slow follows while the delivery budget is under pressure, until together they hold a
 * quarter of it. Runs on the loop. See {@code journal/bug-rewinds-starve-consumers.md}.
 */
final class StallMonitor {
  private static final long CHECK_INTERVAL_NANOS = 10_000_000;
  private static final int CHECKS_PER_SECOND = 100;

  private final ClientContext context;
  private final DeliveryBudget budget;
  private final Runnable onChecked;

  /** The follows that may have queued records. A check is scheduled if there is one. */
  private final List<BufferedFollow> watched = new ArrayList<>();

  private long checkCount;
  private @Nullable Runnable firstWaitingHandler;
  private long firstWaitingHandlerCheck;

  private record SlowFollow(BufferedFollow follow, int starvationCount) {}

  StallMonitor(ClientContext context, DeliveryBudget budget, Runnable onChecked) {
    this.context = context;
    this.budget = budget;
    this.onChecked = onChecked;
  }

  /** Called when {@code follow} has received a record. */
  void watchFollow(BufferedFollow follow) {
    if (!follow.isWatched) {
      if (watched.isEmpty()) {
        context.loop.schedule(CHECK_INTERVAL_NANOS, this::checkStalls);
      }
      follow.isWatched = true;
      watched.add(follow);
    }
  }

  private void checkStalls() {
    checkCount++;
    boolean isDispatcherStalled = checkDispatcher();
    boolean isUnderPressure = budget.isUnderPressure();
    budget.setExemptBytes(isUnderPressure ? rewindSlowFollows(isDispatcherStalled) : 0);
    if (isUnderPressure || budget.isEmpty() || checkCount % CHECKS_PER_SECOND == 0) {
      watched.forEach(follow -> follow.isWatched = follow.hasRecords());
      watched.removeIf(follow -> !follow.isWatched);
    }
    if (!watched.isEmpty()) {
      context.loop.schedule(CHECK_INTERVAL_NANOS, this::checkStalls);
    }
    onChecked.run();
  }

  /** Returns whether the first handler that waits for a thread has done so for a second. */
  private boolean checkDispatcher() {
    Runnable handler = context.dispatcher.getFirstWaitingHandler();
    if (handler == null || !handler.equals(firstWaitingHandler)) {
      firstWaitingHandler = handler;
      firstWaitingHandlerCheck = checkCount;
    }
    return checkCount - firstWaitingHandlerCheck > CHECKS_PER_SECOND;
  }

  /**
   * The follows that have lost all their records most often go first, so that each consumer gets
   * one in the end. The first of them retains a record of any size.
   *
   * @return the bytes by which that record exceeds the share of all slow follows
   */
  private long rewindSlowFollows(boolean isDispatcherStalled) {
    List<SlowFollow> slowFollows = new ArrayList<>();
    for (BufferedFollow follow : watched) {
      if (follow.checkSlow(isDispatcherStalled)) {
        slowFollows.add(new SlowFollow(follow, follow.getStarvationCount()));
      }
    }
    slowFollows.sort(Comparator.comparingInt(slow -> -slow.starvationCount));
    long freeBytes = budget.getPressureBytes() / 2;
    for (int index = 0; index < slowFollows.size(); index++) {
      SlowFollow slow = slowFollows.get(index);
      long firstLimitBytes = index == 0 && slow.starvationCount > 0 ? Long.MAX_VALUE : freeBytes;
      freeBytes -= slow.follow.rewind(firstLimitBytes, freeBytes / (slowFollows.size() - index));
    }
    return Math.max(0, -freeBytes);
  }
}
