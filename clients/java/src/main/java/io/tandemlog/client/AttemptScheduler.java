package io.tandemlog.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a consumer group's host starts attempts, by "Suspects" in
 * docs/internals/consumer-groups.md. Runs on the loop.
 */
final class AttemptScheduler {
  private static final int MIN_QUEUED_LEVEL = 2;
  private static final int MIN_ISOLATED_LEVEL = 3;
  private static final int SUSPECTS_PER_SLOT = 8;
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_PERIOD_DOUBLINGS = 10;

  /** An isolated attempt withdraws its count in this time, before other attempts start. */
  private static final long WITHDRAWAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final GroupContext context;
  private final TreeMap<Long, SuspectQueue> queues = new TreeMap<>();
  private int runningCount;

  /** While this slot waits for the running attempts or runs, the others are blocked. */
  private @Nullable Slot isolatedSlot;

  private List<Slot> blockedSlots = new ArrayList<>();

  /** The suspects of one level. It exists while one of them waits or has an unexpired slot. */
  private static final class SuspectQueue {
    final long level;
    final ArrayDeque<Slot> waiters = new ArrayDeque<>();
    long requestCount;
    long admittedCount;
    boolean isGathering = true;

    SuspectQueue(long level) {
      this.level = level;
    }
  }

  /** The permission to run one attempt, or the request for it. */
  static final class Slot {
    final long level;
    boolean isGranted;
    boolean isIsolated;
    private final Runnable onGranted;
    private boolean isReleased;

    /** Set while it counts as admitted in that queue. */
    private @Nullable SuspectQueue queue;

    private Slot(long level, Runnable onGranted) {
      this.level = level;
      this.onGranted = onGranted;
    }

    /** Returns for how long it may delay other attempts. */
    long getPeriodNanos() {
      long doublings = Math.min(Math.max(level - MIN_ISOLATED_LEVEL, 0), MAX_PERIOD_DOUBLINGS);
      return MIN_PERIOD_NANOS << doublings;
    }
  }

  AttemptScheduler(GroupContext context) {
    this.context = context;
  }

  /** {@code level} is the input's count of attempts as a suspect, with this one, or 0. */
  Slot requestSlot(long level, Runnable onGranted) {
    Slot slot = new Slot(level, onGranted);
    if (level < MIN_QUEUED_LEVEL) {
      admitSlot(slot);
    } else {
      SuspectQueue queue = queues.computeIfAbsent(level, this::createQueue);
      queue.waiters.add(slot);
      queue.requestCount++;
      admitSuspects(queue);
    }
    return slot;
  }

  /** Ends the attempt, or the wait for it. Later calls do nothing. */
  void releaseSlot(Slot slot) {
    if (!slot.isReleased) {
      slot.isReleased = true;
      runningCount -= slot.isGranted ? 1 : 0;
      unblockOthers(slot);
      if (isolatedSlot != null && runningCount == 0) {
        grantSlot(isolatedSlot);
      }
    }
  }

  private SuspectQueue createQueue(long level) {
    SuspectQueue queue = new SuspectQueue(level);
    context.schedule(
        GATHER_NANOS,
        () -> {
          queue.isGathering = false;
          admitSuspects(queue);
        });
    return queue;
  }

  private void admitSuspects(SuspectQueue queue) {
    boolean isIsolated =
        queue.level >= MIN_ISOLATED_LEVEL && queue.requestCount <= SUSPECTS_PER_SLOT;
    // The lower levels go first, because their inputs are less likely to kill the host.
    if (queue.isGathering || (isIsolated && queues.firstKey() < queue.level)) {
      return;
    }
    while (!queue.waiters.isEmpty()
        && queue.admittedCount * SUSPECTS_PER_SLOT < queue.requestCount) {
      Slot slot = queue.waiters.remove();
      if (!slot.isReleased) {
        queue.admittedCount++;
        slot.queue = queue;
        slot.isIsolated = isIsolated;
        admitSlot(slot);
      }
    }
    if (queue.admittedCount == 0) {
      queues.remove(queue.level);
      if (!queues.isEmpty()) {
        admitSuspects(queues.firstEntry().getValue());
      }
    }
  }

  private void admitSlot(Slot slot) {
    if (slot.isReleased) {
      return;
    } else if (isolatedSlot != null) {
      blockedSlots.add(slot);
      return;
    }
    isolatedSlot = slot.isIsolated ? slot : null;
    if (slot.isIsolated && runningCount > 0) {
      context.schedule(slot.getPeriodNanos(), () -> grantSlot(slot));
    } else {
      grantSlot(slot);
    }
  }

  private void grantSlot(Slot slot) {
    if (!slot.isGranted && !slot.isReleased) {
      slot.isGranted = true;
      // A death beside an attempt that has outlasted the wait counts against neither input.
      slot.isIsolated &= runningCount == 0;
      runningCount++;
      if (slot.queue != null) {
        context.schedule(slot.getPeriodNanos() + WITHDRAWAL_NANOS, () -> unblockOthers(slot));
      }
      slot.onGranted.run();
    }
  }

  private void unblockOthers(Slot slot) {
    if (slot.equals(isolatedSlot)) {
      List<Slot> unblockedSlots = blockedSlots;
      blockedSlots = new ArrayList<>();
      isolatedSlot = null;
      // The other attempts go first, so that consecutive isolations do not starve them.
      unblockedSlots.sort(Comparator.comparing(each -> each.isIsolated));
      unblockedSlots.forEach(this::admitSlot);
    }
    SuspectQueue queue = slot.queue;
    if (queue != null) {
      slot.queue = null;
      queue.admittedCount--;
      admitSuspects(queue);
    }
  }
}
