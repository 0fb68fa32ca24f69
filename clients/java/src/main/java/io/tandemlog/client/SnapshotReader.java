package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.protocol.StartKind;
import io.tandemlog.protocol.StreamState;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Streams the records of a snapshot, through follows with demand for exactly those records. The
 * follows of later streams open ahead, within the client's delivery budget. Runs as a completion,
 * one thread at a time, because handlers may wait for it.
 */
final class SnapshotReader implements Runnable {
  private static final int MAX_PREFETCH_RECORDS = 4096;

  /** What a follow counts as at most, which is all that it receives before its turn. */
  private static final int PREFETCH_RECORDS_PER_STREAM = 64;

  private final FollowTable table;
  private final Consumer<StreamRecord> consumer;
  private final CompletableFuture<Snapshot> future;
  private final ArrayDeque<Range> unopened = new ArrayDeque<>();
  private final ArrayDeque<Range> opened = new ArrayDeque<>();

  /** Wake-ups that are not handled yet. It starts at 1, for the run of {@link #start}. */
  private final AtomicInteger wakeCount = new AtomicInteger(1);

  private final Snapshot result;
  private volatile @Nullable Range current;
  private volatile boolean hasProgressed;
  private volatile boolean isContinuedRead;
  private boolean hasDelivered;
  private int prefetchRecordCount;
  private int maxOpenCount = Integer.MAX_VALUE;

  /** A moving average of what a record takes from the delivery budget. It starts with a guess. */
  private int averageRecordBytes = 4096;

  private final class Range extends BufferedFollow {
    final Position start;
    final long endOffset;
    final int prefetchCost;
    volatile boolean isPrefetch;

    Range(String stream, Position start, long recordCount) {
      super(
          SnapshotReader.this.table,
          stream,
          FollowOptions.from(start).withManualDemand(recordCount));
      this.start = start;
      endOffset = start.value + recordCount;
      prefetchCost = (int) Math.min(recordCount, PREFETCH_RECORDS_PER_STREAM);
    }

    @Override
    boolean isSnapshot() {
      return true;
    }

    @Override
    boolean isPrefetch() {
      return isPrefetch;
    }

    @Override
    boolean isContinuedRead() {
      return isContinuedRead;
    }

    /** On a slow link, one record or those of later streams can take longer than the timeout. */
    @Override
    void onRecordBytes() {
      hasProgressed = true;
    }

    @Override
    void wakeConsumer(Executor executor) {
      if (this == current) {
        wakeUp(executor);
      }
    }
  }

  /**
   * Plans the read of {@code source}, whose record count is ignored.
   *
   * @throws TandemException if a start offset is trimmed or negative
   */
  SnapshotReader(
      FollowTable table,
      RequestSubmitter.SnapshotResult source,
      ReadCall.Query query,
      Consumer<StreamRecord> consumer,
      CompletableFuture<Snapshot> future) {
    this.table = table;
    this.consumer = consumer;
    this.future = future;
    Snapshot snapshot = source.snapshot();
    long totalCount = 0;
    int streamIndex = 0;
    Position start = query.start();
    Position end = query.end();
    Iterator<Long> timeOffsets = source.timeOffsets().iterator();
    for (Map.Entry<String, StreamState> entry : snapshot.states().entrySet()) {
      StreamState state = entry.getValue();
      byte[] branch = source.branches().get(streamIndex++);
      long timeOffset = start.kind == StartKind.TIME ? timeOffsets.next() : 0;
      state =
          limitEnd(
              state,
              end.kind == StartKind.TIME
                  ? timeOffsets.next()
                  : state.resolveStart(end.kind, end.value, end.cursorName));
      long offset =
          start.kind == StartKind.TIME
              ? timeOffset
              : state.resolveStart(start.kind, start.value, start.cursorName);
      ErrorDetail error = state.checkStart(entry.getKey(), offset, start.cursorName);
      if (error != null) {
        throw TandemException.ofFailure(error);
      }
      long recordCount = Math.min(query.limitPerStream(), state.nextOffset() - offset);
      if (recordCount > 0) {
        var history =
            new HistoryToken(
                table.getClusterId(), branch, offset + recordCount, RecordStamp.UNKNOWN);
        unopened.add(
            new Range(entry.getKey(), Position.createInHistory(offset, history), recordCount));
        totalCount += recordCount;
      }
    }
    result = new Snapshot(snapshot.timestamp(), snapshot.states(), totalCount);
  }

  private static StreamState limitEnd(StreamState state, long endOffset) {
    return endOffset >= state.nextOffset()
        ? state
        : state.withOffsets(state.firstOffset(), Math.max(state.firstOffset(), endOffset));
  }

