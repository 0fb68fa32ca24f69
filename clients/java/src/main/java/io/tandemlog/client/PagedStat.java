package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.StreamState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * One snapshot of more streams than a request should hold. A first pass over the pages takes the
 * timestamp, and a second gets the states at it.
 */
final class PagedStat {
  static final int PAGE_STREAMS = 10_000;

  /** Each attempt's requests have their own timeouts. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final RequestSubmitter requests;
  private final List<String> streams;
  private final ObjIntConsumer<List<StreamState>> pageConsumer;
  private int attemptCount = 1;

  PagedStat(
      RequestSubmitter requests,
      List<String> streams,
      ObjIntConsumer<List<StreamState>> pageConsumer) {
    this.requests = requests;
    this.streams = List.copyOf(streams);
    this.pageConsumer = pageConsumer;
  }

  CompletableFuture<Void> start() {
    return takeTimestamp(0, 0);
  }

  private CompletableFuture<Void> takeTimestamp(int startIndex, long timestamp) {
    if (startIndex >= streams.size()) {
      return collectStates(0, timestamp);
    }
    return requests
        .submitStatPage(getPage(startIndex), 0)
        .thenCompose(
            page ->
                takeTimestamp(startIndex + PAGE_STREAMS, Math.max(timestamp, page.timestamp())));
  }

  private CompletableFuture<Void> collectStates(int startIndex, long timestamp) {
    if (startIndex >= streams.size()) {
      return CompletableFuture.allOf();
    }
    return requests
        .submitStatPage(getPage(startIndex), timestamp)
        .thenCompose(
            page -> {
              if (page.states().isEmpty()) {
                return restart();
              }
              pageConsumer.accept(page.states(), startIndex);
              return collectStates(startIndex + PAGE_STREAMS, timestamp);
            });
  }

  private CompletableFuture<Void> restart() {
    if (attemptCount++ < MAX_ATTEMPT_COUNT) {
      return start();
    }
    String message =
        "leaders changed or discarded their earlier states during each of "
            + MAX_ATTEMPT_COUNT
            + " snapshots of "
            + streams.size()
            + " streams; try again, or with fewer streams";
    return CompletableFuture.failedFuture(
        TandemException.ofFailure(ErrorDetail.of(ErrorCode.UNAVAILABLE, message)));
  }

  private List<String> getPage(int startIndex) {
    return streams.subList(startIndex, Math.min(streams.size(), startIndex + PAGE_STREAMS));
  }
}
