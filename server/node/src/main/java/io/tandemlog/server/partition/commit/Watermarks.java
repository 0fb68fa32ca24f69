package io.tandemlog.server.partition.commit;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.partition.state.PartitionState;
import java.util.ArrayDeque;

/**
 * Tracks which results are durable, here and at the other partitions. A result is durable once all
 * its rows are committed, so that no later leader of that partition needs a vote for it.
 */
final class Watermarks {
  private static final int MIN_COMPACTION_SIZE = 1024;

  private final PartitionState state;
  private final LeaderClock clock;
  private final EntryWriter entries;
  private final RecentAttempts recent;
  private final PeerWatermarks peerWatermarks;
  private final DependencyLogger dependencies;

  /**
   * In order of {@code prepareMicros}, the inherited and the kept attempts from the first one that
   * is not durable.
   */
  private final ArrayDeque<Attempt> unfinished = new ArrayDeque<>();

  /** Each attempt below this ordinal is durable, or is in {@code unfinished}. */
  private long firstUnfinishedOrdinal;

  private int compactionSize = MIN_COMPACTION_SIZE;
  private long localWatermark;

  Watermarks(
      PartitionState state,
      LeaderClock clock,
      EntryWriter entries,
      RecentAttempts recent,
      PeerWatermarks peerWatermarks,
      DependencyLogger dependencies) {
    this.dependencies = dependencies;
    this.peerWatermarks = peerWatermarks;
    this.state = state;
    this.clock = clock;
    this.entries = entries;
    this.recent = recent;
    firstUnfinishedOrdinal = state.getTransactions().getNextOrdinal();
  }

  /**
   * Adds an inherited or kept attempt whose {@code prepareMicros} is not below that of any earlier
   * one.
   */
  void addOlderAttempt(Attempt attempt) {
    if (unfinished.size() >= compactionSize) {
      // A transaction in doubt must not retain the ones after it.
      unfinished.removeIf(this::isDurable);
      compactionSize = Math.max(MIN_COMPACTION_SIZE, 2 * unfinished.size());
    }
    unfinished.add(attempt);
  }

  boolean isDurable(Attempt attempt) {
    return isDurable(attempt.getFinalEntry());
  }

  private boolean isDurable(long finalEntry) {
    return entries.isApplied(finalEntry);
  }

  /** Every proposal at or below the result, of this or any other leader, has a durable result. */
  long getLocalWatermark() {
    return localWatermark;
  }

  void updateLocalWatermark() {
    while (!unfinished.isEmpty() && isDurable(unfinished.element())) {
      unfinished.remove();
    }
    long ordinal = Math.max(firstUnfinishedOrdinal, recent.getMark());
    while (ordinal < recent.getNextOrdinal() && isDurable(recent.getFinalEntry(ordinal))) {
      ordinal++;
    }
    firstUnfinishedOrdinal = ordinal;
    long limit = clock.getMicros();
    if (!unfinished.isEmpty()) {
      limit = unfinished.element().prepareMicros - 1;
    } else if (ordinal < recent.getNextOrdinal()) {
      limit = recent.getPrepareMicros(ordinal) - 1;
    }
    localWatermark = Math.min(limit, state.getCeiling());
  }

  /** Returns whether a peer of a committed attempt will never need this partition's vote again. */
  boolean isDurableAtPeer(Attempt attempt, int peerIndex) {
    return attempt.votes.hasAnyFlag(peerIndex, PeerVotes.DURABLE | PeerVotes.VOTED_NO)
        || isCoveredByPeer(attempt.votes.getPartition(peerIndex), attempt.outcome);
  }

  /**
   * Returns whether a no vote could do no harm any more, so that only the client needs the result.
   */
  boolean isSettled(Attempt attempt) {
    boolean isSettled = isDurable(attempt);
    for (int i = 0; isSettled && !attempt.isAborted() && i < attempt.votes.getCount(); i++) {
      isSettled = isDurableAtPeer(attempt, i);
    }
    return isSettled;
  }

  /** Like {@link #isSettled}, for a recent attempt. Of a single peer only the watermark counts. */
  boolean isRecordSettled(long ordinal) {
    int peer = recent.getPeer(ordinal);
    return isDurable(recent.getFinalEntry(ordinal))
        && switch (peer) {
          case RecentAttempts.NO_PEER -> true;
          case RecentAttempts.SEVERAL_PEERS ->
              isSettled(requireNonNull(recent.getAttempt(ordinal)));
          default -> isCoveredByPeer(peer, recent.getOutcome(ordinal));
        };
  }

  private boolean isCoveredByPeer(int peer, long timestamp) {
    boolean isCovered =
        peerWatermarks.coversTimestamp(peer, entries.getRecoveryNumber(), timestamp);
    if (isCovered) {
      // Another leader on this loop may have received that watermark.
      dependencies.addDependency(peer);
    }
    return isCovered;
  }
}
