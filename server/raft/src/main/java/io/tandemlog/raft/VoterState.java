package io.tandemlog.raft;

import java.util.List;

/**
 * What decides whether a member grants a vote, and whether that vote counts.
 *
 * @param lastEntry the last entry of its log
 * @param lastKnownEntry the highest entry that it may have acknowledged, even if it now lacks it
 * @param hasLostEntries see {@link RaftEnvironment#hasLostEntries}; false once it has proof
 * @param diskLoss see {@link RaftEnvironment#getDiskLoss}; none once it has proof
 * @param forkedMemberIds the members whose votes it does not count, because their logs have forked
 *     from its own
 */
public record VoterState(
    EntryId lastEntry,
    EntryId lastKnownEntry,
    boolean hasLostEntries,
    EntryId proof,
    EntryLoss diskLoss,
    long term,
    List<Integer> forkedMemberIds) {
  /** Returns this state as it would be once an operator has started a new history. */
  public VoterState withNewHistory() {
    return new VoterState(
        lastEntry, lastKnownEntry, hasLostEntries, proof, EntryLoss.NONE, term, List.of());
  }

  /** Returns whether the member's log has all that it has ever held, so that it may campaign. */
  public boolean isLogComplete() {
    return lastEntry.compareTo(lastKnownEntry) >= 0;
  }

  /**
   * Returns whether the member votes for a log that ends at {@code candidateEntry}. Entries that it
   * has lost may never have been committed, which {@link Configuration#isElectedBy} decides.
   */
  public boolean canVoteFor(EntryId candidateEntry) {
    return candidateEntry.compareTo(hasLostEntries ? lastEntry : lastKnownEntry) >= 0;
  }

  /**
   * Returns what the member reports with its vote for a log that ends at {@code candidateEntry}.
   */
  public EntryLoss getLossBeyond(EntryId candidateEntry) {
    if (lastKnownEntry.equals(EntryId.NONE)) {
      return hasLostEntries ? EntryLoss.DAMAGE : EntryLoss.EMPTY_LOG;
    } else if (candidateEntry.compareTo(lastKnownEntry) < 0) {
      return EntryLoss.DAMAGE;
    }
    // A history that has begun since the candidate's last entry has given up what the disk lost.
    return Terms.isInLaterHistory(term, candidateEntry.term()) ? EntryLoss.NONE : diskLoss;
  }
}
