package io.tandemlog.raft;

import java.util.function.IntPredicate;

/**
 * Confirms leadership for reads (Raft thesis, section 6.4). One round of heartbeats is in flight at
 * a time, and all the reads that arrive meanwhile share the next.
 */
final class ReadRounds {
  private final MemberState state;
  private final LogLeader leader;
  private final IntPredicate hasConfirmedRound = this::hasConfirmed;
  private long requestedRound;
  private long sentRound;
  private long confirmedRound;
  private long deadlineNanos = Raft.NO_DEADLINE;

  ReadRounds(MemberState state, LogLeader leader) {
    this.state = state;
    this.leader = leader;
  }

  long requestRound() {
    requestedRound = sentRound + 1;
    return requestedRound;
  }

  long getConfirmedRound() {
    return confirmedRound;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void flush() {
    if (requestedRound > sentRound && confirmedRound == sentRound) {
      sentRound++;
      sendRound();
    }
  }

  void onResponse(Progress follower, RaftMessage.HeartbeatResponse response) {
    if (leader.isCounted(follower.memberId, response.claim())) {
      follower.confirmedRound = Math.max(follower.confirmedRound, response.round());
      checkQuorum();
    }
  }

  void onTimer(long nowNanos) {
    if (deadlineNanos <= nowNanos) {
      state.environment.countEvent("raft.read_round_retried");
      sendRound();
    }
  }

  private void sendRound() {
    boolean isRetry = deadlineNanos != Raft.NO_DEADLINE;
    deadlineNanos = state.environment.computeDeadlineNanos(Timing.READ_TIMEOUT_NANOS);
    for (Progress follower : leader.getFollowers()) {
      if (state.log.getConfiguration().isVoter(follower.memberId)
          && (isRetry || state.environment.isAlive(follower.memberId))) {
        leader.sendHeartbeat(follower, sentRound);
      }
    }
    checkQuorum();
  }

  private void checkQuorum() {
    if (state.log.getConfiguration().hasQuorum(hasConfirmedRound)) {
      confirmedRound = sentRound;
      deadlineNanos = Raft.NO_DEADLINE;
    }
  }

  private boolean hasConfirmed(int voterId) {
    Progress follower = leader.findFollower(voterId);
    return follower == null
        ? leader.isCounted(voterId, state.environment.getReplicaProof())
        : follower.confirmedRound >= sentRound;
  }
}
