package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.LeaderClock;
import io.tandemlog.server.partition.read.BarrierQueue.Barrier;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Holds a leader's reads of a stream until the transactions that they must see have resolved. */
public final class StreamBarriers {
  private static final int MAX_BARRIER_COUNT = 100_000;

  /** The estimated heap memory of a barrier and its request. */
  private static final int BARRIER_BYTES = 256;

  /**
   * A leader does not learn that a caller has left. So it refuses a request that has waited this
   * long, and the gateway repeats it only if its caller still waits.
   */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LoopContext context;
  private final long maxBarrierCount;
  private final LeaderClock clock;
  private final StreamCache streams;

  /** A stream with a barrier has a pending write, which keeps it in memory. */
  private final Map<Stream, BarrierQueue> queuesByStream = new HashMap<>();

  private int barrierCount;
  private boolean isCheckScheduled;
  private boolean isClosed;

  public StreamBarriers(
      LoopContext context, StreamCache streams, LeaderClock clock, long budgetBytes) {
    this.context = context;
    this.streams = streams;
    this.clock = clock;
    maxBarrierCount = Math.min(MAX_BARRIER_COUNT, budgetBytes / BARRIER_BYTES);
  }

  /**
   * Runs {@code callback} with the loaded stream, unless leadership ends first. Only with {@code
   * needsCursors} may it read the cursors and the metadata.
   */
  public void whenLoaded(StreamName name, boolean needsCursors, Consumer<Stream> callback) {
    Stream stream = streams.pin(name);
    streams.loadForRead(stream, needsCursors, () -> runAndUnpin(stream, callback));
  }

  private void runAndUnpin(Stream stream, Consumer<Stream> callback) {
    if (!isClosed) {
      callback.accept(stream);
    }
    streams.unpin(stream);
  }

  /**
   * Runs {@code callback} once the writes that are pending now are published or aborted, or else
   * {@code refusalHandler}.
   */
  public void awaitPending(
      StreamName name, boolean needsCursors, Runnable refusalHandler, Consumer<Stream> callback) {
    whenLoaded(
        name,
        needsCursors,
        stream -> {
          int pendingCount = stream.getOverlay().getPendingCount();
          if (pendingCount == 0) {
            callback.accept(stream);
          } else {
            Barrier barrier =
                createBarrier(clock.getMicros(), needsCursors, refusalHandler, callback);
            holdOrRefuse(stream, barrier, queue -> queue.addProposalBarrier(barrier, pendingCount));
          }
        });
  }

  /** Runs {@code callback} once no pending write can commit at or below {@code timestamp}. */
  public void awaitTimestamp(
      StreamName name,
      long timestamp,
      boolean needsCursors,
      Runnable refusalHandler,
      Consumer<Stream> callback) {
    whenLoaded(
        name,
        needsCursors,
        stream -> {
          if (BarrierQueue.hasWriteAtOrBelow(stream, timestamp)) {
            Barrier barrier = createBarrier(timestamp, needsCursors, refusalHandler, callback);
            holdOrRefuse(stream, barrier, queue -> queue.addTimestampBarrier(barrier));
          } else {
            callback.accept(stream);
          }
        });
  }

  public void onWriteResolved(PendingWrite write) {
    BarrierQueue queue = barrierCount > 0 ? queuesByStream.get(write.stream) : null;
    if (queue != null) {
      queue.onWriteResolved(write.getPrepareMicros());
    }
  }

  public void onStreamAdvanced(Stream stream) {
    BarrierQueue queue = barrierCount > 0 ? queuesByStream.get(stream) : null;
    if (queue == null) {
      return;
    }
    List<Barrier> passed = new ArrayList<>();
    queue.removePassed(stream, passed);
    if (queue.isEmpty()) {
      queuesByStream.remove(stream);
    }
    barrierCount -= passed.size();
    passed.forEach(barrier -> barrier.callback.accept(stream));
  }

  public void close() {
    isClosed = true;
  }

  private Barrier createBarrier(
      long limitMicros, boolean needsCursors, Runnable refusalHandler, Consumer<Stream> callback) {
    long deadlineNanos = context.loop().getNanos() + TIMEOUT_NANOS;
    return new Barrier(
        limitMicros,
        deadlineNanos,
        refusalHandler,
        stream -> whenLoaded(stream, needsCursors, callback));
  }

  private void holdOrRefuse(Stream stream, Barrier barrier, Consumer<BarrierQueue> inserter) {
    // A stream always gets one barrier, so that streams in doubt cannot block a busy one.
    if (barrierCount >= maxBarrierCount && queuesByStream.containsKey(stream)) {
      barrier.refusalHandler.run();
      return;
    }
    context.counters().increment("read.waited_for_transaction");
    barrierCount++;
    inserter.accept(queuesByStream.computeIfAbsent(stream, _ -> new BarrierQueue()));
    scheduleTimeoutCheck();
  }

  private void scheduleTimeoutCheck() {
    if (!isCheckScheduled) {
      isCheckScheduled = true;
      context.loop().schedule(CHECK_INTERVAL_NANOS, this::checkTimeouts);
    }
  }

  private void checkTimeouts() {
    isCheckScheduled = false;
    if (isClosed) {
      return;
    }
    long nowNanos = context.loop().getNanos();
    List<Barrier> expired = new ArrayList<>();
    queuesByStream.values().forEach(queue -> queue.removeExpired(nowNanos, expired));
    queuesByStream.values().removeIf(BarrierQueue::isEmpty);
    barrierCount -= expired.size();
    expired.forEach(barrier -> barrier.refusalHandler.run());
    if (barrierCount > 0) {
      scheduleTimeoutCheck();
    }
  }
}
