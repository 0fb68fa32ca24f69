package io.tandemlog.raft;

/**
 * What decides whether a member grants a vote, and whether that vote counts.
 *
 * @param minCandidateEntry the lowest last entry of a log that the member votes for
 */
public record VoterState(EntryId minCandidateEntry, EntryId proof) {
  public boolean canVoteFor(EntryId lastEntry) {
    return lastEntry.compareTo(minCandidateEntry) >= 0;
  }
}
