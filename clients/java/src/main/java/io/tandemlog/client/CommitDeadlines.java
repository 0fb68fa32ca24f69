package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.client.PendingCommit.Waiter;
import io.tandemlog.protocol.transport.EventLoop;
import io.tandemlog.protocol.transport.Timer;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Finds the commit calls whose timeouts have passed. Runs on the loop.
 *
 * <p>Nearly all calls finish long before their deadlines, so those are in no queue. A rare scan
 * queues the deadlines up to a <em>horizon</em>, which lies further ahead the more it had to visit.
 */
final class CommitDeadlines {
  /** It keeps the scans at about a thousandth of the loop's time. */
  private static final long HORIZON_NANOS_PER_COMMIT = 50_000;

  private final EventLoop loop;
  private final boolean restartsTimeoutOnProgress;
  private final Supplier<List<PendingCommit>> listCommits;
  private final BiConsumer<PendingCommit, Waiter> onExpired;
  private final Timer scanTimer;
  private final Timer expiryTimer;
  private final PriorityQueue<Deadline> queue =
      new PriorityQueue<>(
          (left, right) ->
              left.dueNanos != right.dueNanos
                  ? Long.signum(left.dueNanos - right.dueNanos)
                  : Long.compare(left.commit.ordinal, right.commit.ordinal));

  /** The queue has the deadlines up to this, and the scan timer covers the later ones. */
  private long horizonNanos;

  private record Deadline(long dueNanos, PendingCommit commit) {}

  /** {@code onExpired} gets a list of waiters, which their transaction no longer has. */
  CommitDeadlines(
      EventLoop loop,
      boolean restartsTimeoutOnProgress,
      Supplier<List<PendingCommit>> listCommits,
      BiConsumer<PendingCommit, Waiter> onExpired) {
    this.loop = loop;
    this.restartsTimeoutOnProgress = restartsTimeoutOnProgress;
    this.listCommits = listCommits;
    this.onExpired = onExpired;
    scanTimer = new Timer(loop, this::scanCommits);
    expiryTimer = new Timer(loop, this::expireDueWaiters);
    horizonNanos = loop.getNanos();
  }

  void startTimeout(PendingCommit commit, Waiter waiter) {
    waiter.deadlineNanos = loop.getNanos() + waiter.timeoutNanos;
    watchDeadline(commit, waiter.deadlineNanos);
  }

  private void watchDeadline(PendingCommit commit, long dueNanos) {
    if (dueNanos - horizonNanos <= 0) {
      queue.add(new Deadline(dueNanos, commit));
      expiryTimer.scheduleBy(dueNanos);
    } else {
      scanTimer.scheduleBy(dueNanos);
    }
  }

  private void scanCommits() {
    List<PendingCommit> commits = listCommits.get();
    horizonNanos = loop.getNanos() + commits.size() * HORIZON_NANOS_PER_COMMIT;
    for (PendingCommit commit : commits) {
      for (Waiter waiter = commit.waiters; waiter != null; waiter = waiter.next) {
        watchDeadline(commit, waiter.deadlineNanos);
      }
    }
  }

  private void expireDueWaiters() {
    long nowNanos = loop.getNanos();
    while (!queue.isEmpty() && queue.element().dueNanos - nowNanos <= 0) {
      expireWaiters(queue.remove().commit, nowNanos);
    }
    if (!queue.isEmpty()) {
      expiryTimer.scheduleBy(queue.element().dueNanos);
    }
  }

  /** Ends the calls whose deadlines are at or before {@code nowNanos}. */
  void expireWaiters(PendingCommit commit, long nowNanos) {
    Waiter waiter = commit.waiters;
    Waiter expired = null;
    commit.waiters = null;
    while (waiter != null) {
      Waiter next = waiter.next;
      long restartedNanos = requireNonNull(commit.chain).progressNanos + waiter.timeoutNanos;
      if (restartsTimeoutOnProgress && restartedNanos - waiter.deadlineNanos > 0) {
        waiter.deadlineNanos = restartedNanos;
        watchDeadline(commit, restartedNanos);
      }
      if (waiter.deadlineNanos - nowNanos > 0) {
        waiter.next = commit.waiters;
        commit.waiters = waiter;
      } else {
        waiter.next = expired;
        expired = waiter;
      }
      waiter = next;
    }
    if (expired != null) {
      onExpired.accept(commit, expired);
    }
  }
}
