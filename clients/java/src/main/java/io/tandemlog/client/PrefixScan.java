package io.tandemlog.client;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one operation on each page of a listing, one after the other, until it is cancelled. */
final class PrefixScan<T> {
  private static final Comparator<StreamLag> LARGEST_FIRST =
      Comparator.comparingLong(StreamLag::lag).reversed().thenComparing(StreamLag::stream);

  private final PageQueue pages;
  private final Function<ByteBuf, CompletableFuture<?>> operation;
  private final Supplier<T> resultSupplier;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private volatile @Nullable CompletableFuture<?> runningOperation;

  private PrefixScan(
      PageQueue pages,
      Function<ByteBuf, CompletableFuture<?>> operation,
      Supplier<T> resultSupplier) {
    this.pages = pages;
    this.operation = operation;
    this.resultSupplier = resultSupplier;
  }

  static CompletableFuture<Long> listStreams(
      RequestSubmitter requests, PageQueue.Query query, Consumer<List<StreamSummary>> consumer) {
    AtomicLong streamCount = new AtomicLong();
    return new PrefixScan<>(
            new PageQueue(requests, query),
            page -> {
              List<StreamSummary> streams = RequestSubmitter.readListedStreams(page);
              streamCount.addAndGet(streams.size());
              consumer.accept(streams);
              return CompletableFuture.allOf();
            },
            streamCount::get)
        .start();
  }

  /** Passes the states of each page to {@code reader}, and returns the number of records. */
  static CompletableFuture<Long> readStreams(
      RequestSubmitter requests,
      String prefix,
      StateQuery states,
      Function<RequestSubmitter.SnapshotResult, CompletableFuture<Snapshot>> reader) {
    AtomicLong recordCount = new AtomicLong();
    return new PrefixScan<>(
            new PageQueue(requests, PageQueue.Query.ofPrefix(prefix, states)),
            page -> {
              CompletableFuture<Snapshot> read =
                  reader.apply(RequestSubmitter.readStatePage(page, states));
              CompletableFuture<Long> counted =
                  read.thenApply(snapshot -> recordCount.addAndGet(snapshot.recordCount()));
              var unused = counted.whenComplete((count, error) -> read.cancel(false));
              return counted;
            },
            recordCount::get)
        .start();
  }

  static CompletableFuture<List<StreamLag>> listLags(
      RequestSubmitter requests, String prefix, Position cursor, int limit) {
    return SnapshotAttempts.runAttempts(
        () -> collectLags(requests, prefix, cursor, limit),
        code -> code == ErrorCode.SNAPSHOT_EXPIRED);
  }

  private static CompletableFuture<List<StreamLag>> collectLags(
      RequestSubmitter requests, String prefix, Position cursor, int limit) {
    PriorityQueue<StreamLag> largest = new PriorityQueue<>(LARGEST_FIRST.reversed());
    StateQuery states = new StateQuery(List.of(cursor), /* needsAllValues= */ false);
    return new PrefixScan<>(
            new PageQueue(requests, PageQueue.Query.ofPrefix(prefix, states)),
            page -> {
              RequestSubmitter.readStatePage(page, states)
                  .snapshot()
                  .states()
                  .forEach(
                      (stream, state) -> {
                        largest.add(createLag(stream, state, cursor));
                        if (largest.size() > limit) {
                          largest.remove();
                        }
                      });
              return CompletableFuture.allOf();
            },
            () -> largest.stream().sorted(LARGEST_FIRST).toList())
        .start();
  }

  private static StreamLag createLag(String stream, StreamState state, Position cursor) {
    long cursorValue = state.resolveStart(cursor.kind, 0, cursor.cursorName);
    return new StreamLag(stream, state.nextOffset(), cursorValue, state.firstOffset());
  }

  static CompletableFuture<Long> deleteStreams(RequestSubmitter requests, String prefix) {
    AtomicLong deletedCount = new AtomicLong();
    return new PrefixScan<>(
            new PageQueue(requests, PageQueue.Query.ofPrefix(prefix, null)),
            page ->
                new PageDeletion(requests, RequestSubmitter.readListedStreams(page), deletedCount)
                    .start(),
            deletedCount::get)
        .start();
  }

  private CompletableFuture<T> start() {
    var unused = result.whenComplete((value, error) -> cancelOperation());
    visitNextPage();
    return result;
  }

  private void visitNextPage() {
    var unused =
        pages
            .takePage()
            .thenCompose(this::visitPage)
            .exceptionally(
                error -> {
                  result.completeExceptionally(
                      error instanceof CompletionException ? error.getCause() : error);
                  return null;
                });
  }

  private CompletableFuture<Void> visitPage(PageQueue.Page page) {
    if (result.isDone()) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<?> running = operation.apply(page.result());
    runningOperation = running;
    return running.thenRun(
        () -> {
          if (page.isLast()) {
            result.complete(resultSupplier.get());
          } else {
            visitNextPage();
          }
        });
  }

  private void cancelOperation() {
    pages.close();
    CompletableFuture<?> running = runningOperation;
    if (running != null) {
      running.cancel(false);
    }
  }
}
