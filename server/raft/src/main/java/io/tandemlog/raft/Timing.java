package io.tandemlog.raft;

/** The delays of the protocol. They affect only how soon a group recovers. */
final class Timing {
  private static final long MILLISECOND = 1_000_000;

  /** Separates the campaigns of voters that notice the loss of a leader at the same time. */
  static final long RANK_DELAY_NANOS = 20 * MILLISECOND;

  /** How long the other voters of a new group wait for the preferred one. */
  static final long FIRST_ELECTION_DELAY_NANOS = 2_000 * MILLISECOND;

  static final long PRE_VOTE_TIMEOUT_NANOS = 25 * MILLISECOND;

  /** Covers a round trip and one sync on the voter. */
  static final long VOTE_TIMEOUT_NANOS = 100 * MILLISECOND;

  /** How long a message counts as proof of life from a node that the detector reports as down. */
  static final long CONTACT_TIMEOUT_NANOS = 300 * MILLISECOND;

  static final long PROBE_TIMEOUT_NANOS = 20 * MILLISECOND;

  /** How long entries may go unacknowledged before the leader probes the follower again. */
  static final long STALL_TIMEOUT_NANOS = 2_000 * MILLISECOND;

  /** How long a new commit index waits for an append to carry it. */
  static final long COMMIT_DELAY_NANOS = 40 * MILLISECOND;

  static final long READ_TIMEOUT_NANOS = 100 * MILLISECOND;
  static final long TRANSFER_TIMEOUT_NANOS = 500 * MILLISECOND;

  /** A follower is caught up while it acknowledges the leader's last entry within this time. */
  static final long CAUGHT_UP_LAG_NANOS = 500 * MILLISECOND;

  private static final long MAX_BACKOFF_NANOS = 1_000 * MILLISECOND;

  private Timing() {}

  /** Returns {@code initialNanos}, doubled for each failed attempt up to a limit. */
  static long computeBackoffNanos(long initialNanos, int attemptCount) {
    return Math.min(initialNanos << Math.min(attemptCount, 10), MAX_BACKOFF_NANOS);
  }
}
