package io.tandemlog.client;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Rewinds slow follows while the delivery budget is under pressure, until together they hold a
 * quarter of it. Runs on the loop. See {@code journal/bugs/clients/rewinds-starve-consumers.md}.
 */
final class StallMonitor {
  private static final long CHECK_INTERVAL_NANOS = 10_000_000;
  private static final int CHECKS_PER_SECOND = 100;
  private static final long MAX_NANOS_WITHOUT_CREDIT = 250_000_000;

  private final ClientContext context;
  private final DeliveryBudget budget;
  private final Runnable onChecked;

  /** The follows that may have queued records. A check is scheduled if there is one. */
  private final List<BufferedFollow> watched = new ArrayList<>();

  private long checkCount;

  /** The iterators and the ranges of reads, whose consumers do not queue behind handlers. */
  private int directFollowCount;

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

  /** Called with 1 when {@code follow} enters the table, and with -1 when it leaves. */
  void countFollow(BufferedFollow follow, int change) {
    directFollowCount += follow instanceof HandlerFollow ? 0 : change;
  }

  private void checkStalls() {
    checkCount++;
    boolean isDispatcherStalled =
        directFollowCount > 0 && budget.getNanosWithoutCredit() > MAX_NANOS_WITHOUT_CREDIT;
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

  /**
   * The follows that have lost all their records most often go first, so that each consumer gets
   * one in the end. The first of them retains a record of any size.
   *
   * @param isDispatcherStalled whether handlers that wait for a thread keep the credit from others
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
