package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One read of named streams or of a prefix. A leader serves a snapshot's records after a trim, but
 * not after a delete or an election. The read then takes a new snapshot, unless it has delivered a
 * record.
 */
final class ReadCall {
  private final RequestSubmitter requests;
  private final FollowTable table;
  private final long timeoutNanos;
  private final Query query;
  private final Consumer<StreamRecord> consumer;

  /** Whether it has delivered a record, or has a start that the snapshot itself has trimmed. */
  private volatile boolean isFinal;

  record Query(Position start, Position end, long limitPerStream) {
    Query {
      ClientBuilder.checkAtLeast("limitPerStream", limitPerStream, 0);
    }

    StateQuery createStateQuery(boolean needsAllValues) {
      return new StateQuery(List.of(start, end), needsAllValues);
    }
  }

  ReadCall(
      RequestSubmitter requests,
      FollowTable table,
      long timeoutNanos,
      Query query,
      Consumer<StreamRecord> consumer) {
    this.requests = requests;
    this.table = table;
    this.timeoutNanos = timeoutNanos;
    this.query = query;
    this.consumer = consumer;
  }

  /** See {@link StateQuery} for {@code needsAllValues}. */
  CompletableFuture<Snapshot> readStreams(List<String> streams, boolean needsAllValues) {
    return runAttempts(
        () -> readSnapshot(requests.takeSnapshot(streams, query.createStateQuery(needsAllValues))));
  }

  CompletableFuture<Long> readPrefix(String prefix) {
    return runAttempts(
        () ->
            PrefixScan.readStreams(
                requests,
                prefix,
                query.createStateQuery(/* needsAllValues= */ false),
                page -> readSnapshot(CompletableFuture.completedFuture(page))));
  }

  private <T> CompletableFuture<T> runAttempts(Supplier<CompletableFuture<T>> starter) {
    Position checked = query.start.history != null ? query.start : query.end;
    if (checked.history != null) {
      String message = "position " + checked + " names a history, which only a follow checks";
      return CompletableFuture.failedFuture(
          TandemException.ofFailure(ErrorCode.INVALID_REQUEST, message));
    }
    return SnapshotAttempts.runAttempts(
        starter,
        code ->
            !isFinal && (code == ErrorCode.OFFSET_TRIMMED || code == ErrorCode.SNAPSHOT_EXPIRED));
  }

  private CompletableFuture<Snapshot> readSnapshot(
      CompletableFuture<RequestSubmitter.SnapshotResult> states) {
    CompletableFuture<Snapshot> future = new CompletableFuture<>();
    var unused =
        states
            .thenAccept(
                snapshot -> table.context.postCompletion(() -> readRecords(snapshot, future)))
            .exceptionally(
                error -> {
                  future.completeExceptionally(TandemException.unwrap(error));
                  return null;
                });
    return future;
  }

  private void readRecords(
      RequestSubmitter.SnapshotResult snapshot, CompletableFuture<Snapshot> future) {
    try {
      new SnapshotReader(table, snapshot, query, this::deliverRecord, future).start(timeoutNanos);
    } catch (Throwable e) {
      isFinal = true;
      future.completeExceptionally(TandemException.unwrap(e));
    }
  }

  private void deliverRecord(StreamRecord record) {
    isFinal = true;
    consumer.accept(record);
  }
}
