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
   * @param committedEntry the entry at the sender's commit index
   */
  record VoteResponse(
      long term,
      boolean isPreVote,
      boolean isGranted,
      EntryLoss loss,
      long candidateStartId,
      ReplicaProof claim,
      EntryDigest committedEntry,
      EntryDigest lastEntry)
      implements RaftMessage {}

  /**
   * Precedes the entries of an {@link EntryBatch}. With no entries it is a probe.
   *
   * @param probeSequence numbers the leader's attempts to find the follower's last matching entry.
   *     The responses repeat it, so that the leader can ignore those to an abandoned pipeline.
   */
  record Append(long term, long probeSequence, EntryDigest previousEntry, long commitIndex)
      implements RaftMessage {}

  /** The sender's log is durable up to {@code matchEntry}, which it takes to be the leader's. */
  record AppendAccepted(long term, long probeSequence, EntryDigest matchEntry, ReplicaProof claim)
      implements RaftMessage {}

  /**
   * The sender lacks entries. {@code hint} is its last entry that can match the leader's log.
   *
   * @param fixedEntry see {@link MemberState#getFixedEntry}
   */
  record AppendRejected(long term, long probeSequence, EntryId hint, EntryDigest fixedEntry)
      implements RaftMessage {}

  /** The leader has sent another entry for the index of the follower's {@code fixedEntry}. */
  record ForkReport(long term, EntryDigest fixedEntry) implements RaftMessage {}

  /**
   * The leader's history has given up {@code entry}, so a log that contains it must be rebuilt.
   *
   * @param possibleMatch the leader's last entry that such a log can have too
   */
  record RebuildRequest(long term, EntryDigest entry, EntryId possibleMatch)
      implements RaftMessage {}

  /** Carries the commit index and a read round. It is sent on demand, never periodically. */
  record Heartbeat(long term, long round, long commitIndex) implements RaftMessage {}

  record HeartbeatResponse(long term, long round, ReplicaProof claim, EntryDigest fixedEntry)
      implements RaftMessage {}

  /** Gives proof to one start of the receiver, which holds the committed entry at {@code index}. */
  record ProofGrant(long term, long startId, long index) implements RaftMessage {}

  /** Makes the target of a leadership transfer start an election without a pre-vote. */
  record TimeoutNow(long term) implements RaftMessage {}

  /** The sender does not lead {@code term}, and never will. */
  record Resignation(long term) implements RaftMessage {}

  /** Asks a leader for a probe, and any other member for a {@link Resignation}. */
  record LeaderQuery(long term) implements RaftMessage {}
}
