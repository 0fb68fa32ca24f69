package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Bounds all the {@link UndoLog}s of one loop: it discards their oldest changes by size and age.
 */
public final class UndoQueue {
  static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long EXPIRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  final RecentTrims recentTrims;
  private final NodeLoop loop;
  private final Budget budget;
  private final ArrayDeque<Item> items = new ArrayDeque<>();
  private final Timer expiryTimer;

  private record Item(UndoLog<?>.Change change, int bytes, long addedNanos) {}

  public UndoQueue(NodeLoop loop, Budget budget, RecentTrims recentTrims) {
    this.recentTrims = recentTrims;
    this.loop = loop;
    this.expiryTimer = new Timer(loop, this::discardExpired);
    this.budget = budget;
  }

  void add(UndoLog<?>.Change change, int bytes) {
    items.add(new Item(change, bytes, loop.getNanos()));
    budget.chargeBytes(bytes);
    while (budget.getFreeBytes() < 0) {
      discardOldest();
    }
    scheduleExpiry();
  }

  private void scheduleExpiry() {
    if (!items.isEmpty()) {
      expiryTimer.scheduleWithin(EXPIRY_INTERVAL_NANOS);
    }
  }

  private void discardExpired() {

    long nowNanos = loop.getNanos();
    while (!items.isEmpty() && nowNanos - items.element().addedNanos >= MAX_AGE_NANOS) {
      discardOldest();
    }
    scheduleExpiry();
  }

  private void discardOldest() {
    Item oldest = items.remove();
    budget.releaseBytes(oldest.bytes);
    oldest.change.discard();
  }
}
