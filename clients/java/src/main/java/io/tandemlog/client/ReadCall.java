package io.tandemlog.client;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StartKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One call of {@link TandemClient#read}. A leader serves a snapshot's records after a trim, but not
 * after a delete or an election. The read then takes a new snapshot, unless it has delivered a
 * record.
 */
final class ReadCall {
  private static final int MAX_SNAPSHOT_COUNT = 8;

  private final RequestSubmitter requests;
  private final FollowTable table;
  private final long timeoutNanos;
  private final Query query;
  private final Consumer<StreamRecord> consumer;
  private final CompletableFuture<Snapshot> future = new CompletableFuture<>();
  private volatile boolean hasDelivered;

  /** {@code maxEndOffsets} has the streams that must end earlier than the snapshot says. */
  record Query(
      List<String> streams,
      Position start,
      Position end,
      long limitPerStream,
      Map<String, Long> maxEndOffsets) {
    /** Returns those of {@code start} and {@code end} that only a stream's leader can resolve. */
    long[] listTimes() {
      return Stream.of(start, end)
          .filter(position -> position.kind == StartKind.TIME)
          .mapToLong(position -> position.value)
          .toArray();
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

  CompletableFuture<Snapshot> start() {
    Position checked = query.start.history != null ? query.start : query.end;
    if (checked.history == null) {
      takeSnapshot(1);
    } else {
      String message = "position " + checked + " names a history, which only a follow checks";
      future.completeExceptionally(TandemException.ofFailure(ErrorCode.INVALID_REQUEST, message));
    }
    return future;
  }

  private void takeSnapshot(int snapshotCount) {
    var unused =
        requests
            .takeSnapshot(query.streams, query.listTimes())
            .thenAccept(
                snapshot ->
                    table.context.postCompletion(() -> readRecords(snapshot, snapshotCount)))
            .exceptionally(
                error -> {
                  future.completeExceptionally(TandemException.unwrap(error));
                  return null;
                });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each callback only completes a future.
  private void readRecords(RequestSubmitter.SnapshotResult snapshot, int snapshotCount) {
    CompletableFuture<Snapshot> attempt = new CompletableFuture<>();

    future.whenComplete((result, error) -> attempt.cancel(false));
    attempt.whenComplete(
        (result, error) -> {
          if (error == null) {
            future.complete(result);
          } else if (!hasDelivered
              && snapshotCount < MAX_SNAPSHOT_COUNT
              && TandemException.unwrap(error).getCode() == ErrorCode.OFFSET_TRIMMED) {
            takeSnapshot(snapshotCount + 1);
          } else {
            future.completeExceptionally(error);
          }
        });
    try {
      new SnapshotReader(table, snapshot, query, this::deliverRecord, attempt).start(timeoutNanos);
    } catch (Throwable e) {
      future.completeExceptionally(TandemException.unwrap(e));
    }
  }

  private void deliverRecord(StreamRecord record) {
    hasDelivered = true;
    consumer.accept(record);
  }
}
