package io.tandemlog.server.replication.transfer;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.MemoryPool;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Limits the bytes of entries that a node has read for catch-up and repair, and not yet sent. All
 * loops share it. See {@code journal/decisions/transfer-memory.md}.
 *
 * <p>A peer is admitted below a quarter of the limit, and a read counts as at most half of it. So
 * an entry of any size can pass, and no single peer can exhaust the budget.
 */
public final class TransferBudget {
  private final Budget root;
  private final long peerLimitBytes;
  private final long minimumShareBytes;
  private final Queue<Runnable> pendingChanges = new ConcurrentLinkedQueue<>();
  private final AtomicInteger pendingChangeCount = new AtomicInteger();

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

    ArrayDeque<Reservation> getQueue(Reservation reservation) {
      return reservation.isUrgent ? urgentQueue : normalQueue;
    }
  }

  /** The bytes of one read, which are awaited, granted or released. */
  final class Reservation {
    private final int nodeId;
    private final boolean isUrgent;
    private final long chargedBytes;
    private final Runnable onGranted;
    private boolean isReleased;

    private Reservation(int nodeId, long bytes, boolean isUrgent, Runnable onGranted) {
      this.nodeId = nodeId;
      this.onGranted = onGranted;
      this.isUrgent = isUrgent;
      chargedBytes = Math.min(bytes, root.getLimitBytes() / 2);
    }

    /** Returns the bytes, or stops waiting for them. Further calls do nothing. */
    void releaseBytes() {
      submitChange(() -> removeReservation(this));
    }
  }

  /** A peer may use {@code minimumShareBytes} even while others have exhausted the budget. */
  public TransferBudget(MemoryPool pool, long limitBytes, long minimumShareBytes) {
    this.minimumShareBytes = minimumShareBytes;
    peerLimitBytes = limitBytes / 4;
    root = Budget.createRoot(limitBytes, /* reserveBytes= */ limitBytes / 2).joinPool(pool);
  }

  /**
   * Requests memory for a read. A peer's requests are granted in order, the urgent ones first.
   *
   * @param onGranted runs on any loop, so it must only post a task
   */
  Reservation reserveBytes(int nodeId, long bytes, boolean isUrgent, Runnable onGranted) {
    Reservation reservation = new Reservation(nodeId, bytes, isUrgent, onGranted);
    submitChange(() -> addReservation(reservation));
    return reservation;
  }

  /** Runs changes one at a time and in order. A loop leaves its own to one that is running some. */
  private void submitChange(Runnable change) {
    pendingChanges.add(change);
    if (pendingChangeCount.getAndIncrement() == 0) {
      do {
        pendingChanges.remove().run();
      } while (pendingChangeCount.decrementAndGet() > 0);
    }
  }

  private void addReservation(Reservation reservation) {
    Peer peer = peers.computeIfAbsent(reservation.nodeId, Peer::new);
    peer.reservationCount++;
    peer.getQueue(reservation).add(reservation);
    grantReservations();
  }

  private void removeReservation(Reservation reservation) {
    if (reservation.isReleased) {
      return;
    }
    reservation.isReleased = true;
    Peer peer = requireNonNull(peers.get(reservation.nodeId));
    if (!peer.getQueue(reservation).remove(reservation)) {
      peer.budget.releaseBytes(reservation.chargedBytes);
    }
    if (--peer.reservationCount == 0) {
      peers.remove(peer.nodeId);
    }
    grantReservations();
  }

  private void grantReservations() {
    for (Reservation next = findAdmissible(); next != null; next = findAdmissible()) {
      Peer peer = requireNonNull(peers.get(next.nodeId));
      peer.getQueue(next).removeFirst();
      peer.budget.chargeBytes(next.chargedBytes);
      peers.putLast(peer.nodeId, peer);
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
