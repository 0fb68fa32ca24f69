package io.tandemlog.server.partition.read;

import io.tandemlog.server.partition.state.PendingWrite;
import io.tandemlog.server.partition.state.Stream;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * One stream's barriers, in the order in which they pass. A resolved write therefore visits at most
 * one barrier that goes on waiting.
 */
final class BarrierQueue {
  private static final Comparator<Barrier> BY_LIMIT =
      Comparator.<Barrier>comparingLong(barrier -> barrier.limitMicros)
          .thenComparingLong(barrier -> barrier.sequence);

  /** These wait for the writes whose {@code prepareMicros} is at or below their limit. */
  private final TreeSet<Barrier> proposalBarriers = new TreeSet<>(BY_LIMIT);

  /** These wait until no pending write can commit at or below their limit. */
  private final TreeSet<Barrier> timestampBarriers = new TreeSet<>(BY_LIMIT);

  /** The sum of {@code writeCount} over {@code proposalBarriers}. */
  private int awaitedWriteCount;

  private long nextSequence = 1;

  /** A request that waits for pending writes. */
  static final class Barrier {
    final Consumer<Stream> callback;
    final Runnable refusalHandler;
    private final long limitMicros;
    private final long deadlineNanos;
    private long sequence;

    /** The pending writes that this barrier waits for, and no earlier one does. */
    private int writeCount;

    Barrier(
        long limitMicros, long deadlineNanos, Runnable refusalHandler, Consumer<Stream> callback) {
      this.limitMicros = limitMicros;
      this.deadlineNanos = deadlineNanos;
      this.refusalHandler = refusalHandler;
      this.callback = callback;
    }
  }

  /** Returns whether a pending write of {@code stream} can commit at or below {@code timestamp}. */
  static boolean hasWriteAtOrBelow(Stream stream, long timestamp) {
    PendingWrite first = stream.getFirstPending();
    return first != null && first.getTimestamp() <= timestamp;
  }

  /**
   * Adds a barrier for all {@code pendingCount} writes of the stream. Its limit must be at or above
   * their {@code prepareMicros} and every earlier limit, and below that of every later write.
   */
  void addProposalBarrier(Barrier barrier, int pendingCount) {
    barrier.sequence = nextSequence++;
    barrier.writeCount = pendingCount - awaitedWriteCount;
    awaitedWriteCount = pendingCount;
    proposalBarriers.add(barrier);
  }

  void addTimestampBarrier(Barrier barrier) {
    barrier.sequence = nextSequence++;
    timestampBarriers.add(barrier);
  }

  boolean isEmpty() {
    return proposalBarriers.isEmpty() && timestampBarriers.isEmpty();
  }

  void onWriteResolved(long prepareMicros) {
    // The search key has sequence 0, so it precedes all barriers of the same limit.
    Barrier first = proposalBarriers.ceiling(new Barrier(prepareMicros, 0, () -> {}, _ -> {}));
    if (first != null) {
      first.writeCount--;
      awaitedWriteCount--;
    }
  }

  /** Moves the barriers that have passed to {@code passed}. */
  void removePassed(Stream stream, List<Barrier> passed) {
    while (!proposalBarriers.isEmpty() && proposalBarriers.first().writeCount == 0) {
      passed.add(proposalBarriers.removeFirst());
    }
    while (!timestampBarriers.isEmpty()
        && !hasWriteAtOrBelow(stream, timestampBarriers.first().limitMicros)) {
      passed.add(timestampBarriers.removeFirst());
    }
  }

  /** Moves the barriers whose deadline is at or before {@code nowNanos} to {@code expired}. */
  void removeExpired(long nowNanos, List<Barrier> expired) {
    awaitedWriteCount -= removeExpiredFrom(proposalBarriers, nowNanos, expired);
    removeExpiredFrom(timestampBarriers, nowNanos, expired);
  }

  /**
   * A later barrier inherits the writes of a removed one. Returns how many have no such barrier.
   */
  private static int removeExpiredFrom(
      SortedSet<Barrier> barriers, long nowNanos, List<Barrier> expired) {
    int inheritedCount = 0;
    for (Iterator<Barrier> iterator = barriers.iterator(); iterator.hasNext(); ) {
      Barrier barrier = iterator.next();
      if (nowNanos - barrier.deadlineNanos >= 0) {
        inheritedCount += barrier.writeCount;
        iterator.remove();
        expired.add(barrier);
      } else {
        barrier.writeCount += inheritedCount;
        inheritedCount = 0;
      }
    }
    return inheritedCount;
  }
}
