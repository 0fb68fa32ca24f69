package io.tandemlog.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a consumer group's host starts attempts, by "Suspects" in
 * docs/internals/consumer-groups.md. Thread-safe.
 */
final class AttemptScheduler {
  /** An input kills all hosts of its process, so they share the scheduler that isolates it. */
  static final AttemptScheduler PROCESS = new AttemptScheduler(HandlerThreads::scheduleTask);

  private static final int MIN_QUEUED_LEVEL = 2;
  private static final int MIN_ISOLATED_LEVEL = 3;
  private static final int MIN_PRIORITY_LEVEL = 5;
  private static final int SUSPECTS_PER_SLOT = 8;

  /** It exceeds the longest wait between two reads of an inbox, so that no suspect is missed. */
  private static final long GATHER_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_PERIOD_DOUBLINGS = 10;

  /** An isolated attempt withdraws its count in this time, before other attempts start. */
  private static final long WITHDRAWAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final BiConsumer<Long, Runnable> timer;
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

    boolean isIsolating() {
      return level >= MIN_ISOLATED_LEVEL && requestCount <= SUSPECTS_PER_SLOT;
    }
  }

  /** The permission to run one attempt, or the request for it. */
  static final class Slot {
    final long level;
    volatile boolean isGranted;

    /** Valid once {@code isGranted} is set. */
    boolean isIsolated;

    private Runnable onGranted = () -> {};
    private boolean isReleased;

    /** Set while it counts as admitted in that queue. */
    private @Nullable SuspectQueue queue;

    private Slot(long level) {
      this.level = level;
    }

    /** Returns for how long it may delay other attempts. */
    long getPeriodNanos() {
      long doublings = Math.min(Math.max(level - MIN_ISOLATED_LEVEL, 0), MAX_PERIOD_DOUBLINGS);
      return MIN_PERIOD_NANOS << doublings;
    }
  }

  /** {@code timer} runs a task after a delay in nanoseconds. */
  AttemptScheduler(BiConsumer<Long, Runnable> timer) {
    this.timer = timer;
  }

  /**
   * {@code level} is the input's count of attempts as a suspect, with this one, or 0. {@code
   * onGranted} runs only for a grant after this call, and on any thread.
   */
  synchronized Slot requestSlot(long level, Runnable onGranted) {
    Slot slot = new Slot(level);
    if (level < MIN_QUEUED_LEVEL) {
      admitSlot(slot);
    } else {
      SuspectQueue queue = queues.computeIfAbsent(level, this::createQueue);
      queue.waiters.add(slot);
      queue.requestCount++;
      admitSuspects();
    }
    slot.onGranted = onGranted;
    return slot;
  }

  /** Ends the attempt, or the wait for it. Later calls do nothing. */
  synchronized void releaseSlot(Slot slot) {
    if (!slot.isReleased) {
      slot.isReleased = true;
      runningCount -= slot.isGranted ? 1 : 0;
      unblockOthers(slot);
      if (isolatedSlot != null && runningCount == 0) {
        grantSlot(isolatedSlot);
      }
    }
  }

  private void scheduleStep(long delayNanos, Runnable step) {
    timer.accept(
        delayNanos,
        () -> {
          synchronized (this) {
            step.run();
          }
        });
  }

  private SuspectQueue createQueue(long level) {
    SuspectQueue queue = new SuspectQueue(level);
    scheduleStep(
        GATHER_NANOS,
        () -> {
          queue.isGathering = false;
          admitSuspects();
        });
    return queue;
  }

  /** The end of one queue can give any other its turn. */
  private void admitSuspects() {
    int queueCount;
    do {
      queueCount = queues.size();
      for (SuspectQueue queue : List.copyOf(queues.values())) {
        if (!queue.isGathering && hasTurn(queue)) {
          admitWaiters(queue);
        }
      }
    } while (queues.size() < queueCount);
  }

  /**
   * The lower levels go first, because their inputs are less likely to kill the host. From {@link
   * #MIN_PRIORITY_LEVEL} they have prevented an isolation, so the isolated suspects go first.
   */
  private boolean hasTurn(SuspectQueue queue) {
    List<SuspectQueue> isolating =
        queues.values().stream().filter(SuspectQueue::isIsolating).toList();
    return isolating.stream().anyMatch(each -> each.level >= MIN_PRIORITY_LEVEL)
        ? queue.equals(isolating.get(0))
        : !queue.isIsolating() || queue.level == queues.firstKey();
  }

  private void admitWaiters(SuspectQueue queue) {
    while (!queue.waiters.isEmpty()
        && queue.admittedCount * SUSPECTS_PER_SLOT < queue.requestCount) {
      // A fatal input that was always the last would take all the others to each next level.
      Slot slot = queue.level % 2 == 0 ? queue.waiters.removeFirst() : queue.waiters.removeLast();
      if (!slot.isReleased) {
        queue.admittedCount++;
        slot.queue = queue;
        slot.isIsolated = queue.isIsolating();
        admitSlot(slot);
      }
    }
    if (queue.admittedCount == 0) {
      queues.remove(queue.level);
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
      scheduleStep(slot.getPeriodNanos(), () -> grantSlot(slot));
    } else {
      grantSlot(slot);
    }
  }

  private void grantSlot(Slot slot) {
    if (!slot.isGranted && !slot.isReleased) {
      // A death beside an attempt that has outlasted the wait counts against neither input.
      slot.isIsolated &= runningCount == 0;
      slot.isGranted = true;
      runningCount++;
      if (slot.queue != null) {
        scheduleStep(slot.getPeriodNanos() + WITHDRAWAL_NANOS, () -> unblockOthers(slot));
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
      admitSuspects();
    }
  }
}
