package io.tandemlog.server.partition.commit;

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
  private final PeerWatermarks peerWatermarks;

  /** In order of proposal, the prepared attempts from the first one that is not durable. */
  private final ArrayDeque<Attempt> unfinished = new ArrayDeque<>();

  private int compactionSize = MIN_COMPACTION_SIZE;
  private long localWatermark;

  Watermarks(
      PartitionState state, LeaderClock clock, EntryWriter entries, PeerWatermarks peerWatermarks) {
    this.peerWatermarks = peerWatermarks;
    this.state = state;
    this.clock = clock;
    this.entries = entries;
  }

  /** Adds an attempt whose proposal is not below that of any earlier one. */
  void addPrepared(Attempt attempt) {
    if (unfinished.size() >= compactionSize) {
      // A transaction in doubt must not retain the ones after it.
      unfinished.removeIf(this::isDurable);
      compactionSize = Math.max(MIN_COMPACTION_SIZE, 2 * unfinished.size());
    }
    unfinished.add(attempt);
  }

  boolean isDurable(Attempt attempt) {
    return attempt.hasAllRows() && entries.isApplied(attempt.lastRowEntry);
  }

  /** Every proposal at or below the result, of this or any other leader, has a durable result. */
  long getLocalWatermark() {
    return localWatermark;
  }

  void updateLocalWatermark() {
    while (!unfinished.isEmpty() && isDurable(unfinished.element())) {
      unfinished.remove();
    }
    long limit = unfinished.isEmpty() ? clock.getMicros() : unfinished.element().proposal - 1;
    localWatermark = Math.min(limit, state.getCeiling());
  }

  /** Returns whether a peer of a committed attempt will never need this partition's vote again. */
  boolean isDurableAtPeer(Attempt attempt, int peerIndex) {
    return attempt.votes.hasAnyFlag(peerIndex, PeerVotes.DURABLE | PeerVotes.VOTED_NO)
        || peerWatermarks.coversTimestamp(
            attempt.votes.getPartition(peerIndex), entries.getRecoveryNumber(), attempt.outcome);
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
}
