package io.tandemlog.server.control.routing;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets a node's clients leave one after another, whichever loops have them. Each opens all its
 * follows again, and two at once would delay each other. Thread-safe.
 */
public final class MovePacer {
  /** Several times what a follow's resumption costs a gateway and a leader. */
  private static final long NANOS_PER_FOLLOW = 50_000;

  private final AtomicLong nextMoveNanos;

  public MovePacer(long nowNanos) {
    nextMoveNanos = new AtomicLong(nowNanos);
  }

  /** Returns whether a client may move now. The next one then waits at most {@code stepNanos}. */
  boolean tryStartMove(int followCount, long stepNanos, long nowNanos) {
    long dueNanos = nextMoveNanos.get();
    long endNanos = nowNanos + Math.min(stepNanos, NANOS_PER_FOLLOW * followCount);
    return stepNanos == 0
        || (nowNanos - dueNanos >= 0 && nextMoveNanos.compareAndSet(dueNanos, endNanos));
  }
}
