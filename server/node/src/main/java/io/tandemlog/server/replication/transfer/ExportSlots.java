package io.tandemlog.server.replication.transfer;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Limits one loop's snapshot exports, and shares them among the receiving nodes. A free slot goes
 * to the node that has the fewest, and then to the oldest request.
 */
public final class ExportSlots {
  public static final int SLOT_COUNT = 2;

  private final List<Request> granted = new ArrayList<>();
  private final List<Request> waiting = new ArrayList<>();

  /** {@code onGranted} may run inside any call of this class. */
  public Request requestSlot(int receiverId, Runnable onGranted) {
    Request request = new Request(receiverId, onGranted);
    waiting.add(request);
    grantSlots();
    return request;
  }

  public final class Request {
    private final int receiverId;
    private final Runnable onGranted;

    private Request(int receiverId, Runnable onGranted) {
      this.receiverId = receiverId;
      this.onGranted = onGranted;
    }

    public boolean isGranted() {
      return granted.contains(this);
    }

    /** Returns whether a node that has fewer slots than this request's receiver waits for one. */
    public boolean isBlockingOtherNode() {
      return waiting.stream().anyMatch(other -> other.countSlots() < countSlots());
    }

    public void release() {
      waiting.remove(this);
      granted.remove(this);
      grantSlots();
    }

    private long countSlots() {
      return granted.stream().filter(other -> other.receiverId == receiverId).count();
    }
  }

  private void grantSlots() {
    while (granted.size() < SLOT_COUNT && !waiting.isEmpty()) {
      Request next = Collections.min(waiting, Comparator.comparingLong(Request::countSlots));
      waiting.remove(next);
      granted.add(next);
      next.onGranted.run();
    }
  }
}
