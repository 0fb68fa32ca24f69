package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.LeaderClock;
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
  private final Map<Stream, List<Barrier>> barriersByStream = new HashMap<>();
  private int barrierCount;
  private boolean isCheckScheduled;
  private boolean isClosed;

  /** Waits for the pending writes up to a proposal, and for those at or below a timestamp. */
  private static final class Barrier {
    final Consumer<Stream> callback;
    final Runnable refusalHandler;
    long deadlineNanos;
    long lastProposal;
    int remainingCount;
    long timestamp;

    Barrier(Runnable refusalHandler, Consumer<Stream> callback) {
      this.refusalHandler = refusalHandler;
      this.callback = callback;
    }

    boolean isPassed(Stream stream) {
      PendingWrite first = stream.getFirstPending();
      return remainingCount == 0 && (first == null || first.getTimestamp() > timestamp);
    }
  }

  public StreamBarriers(
      LoopContext context, StreamCache streams, LeaderClock clock, long budgetBytes) {
    this.context = context;
    this.streams = streams;
    this.clock = clock;
    maxBarrierCount = Math.min(MAX_BARRIER_COUNT, budgetBytes / BARRIER_BYTES);
  }

  /** Runs {@code callback} with the loaded stream, unless leadership ends first. */
  public void whenLoaded(StreamName name, Consumer<Stream> callback) {
    Stream stream = streams.pin(name);
    streams.whenLoaded(
        stream,
        () -> {
          if (!isClosed) {
            callback.accept(stream);
          }
          streams.unpin(stream);
        });
  }

  /**
   * Runs {@code callback} once the writes that are pending now are published or aborted, or else
   * {@code refusalHandler}.
   */
  void awaitPending(StreamName name, Runnable refusalHandler, Consumer<Stream> callback) {
    whenLoaded(
        name,
        stream -> {
          Barrier barrier = new Barrier(refusalHandler, callback);
          barrier.lastProposal = clock.getMicros();
          barrier.remainingCount = stream.getOverlay().getPendingCount();
          await(stream, barrier);
        });
  }

  /** Runs {@code callback} once no pending write can commit at or below {@code timestamp}. */
  void awaitTimestamp(
      StreamName name, long timestamp, Runnable refusalHandler, Consumer<Stream> callback) {
    Barrier barrier = new Barrier(refusalHandler, callback);
    barrier.timestamp = timestamp;
    whenLoaded(name, stream -> await(stream, barrier));
  }

  public void onWriteResolved(PendingWrite write) {
    if (barrierCount > 0) {
      for (Barrier barrier : barriersByStream.getOrDefault(write.stream, List.of())) {
        barrier.remainingCount -= write.getProposal() <= barrier.lastProposal ? 1 : 0;
      }
    }
  }

  public void onStreamAdvanced(Stream stream) {
    List<Barrier> barriers = barrierCount > 0 ? barriersByStream.remove(stream) : null;
    if (barriers != null) {
      barrierCount -= barriers.size();
      barriers.forEach(barrier -> runOrHold(stream, barrier));
    }
  }

  public void close() {
    isClosed = true;
  }

  private void await(Stream stream, Barrier barrier) {
    if (!barrier.isPassed(stream)) {
      // A stream always gets one barrier, so that streams in doubt cannot block a busy one.
      if (barrierCount >= maxBarrierCount && barriersByStream.containsKey(stream)) {
        barrier.refusalHandler.run();
        return;
      }
      context.counters().increment("read.waited_for_transaction");
      barrier.deadlineNanos = context.loop().getNanos() + TIMEOUT_NANOS;
      scheduleTimeoutCheck();
    }
    runOrHold(stream, barrier);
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
    for (List<Barrier> barriers : barriersByStream.values()) {
      barriers.removeIf(barrier -> nowNanos - barrier.deadlineNanos >= 0 && expired.add(barrier));
    }
    barriersByStream.values().removeIf(List::isEmpty);
    barrierCount -= expired.size();
    expired.forEach(barrier -> barrier.refusalHandler.run());
    if (barrierCount > 0) {
      scheduleTimeoutCheck();
    }
  }

  /** A stream with a barrier has a pending write, which keeps it in memory. */
  private void runOrHold(Stream stream, Barrier barrier) {
    if (barrier.isPassed(stream)) {
      barrier.callback.accept(stream);
    } else {
      barrierCount++;
      barriersByStream.computeIfAbsent(stream, _ -> new ArrayList<>()).add(barrier);
    }
  }
}
