package io.tandemlog.raft;

/** A message between two members of a group. It may be lost, delayed, repeated or reordered. */
public sealed interface RaftMessage {
  long term();

  /** Asks for a vote. A pre-vote carries the term that its sender would start, and changes none. */
  record VoteRequest(long term, boolean isPreVote, EntryId lastEntry, long startId)
      implements RaftMessage {}

  /**
   * A granted vote repeats the term of the request; a refusal has its sender's term.
   *
   * @param candidateStartId from the request. A later start of the candidate may have a shorter
   *     log.
   */
  record VoteResponse(
      long term,
      boolean isPreVote,
      boolean isGranted,
      EntryLoss loss,
      long candidateStartId,
      ProofClaim claim)
      implements RaftMessage {}

  /**
   * Precedes the entries of an {@link EntryBatch}. With no entries it is a probe.
   *
   * @param epoch numbers the leader's attempts to find the follower's last matching entry. The
   *     responses repeat it, so that the leader can ignore those to an abandoned pipeline.
   */
  record Append(long term, long epoch, long previousIndex, long previousTerm, long commitIndex)
      implements RaftMessage {}

  /** The sender's log matches the leader's, and is durable, up to {@code matchIndex}. */
  record AppendAccepted(long term, long epoch, long matchIndex, ProofClaim claim)
      implements RaftMessage {}

  /** The sender lacks entries. {@code hint} is its last entry that can match the leader's log. */
  record AppendRejected(long term, long epoch, EntryId hint) implements RaftMessage {}

  /** Carries the commit index and a read round. It is sent on demand, never periodically. */
  record Heartbeat(long term, long round, long commitIndex) implements RaftMessage {}

  record HeartbeatResponse(long term, long round, ProofClaim claim) implements RaftMessage {}

  /** Gives proof to one start of the receiver, which holds the committed entry at {@code index}. */
  record ProofGrant(long term, long startId, long index) implements RaftMessage {}

  /** Makes the target of a leadership transfer start an election without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** The sender does not lead {@code term}, and never will. */
  record Resignation(long term) implements RaftMessage {}

  /** Asks a leader for a probe, and any other member for a {@link Resignation}. */
  record LeaderQuery(long term) implements RaftMessage {}
}
