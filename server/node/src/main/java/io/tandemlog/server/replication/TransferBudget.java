package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.Budget;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of entries that a node has read for catch-up and repair, and not yet sent. All
 * loops share it. See {@code journal/transfer-memory.md}.
 *
 * <p>A peer is admitted below a quarter of the limit, and a read counts as at most half of it. So
 * an entry of any size can pass, and no single peer can exhaust the budget.
 */
final class TransferBudget {
  private final Budget root;
  private final long peerLimitBytes;
  private final long minimumShareBytes;

  /** The peers with a reservation by node id, the least recently served first. */
  private final SequencedMap<Integer, Peer> peers = new LinkedHashMap<>();

  private final class Peer {
    final int nodeId;
    final Budget budget = root.createChild(minimumShareBytes, peerLimitBytes);
    final ArrayDeque<Reservation> urgentQueue = new ArrayDeque<>();
    final ArrayDeque<Reservation> normalQueue = new ArrayDeque<>();
    int reservationCount;

    Peer(int nodeId) {
      this.nodeId = nodeId;
    }
  }

  /** The bytes of one read, which are awaited, granted or released. */
  final class Reservation {
    private final Peer peer;
    private final ArrayDeque<Reservation> queue;
    private final long chargedBytes;
    private final Runnable onGranted;
    private boolean isReleased;

    private Reservation(Peer peer, long bytes, boolean isUrgent, Runnable onGranted) {
      this.peer = peer;
      this.onGranted = onGranted;
      queue = isUrgent ? peer.urgentQueue : peer.normalQueue;
      chargedBytes = Math.min(bytes, root.getLimitBytes() / 2);
    }

    /** Returns the bytes, or stops waiting for them. Further calls do nothing. */
    void releaseBytes() {
      removeReservation(this);
    }
  }

  /** A peer may use {@code minimumShareBytes} even while others have exhausted the budget. */
  TransferBudget(long limitBytes, long minimumShareBytes) {
    this.minimumShareBytes = minimumShareBytes;
    peerLimitBytes = limitBytes / 4;
    root = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 2);
  }

  /**
   * Requests memory for a read. A peer's requests are granted in order, the urgent ones first.
   *
   * @param onGranted runs under this budget's lock on any loop, so it must only post a task
   */
  synchronized Reservation reserveBytes(
      int nodeId, long bytes, boolean isUrgent, Runnable onGranted) {
    Peer peer = peers.computeIfAbsent(nodeId, Peer::new);
    Reservation reservation = new Reservation(peer, bytes, isUrgent, onGranted);
    peer.reservationCount++;
    reservation.queue.add(reservation);
    grantReservations();
    return reservation;
  }

  private synchronized void removeReservation(Reservation reservation) {
    if (reservation.isReleased) {
      return;
    }
    reservation.isReleased = true;
    if (!reservation.queue.remove(reservation)) {
      reservation.peer.budget.releaseBytes(reservation.chargedBytes);
    }
    if (--reservation.peer.reservationCount == 0) {
      peers.remove(reservation.peer.nodeId);
    }
    grantReservations();
  }

  private void grantReservations() {
    for (Reservation next = findAdmissible(); next != null; next = findAdmissible()) {
      next.queue.removeFirst();
      next.peer.budget.chargeBytes(next.chargedBytes);
      peers.putLast(next.peer.nodeId, next.peer);
      next.onGranted.run();
    }
  }

  private @Nullable Reservation findAdmissible() {
    for (Peer peer : peers.values()) {
      Reservation next = (peer.urgentQueue.isEmpty() ? peer.normalQueue : peer.urgentQueue).peek();
      if (next != null && peer.budget.canAdmit(next.chargedBytes)) {
        return next;
      }
    }
    return null;
  }
}
