package io.tandemlog.server.session;

import io.tandemlog.server.kernel.Budget;
import java.util.ArrayDeque;

/**
 * Limits the messages above the lane window that a node receives at once. It grants their memory in
 * order of arrival, and always to one. Loop 0 owns it. See {@code
 * journal/bugs/memory/large-messages.md}.
 */
final class ReassemblyBudget {
  private final SessionLayer layer;
  private final Budget budget;
  private final ArrayDeque<Reservation> waiting = new ArrayDeque<>();

  /** The memory for one message, which is awaited, granted or released. */
  final class Reservation {
    private final int bytes;
    private final int loopIndex;
    private final Runnable onGranted;
    private boolean isGranted;

    private Reservation(int bytes, int loopIndex, Runnable onGranted) {
      this.bytes = bytes;
      this.loopIndex = loopIndex;
      this.onGranted = onGranted;
    }

    /** Returns the bytes, or stops waiting for them. Called on the loop of {@code caller}. */
    void releaseBytes(SessionShard caller) {
      caller.mailboxes.post(0, () -> removeReservation(this));
    }
  }

  ReassemblyBudget(SessionLayer layer, long limitBytes) {
    this.layer = layer;
    budget = Budget.createRoot(limitBytes, /* reserveBytes= */ 0);
  }

  /** Called on the loop of {@code caller}, on which {@code onGranted} runs later. */
  Reservation reserveBytes(SessionShard caller, int bytes, Runnable onGranted) {
    Reservation reservation = new Reservation(bytes, caller.loop.getIndex(), onGranted);
    caller.mailboxes.post(
        0,
        () -> {
          waiting.add(reservation);
          grantReservations();
        });
    return reservation;
  }

  private void removeReservation(Reservation reservation) {
    if (reservation.isGranted) {
      reservation.isGranted = false;
      budget.releaseBytes(reservation.bytes);
    } else {
      waiting.remove(reservation);
    }
    grantReservations();
  }

  private boolean canGrant(int bytes) {
    return budget.getUsedBytes() == 0
        || (bytes <= budget.getFreeBytes() && layer.getShard(0).loop.hasDirectMemoryFor(bytes));
  }

  private void grantReservations() {
    while (!waiting.isEmpty() && canGrant(waiting.element().bytes)) {
      Reservation next = waiting.remove();
      next.isGranted = true;
      budget.chargeBytes(next.bytes);
      layer.getShard(0).mailboxes.post(next.loopIndex, next.onGranted);
    }
  }
}
