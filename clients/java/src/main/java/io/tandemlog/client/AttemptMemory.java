package io.tandemlog.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the inputs, or of the replies, that a consumer group's host holds. One of any
 * size fits while its budget is below the limit. Runs on the loop, apart from {@link #tryReserve}.
 */
final class AttemptMemory {
  /** Small items have their own budget, so that slow handlers of large ones do not stop them. */
  private static final int MAX_SMALL_ITEM_BYTES = 16 << 10;

  private static final int MAX_BLOCKED_ROUNDS = 120;

  private final long limitBytes;
  private final Budget smallBudget = new Budget();
  private final Budget largeBudget = new Budget();

  private static final class Budget {
    final ArrayDeque<Reservation> waiters = new ArrayDeque<>();
    final AtomicLong usedBytes = new AtomicLong();

    /** The host's rounds with waiters since the last grant to one of them. */
    int blockedRoundCount;
  }

  /** The memory of one input or reply, or the request for it. */
  final class Reservation {
    private final Budget budget;
    private final int byteCount;
    private final Runnable onGranted;
    private boolean isGranted;
    private boolean isReleased;

    private Reservation(int byteCount, Runnable onGranted) {
      this.byteCount = byteCount;
      this.onGranted = onGranted;
      budget = byteCount > MAX_SMALL_ITEM_BYTES ? largeBudget : smallBudget;
    }

    boolean isGranted() {
      return isGranted;
    }

    /** Returns the bytes, or ends the wait for them. Later calls do nothing. */
    void release() {
      boolean wasHeld = isGranted && !isReleased;
      isReleased = true;
      if (wasHeld) {
        budget.usedBytes.addAndGet(-byteCount);
        grantWaiters(budget);
      }
    }

    private void grant() {
      isGranted = true;
      budget.usedBytes.addAndGet(byteCount);
      onGranted.run();
    }
  }

  AttemptMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** With {@code hasPriority}, it passes the waiters by using a quarter more than the limit. */
  @Nullable Reservation tryReserve(int byteCount, boolean hasPriority) {
    Reservation reservation = new Reservation(byteCount, () -> {});
    if (reservation.budget.usedBytes.get() >= limitBytes + (hasPriority ? limitBytes / 4 : 0)) {
      return null;
    }
    reservation.grant();
    return reservation;
  }

  /** Grants the requests in their order, at once or later. */
  Reservation requestReservation(int byteCount, Runnable onGranted) {
    Reservation reservation = new Reservation(byteCount, onGranted);
    reservation.budget.waiters.add(reservation);
    grantWaiters(reservation.budget);
    return reservation;
  }

  /** Called once in each round of the host. Returns true once if requests have waited too long. */
  boolean checkBlocked() {
    boolean isBlocked = false;
    for (Budget budget : List.of(smallBudget, largeBudget)) {
      isBlocked |= !budget.waiters.isEmpty() && ++budget.blockedRoundCount == MAX_BLOCKED_ROUNDS;
    }
    return isBlocked;
  }

  private void grantWaiters(Budget budget) {
    while (!budget.waiters.isEmpty() && budget.usedBytes.get() < limitBytes) {
      Reservation reservation = budget.waiters.remove();
      budget.blockedRoundCount = 0;
      if (!reservation.isReleased) {
        reservation.grant();
      }
    }
  }
}
