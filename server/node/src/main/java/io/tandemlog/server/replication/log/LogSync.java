package io.tandemlog.server.replication.log;

import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * One loop's link to the log's group commit. It requests a sync when the cycle allows one, and has
 * the log's writer wake the loop only when a task waits for the position that was synced.
 */
public final class LogSync {
  private static final long CAPACITY_POLL_NANOS = 1_000_000;

  private final NodeLoop loop;
  private final SharedLog log;
  private final Continuity continuity;
  private final Runnable flushTask = this::flush;
  private final Runnable completionTask = this::runCompletedTasks;
  private final List<Queue> waitingQueues = new ArrayList<>();
  private final List<Runnable> capacityWaiters = new ArrayList<>();
  private boolean isFlushScheduled;
  private final Timer syncTimer;

  /** The position up to which this loop has yet to request a sync, unless it is synced. */
  private long neededPosition;

  /** Whoever sets it to the maximum also schedules {@link #runCompletedTasks}, which resets it. */
  private volatile long awaitedPosition = Long.MAX_VALUE;

  public LogSync(NodeLoop loop, SharedLog log, Continuity continuity) {
    this.continuity = continuity;
    this.loop = loop;
    this.log = log;
    syncTimer = new Timer(loop, this::scheduleFlush);
    log.addSyncListener(this::wakeIfSynced);
  }

  /** Tasks that wait for ascending log positions. */
  public final class Queue {
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private boolean isListed;

    /** Runs {@code task} in a later iteration, once the log is synced up to {@code position}. */
    public void runWhenSynced(long position, Runnable task) {
      waiters.add(new Waiter(position, task));
      if (!isListed) {
        isListed = true;
        waitingQueues.add(this);
        scheduleFlush();
      }
    }

    private boolean unlistIfEmpty() {
      isListed = !waiters.isEmpty();
      return !isListed;
    }
  }

  private record Waiter(long position, Runnable task) {}

  public Queue createQueue() {
    return new Queue();
  }

  /** Requests a sync at the end of this iteration, or of the one in which the next is due. */
  public void requestSync() {
    neededPosition = log.getEndPosition();
    scheduleFlush();
  }

  /** Runs {@code task} once an append that the log has just refused may succeed. */
  public void runWhenCapacityAvailable(Runnable task) {
    log.requestSync();
    capacityWaiters.add(task);
    if (capacityWaiters.size() == 1) {
      pollForCapacity(log.getSyncedPosition());
    }
  }

  /** Polls, because the sync that frees capacity may have ended before the refusal was noticed. */
  private void pollForCapacity(long refusedAtPosition) {
    loop.schedule(
        CAPACITY_POLL_NANOS,
        () -> {
          long syncedPosition = log.getSyncedPosition();
          if (syncedPosition == refusedAtPosition && syncedPosition < log.getEndPosition()) {
            pollForCapacity(refusedAtPosition);
            return;
          }
          List<Runnable> tasks = List.copyOf(capacityWaiters);
          capacityWaiters.clear();
          tasks.forEach(Runnable::run);
        });
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.deferFlush(flushTask);
    }
  }

  private void flush() {
    isFlushScheduled = false;
    if (neededPosition > log.getSyncedPosition()) {
      if (loop.getCycle().tryStartSync(loop.getNanos())) {
        neededPosition = 0;
        log.requestSync();
      } else {
        syncTimer.scheduleBy(loop.getCycle().getSyncNanos());
      }
    }
    long position = Long.MAX_VALUE;
    for (Queue queue : waitingQueues) {
      position = Math.min(position, queue.waiters.getFirst().position());
    }
    awaitedPosition = position;
    wakeIfSynced();
  }

  private void wakeIfSynced() {
    if (log.getSyncedPosition() >= awaitedPosition) {
      awaitedPosition = Long.MAX_VALUE;
      loop.execute(completionTask);
    }
  }

  private void runCompletedTasks() {
    long syncedPosition = log.getSyncedPosition();
    continuity.recordSync(loop.getIndex(), syncedPosition);
    int queueCount = waitingQueues.size();
    for (int i = 0; i < queueCount; i++) {
      ArrayDeque<Waiter> waiters = waitingQueues.get(i).waiters;
      while (!waiters.isEmpty() && waiters.getFirst().position() <= syncedPosition) {
        waiters.removeFirst().task().run();
      }
    }
    waitingQueues.removeIf(Queue::unlistIfEmpty);
    if (!waitingQueues.isEmpty()) {
      scheduleFlush();
    }
  }
}
