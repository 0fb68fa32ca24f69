package io.tandemlog.server.partition.read;

import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.commit.LeaderClock;
import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.server.partition.state.StreamCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Holds a leader's reads of a stream until the transactions that they must see have resolved. */
public final class StreamBarriers {
  private static final int MAX_BARRIER_COUNT = 100_000;

  private final LeaderClock clock;
  private final StreamCache streams;
  private final Counters counters;
  private final Map<Stream, List<Barrier>> barriersByStream = new HashMap<>();
  private int barrierCount;
  private boolean isClosed;

  /** Waits for the pending writes up to a proposal, and for those at or below a timestamp. */
  private static final class Barrier {
    final Consumer<Stream> callback;
    long lastProposal;
    int remainingCount;
    long timestamp;

    Barrier(Consumer<Stream> callback) {
      this.callback = callback;
    }

    boolean isPassed(Stream stream) {
      PendingWrite first = stream.getFirstPending();
      return remainingCount == 0 && (first == null || first.getTimestamp() > timestamp);
    }
  }

  public StreamBarriers(StreamCache streams, LeaderClock clock, Counters counters) {
    this.streams = streams;
    this.clock = clock;
    this.counters = counters;
  }

  boolean isFull() {
    return barrierCount >= MAX_BARRIER_COUNT;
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

  /** Runs {@code callback} once the writes that are pending now are published or aborted. */
  void awaitPending(StreamName name, Consumer<Stream> callback) {
    whenLoaded(
        name,
        stream -> {
          Barrier barrier = new Barrier(callback);
          barrier.lastProposal = clock.getMicros();
          barrier.remainingCount = stream.getOverlay().getPendingCount();
          await(stream, barrier);
        });
  }

  /** Runs {@code callback} once no pending write can commit at or below {@code timestamp}. */
  void awaitTimestamp(StreamName name, long timestamp, Consumer<Stream> callback) {
    Barrier barrier = new Barrier(callback);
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
      counters.increment("read.waited_for_transaction");
    }
    runOrHold(stream, barrier);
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
