package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.Limits;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Deletes the streams of one page. After an error or a cancellation it starts no further one. */
final class PageDeletion {
  private static final int MAX_PENDING_COUNT = Limits.MAX_REQUESTS_PER_CONNECTION / 2;

  private final RequestSubmitter requests;
  private final List<StreamSummary> page;
  private final AtomicLong deletedCount;
  private final AtomicInteger nextIndex = new AtomicInteger();
  private final AtomicInteger finishedCount = new AtomicInteger();
  private final CompletableFuture<Void> result = new CompletableFuture<>();

  PageDeletion(RequestSubmitter requests, List<StreamSummary> page, AtomicLong deletedCount) {
    this.requests = requests;
    this.page = page;
    this.deletedCount = deletedCount;
  }

  CompletableFuture<Void> start() {
    if (page.isEmpty()) {
      result.complete(null);
    }
    for (int i = 0; i < MAX_PENDING_COUNT; i++) {
      deleteNextStream();
    }
    return result;
  }

  private void deleteNextStream() {
    int index = nextIndex.getAndIncrement();
    if (index >= page.size() || result.isDone()) {
      return;
    }
    var unused =
        requests
            .deleteListed(page.get(index))
            .whenComplete(
                (state, error) -> {
                  if (error == null) {
                    deletedCount.incrementAndGet();
                  } else if (TandemException.unwrap(error).getCode()
                      != ErrorCode.STREAM_NOT_FOUND) {
                    // With that code, the stream has expired since the listing.
                    result.completeExceptionally(error);
                  }
                  if (finishedCount.incrementAndGet() == page.size()) {
                    result.complete(null);
                  }
                  deleteNextStream();
                });
  }
}
