package io.tandemlog.raft;

/**
 * What decides whether a member grants a vote, and whether that vote counts.
 *
 * @param lastEntry the last entry of its log
 * @param lastKnownEntry the highest entry that it may have acknowledged, even if it now lacks it
 * @param hasLostEntries see {@link RaftEnvironment#hasLostEntries}; false once it has proof
 */
public record VoterState(
    EntryId lastEntry, EntryId lastKnownEntry, boolean hasLostEntries, EntryId proof) {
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
    }
    return candidateEntry.compareTo(lastKnownEntry) < 0 ? EntryLoss.DAMAGE : EntryLoss.NONE;
  }
}
