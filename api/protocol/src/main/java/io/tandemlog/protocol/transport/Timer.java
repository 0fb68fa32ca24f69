package io.tandemlog.protocol.transport;

import org.jspecify.annotations.Nullable;

/**
 * A reusable action with at most one deadline, in the time of {@link EventLoop#getNanos}. Only its
 * loop uses it.
 *
 * <p>The loop does not refer to the action of a cancelled timer, so the action's state can be
 * collected before the deadline.
 */
public final class Timer {
  private final EventLoop loop;
  private final Runnable action;
  private @Nullable Expiry expiry;
  private long deadlineNanos;
  private boolean isClosed;

  /** The loop's task for one deadline. */
  private static final class Expiry implements Runnable {
    @Nullable Timer timer;

    @Override
    public void run() {
      Timer expired = timer;
      if (expired != null) {
        expired.cancel();
        expired.action.run();
      }
    }
  }

  public Timer(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  /** Returns whether a deadline is set. It is cleared before the action runs. */
  public boolean isScheduled() {
    return expiry != null;
  }

  /** Runs the action after {@code delayNanos}, unless an earlier deadline is set. */
  public void scheduleWithin(long delayNanos) {
    scheduleBy(loop.getNanos() + delayNanos);
  }

  /** Runs the action at {@code newDeadlineNanos}, unless an earlier deadline is set. */
  public void scheduleBy(long newDeadlineNanos) {
    if (isClosed || (isScheduled() && deadlineNanos - newDeadlineNanos <= 0)) {
      return;
    }
    cancel();
    deadlineNanos = newDeadlineNanos;
    expiry = new Expiry();
    expiry.timer = this;
    loop.schedule(Math.max(0, newDeadlineNanos - loop.getNanos()), expiry);
  }

  public void cancel() {
    if (expiry != null) {
      expiry.timer = null;
      expiry = null;
    }
  }

  /** Cancels the timer, and ignores all later deadlines. */
  public void close() {
    isClosed = true;
    cancel();
  }
}
