package io.tandemlog.client;

import io.tandemlog.protocol.Limits;
import io.tandemlog.protocol.ListingSnapshot;
import io.tandemlog.protocol.StreamState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one operation on each page of a listing, one after the other, until it is cancelled. */
final class PrefixScan<T> {
  private static final Comparator<StreamLag> LARGEST_FIRST =
      Comparator.comparingLong(StreamLag::lag).reversed().thenComparing(StreamLag::stream);

  private final TandemClient client;
  private final String prefix;
  private final Function<List<StreamSummary>, CompletableFuture<?>> operation;
  private final Supplier<T> resultSupplier;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private volatile @Nullable CompletableFuture<?> runningOperation;

  private PrefixScan(
      TandemClient client,
      String prefix,
      Function<List<StreamSummary>, CompletableFuture<?>> operation,
      Supplier<T> resultSupplier) {
    this.client = client;
    this.prefix = prefix;
    this.operation = operation;
    this.resultSupplier = resultSupplier;
  }

  /** {@code reader} gets the listed next offset of each stream of a page, in order. */
  static CompletableFuture<Long> readStreams(
      TandemClient client,
      String prefix,
      Function<Map<String, Long>, CompletableFuture<Snapshot>> reader) {
    AtomicLong recordCount = new AtomicLong();
    return new PrefixScan<>(
            client,
            prefix,
            page -> {
              Map<String, Long> endOffsets = new LinkedHashMap<>();
              page.forEach(stream -> endOffsets.put(stream.name(), stream.nextOffset()));
              CompletableFuture<Snapshot> read = reader.apply(endOffsets);
              CompletableFuture<Long> counted =
                  read.thenApply(snapshot -> recordCount.addAndGet(snapshot.recordCount()));
              var unused = counted.whenComplete((count, error) -> read.cancel(false));
              return counted;
            },
            recordCount::get)
        .start();
  }

  static CompletableFuture<List<StreamLag>> listLags(
      TandemClient client, String prefix, Position cursor, int limit) {
    PriorityQueue<StreamLag> largest = new PriorityQueue<>(LARGEST_FIRST.reversed());
    return new PrefixScan<>(
            client,
            prefix,
            page ->
                client
                    .stat(page.stream().map(StreamSummary::name).toList())
                    .thenAccept(
                        states -> {
                          for (int i = 0; i < states.size(); i++) {
                            StreamState state = states.get(i);
                            largest.add(
                                new StreamLag(
                                    page.get(i).name(),
                                    state.nextOffset(),
                                    state.resolveStart(cursor.kind, 0, cursor.cursorName)));
                            if (largest.size() > limit) {
                              largest.remove();
                            }
                          }
                        }),
            () -> largest.stream().sorted(LARGEST_FIRST).toList())
        .start();
  }

  static CompletableFuture<Long> deleteStreams(TandemClient client, String prefix) {
    AtomicLong deletedCount = new AtomicLong();
    return new PrefixScan<>(
            client,
            prefix,
            page -> new PageDeletion(client, page, deletedCount).start(),
            deletedCount::get)
        .start();
  }

  private CompletableFuture<T> start() {
    var unused = result.whenComplete((value, error) -> cancelOperation());
    visitPage(client.listPage(prefix, "", Limits.MAX_LIST_PAGE_STREAMS, ListingSnapshot.NEW));
    return result;
  }

  private void visitPage(CompletableFuture<StreamPage> listing) {
    var unused =
        listing
            .thenCompose(
                page -> {
                  if (result.isDone()) {
                    return result.thenAccept(value -> {});
                  }
                  List<StreamSummary> streams = page.streams();
                  CompletableFuture<?> running = operation.apply(streams);
                  runningOperation = running;
                  // The next page is listed while this one is in use.
                  CompletableFuture<StreamPage> next =
                      streams.size() < Limits.MAX_LIST_PAGE_STREAMS
                          ? null
                          : client.listPage(
                              prefix,
                              streams.get(streams.size() - 1).name(),
                              streams.size(),
                              page.snapshot());
                  return running.thenRun(
                      () -> {
                        if (next == null) {
                          result.complete(resultSupplier.get());
                        } else {
                          visitPage(next);
                        }
                      });
                })
            .exceptionally(
                error -> {
                  result.completeExceptionally(
                      error instanceof CompletionException ? error.getCause() : error);
                  return null;
                });
  }

  private void cancelOperation() {
    CompletableFuture<?> running = runningOperation;
    if (running != null) {
      running.cancel(false);
    }
  }
}
