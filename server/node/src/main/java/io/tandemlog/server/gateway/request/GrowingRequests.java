package io.tandemlog.server.gateway.request;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The requests of one loop whose collected states exceed their minimum share, oldest first. At the
 * hard limit the newest fail, because otherwise all grow together, and each fails unfinished.
 */
public final class GrowingRequests {
  private static final int MIN_OUTSTANDING_STREAMS = 8;

  private final SequencedSet<ClientRequest> requests = new LinkedHashSet<>();

  /**
   * Returns how many states one request may wait for. The requests share that window, because a
   * leader refuses what its session cannot send, and the repeats would keep it congested.
   */
  int getMaxOutstandingCount() {
    return Math.max(
        MIN_OUTSTANDING_STREAMS,
        StateCollector.MAX_OUTSTANDING_STREAMS / Math.max(1, requests.size()));
  }

  /** Fails requests until {@code request} may go on. Returns false if it has ended itself. */
  boolean tryMakeRoom(ClientRequest request) {
    if (request.exceedsMinimumShare()) {
      requests.add(request);
    }
    while (request.isHardLimitExceeded()) {
      requests.removeLast().fail(ClientRequest.MEMORY_EXHAUSTED);
    }
    return !request.isDone();
  }

  void removeRequest(ClientRequest request) {
    requests.remove(request);
  }
}