  /** Starts the read, which fails if it waits for the cluster for {@code timeoutNanos}. */
  void start(long timeoutNanos) {
    run();
    if (!future.isDone()) {
      // The wake-up closes the follows of a read that the application cancels.
      var timeout = new Timeout(this, timeoutNanos);
      var unused =
          future.whenComplete(
              (snapshot, error) -> {
                timeout.reader = null;
                wakeUp(table.context::postCompletion);
              });
      table.context.post(timeout::schedule);
    }
  }

  @Override
  public void run() {
    int handledCount = wakeCount.get();
    do {
      try {
        drain();
      } catch (Throwable e) {
        future.completeExceptionally(e);
      }
      if (future.isDone()) {
        opened.forEach(Range::close);
        opened.clear();
        unopened.clear();
        current = null;
      }
      handledCount = wakeCount.addAndGet(-handledCount);
    } while (handledCount != 0);
  }

  private void wakeUp(Executor executor) {
    if (wakeCount.getAndIncrement() == 0) {
      executor.execute(this);
    }
  }

  private void drain() {
    while (!future.isDone()) {
      openAhead();
      Range range = opened.peek();
      if (range == null) {
        future.complete(result);
        return;
      }
      current = range;
      if (range.isPrefetch) {
        range.isPrefetch = false;
      }
      Object item = range.take();
      if (item == null) {
        return;
      } else if (item instanceof TandemException error) {
        if (error.getCode() != ErrorCode.LIMIT_EXCEEDED
            || isContinuedRead
            || (maxOpenCount == 1 && !hasDelivered)) {
          throw error;
        }
        // It waits only with one follow, because its others could hold the room that it waits for.
        isContinuedRead = maxOpenCount == 1;
        reduceOpenCount();
      } else if (item instanceof StreamRecord record) {
        consumer.accept(record);
        hasDelivered = true;
        hasProgressed = true;
        averageRecordBytes +=
            (record.frameBytes + DeliveryBudget.RECORD_OVERHEAD_BYTES - averageRecordBytes) / 16;
        if (record.getOffset() + 1 == range.endOffset) {
          opened.remove().close();
          prefetchRecordCount -= range.prefetchCost;
        }
      }
    }
  }

  /** Opens fewer ranges ahead, because they count against the token's limit on follows. */
  private void reduceOpenCount() {
    maxOpenCount = Math.max(1, opened.size() / 2);
    prefetchRecordCount = 0;
    while (!opened.isEmpty()) {
      Range range = opened.removeLast();
      range.close();
      // A range that is refused when it reopens has delivered its earlier records.
      long offset = Math.max(range.start.value, range.getNextOffset());
      Position start = Position.createInHistory(offset, requireNonNull(range.start.history));
      unopened.addFirst(new Range(range.getStream(), start, range.endOffset - offset));
    }
  }

  private void openAhead() {
    // Under pressure the waiting follows would be rewound, and then fetched one at a time.
    int limit =
        Math.min(MAX_PREFETCH_RECORDS, table.budget.getPressureBytes() / 2 / averageRecordBytes);
    while (!unopened.isEmpty() && prefetchRecordCount <= limit && opened.size() < maxOpenCount) {
      Range range = unopened.remove();
      prefetchRecordCount += range.prefetchCost;
      range.isPrefetch = !opened.isEmpty();
      opened.add(range);
      range.start();
    }
  }

  /** A timer cannot be cancelled, so it must not keep a finished read's consumer and result. */
  private static final class Timeout {
    volatile @Nullable SnapshotReader reader;
    private final long timeoutNanos;

    Timeout(SnapshotReader reader, long timeoutNanos) {
      this.reader = reader;
      this.timeoutNanos = timeoutNanos;
    }

    void schedule() {
      SnapshotReader active = reader;
      if (active != null) {
        // A period that starts or ends while the client is not reading is no wait for the cluster.
        active.hasProgressed = !active.table.gateway.isReading();
        active.table.context.loop.schedule(timeoutNanos, this::checkProgress);
      }
    }

    private void checkProgress() {
      SnapshotReader active = reader;
      Range range = active == null ? null : active.current;
      if (active != null
          && range != null
          && !active.hasProgressed
          && active.table.gateway.isReading()
          && active.wakeCount.get() == 0) {
        range.abort(
            TandemException.ofFailure(
                ErrorCode.TIMEOUT,
                "the read received no record of stream \"%s\" for %d ms"
                    .formatted(range.getStream(), timeoutNanos / 1_000_000)));
      }
      schedule();
    }
  }
}
