package io.tandemlog.raft;

/** A leader's record of one follower. */
public final class Progress {
  /** What the follower needs next. */
  public enum Mode {
    /** Its last matching entry is unknown. Raft sends probes. */
    PROBE,
    /** The caller sends entries, with {@link Raft#createAppend}. */
    REPLICATE,
    /** The caller sends a snapshot, and then calls {@link Raft#probeFollower}. */
    SNAPSHOT
  }

  final int memberId;
  Mode mode = Mode.PROBE;
  long probeSequence;
  long matchIndex;
  long nextIndex;
  long sentCommitIndex;
  long confirmedRound;
  int probeCount;
  long retryDeadlineNanos = Raft.NO_DEADLINE;
  long contactDeadlineNanos = Long.MIN_VALUE;

  /** The highest index that the follower has acknowledged in a response that counts. */
  long countedIndex;

  /** Whether its latest acknowledgement counted, which is presumed until the first. */
  boolean isCounted = true;

  /** Whether its latest acknowledgement had proof. */
  boolean hasProof;

  // Catch-up rounds (Raft thesis, section 4.2.1): each ends when it reaches the index that was the
  // leader's last at its start.
  private long roundEndIndex;
  private long roundDeadlineNanos = Long.MAX_VALUE;
  private boolean wasRoundFast;

  Progress(int memberId) {
    this.memberId = memberId;
  }

  public int getMemberId() {
    return memberId;
  }

  public Mode getMode() {
    return mode;
  }

  /** Returns a number that changes whenever the entries in flight are abandoned. */
  public long getProbeSequence() {
    return probeSequence;
  }

  public long getMatchIndex() {
    return matchIndex;
  }

  public boolean isCounted() {
    return isCounted;
  }

  public long getNextIndex() {
    return nextIndex;
  }

  void advanceRound(long lastIndex, long nowNanos) {
    if (matchIndex >= roundEndIndex) {
      wasRoundFast = roundEndIndex > 0 && nowNanos < roundDeadlineNanos;
      roundEndIndex = lastIndex;
      roundDeadlineNanos = nowNanos + Timing.CAUGHT_UP_LAG_NANOS;
    }
  }

  boolean isLogCaughtUp(long commitIndex, long nowNanos) {
    return mode == Mode.REPLICATE
        && (matchIndex >= commitIndex || (wasRoundFast && nowNanos < roundDeadlineNanos));
  }
}
