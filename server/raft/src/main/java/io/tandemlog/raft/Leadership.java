package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.AppendAccepted;
import io.tandemlog.raft.RaftMessage.AppendRejected;
import io.tandemlog.raft.RaftMessage.HeartbeatResponse;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.VoteRequest;

/** The components of a leader in one term, and the check that it still has a quorum. */
final class Leadership {
  final LogLeader replication;
  final ReadRounds reads;
  final Membership membership;
  private final MemberState state;
  private final RaftEnvironment environment;
  private long quorumDeadlineNanos;

  Leadership(MemberState state, Tally votes) {
    this.state = state;
    this.environment = state.environment;
    replication = new LogLeader(state, votes);
    reads = new ReadRounds(state, replication);
    membership = new Membership(state, replication);
    quorumDeadlineNanos = environment.getNanos() + Timing.CONTACT_TIMEOUT_NANOS;
  }

  /** Handles a message of this term, or a pre-vote request. */
  void onMessage(int senderId, RaftMessage message) {
    Progress follower = replication.findFollower(senderId);
    if (follower == null) {
      return;
    }
    switch (message) {
      case AppendAccepted accepted -> {
        noteContact(follower);
        boolean wasCounted = follower.isCounted;
        replication.onAccepted(follower, accepted);
        if (wasCounted && !follower.isCounted) {
          quorumDeadlineNanos = environment.getNanos();
        }
      }
      case AppendRejected rejected -> {
        noteContact(follower);
        replication.onRejected(follower, rejected);
      }
      case HeartbeatResponse response -> reads.onResponse(follower, response);
      case LeaderQuery _ -> replication.resynchronize(follower);
      case VoteRequest request when request.isPreVote() -> replication.resynchronize(follower);
      default -> {}
    }
  }

  void onPeerReset(int memberId) {
    Progress follower = replication.findFollower(memberId);
    if (follower != null) {
      replication.onPeerReset(follower);
    }
  }

  void onLivenessChanged(int memberId) {
    Progress follower = replication.findFollower(memberId);
    if (follower != null && environment.isAlive(memberId)) {
      replication.resynchronize(follower);
    } else if (follower != null) {
      // Entries for a silent node would only fill its session's queue.
      replication.onPeerReset(follower);
    }
    if (follower != null || memberId == state.id) {
      quorumDeadlineNanos = environment.getNanos();
    }
  }

  void flush() {
    // An entry that the successor lacks would make it lose its election.
    if (!membership.isTransferring()) {
      replication.appendDueEntry();
    }
    replication.grantProofs();
    reads.flush();
    membership.flush();
  }

  /** Returns whether this leader is a learner that has committed all its entries. */
  boolean isFinished() {
    return !state.log.getConfiguration().isVoter(state.id)
        && state.commitIndex >= Math.max(replication.getFirstIndex(), state.log.getLastIndex());
  }

  long getDeadlineNanos() {
    return Math.min(
        Math.min(quorumDeadlineNanos, replication.getDeadlineNanos()),
        Math.min(reads.getDeadlineNanos(), membership.getDeadlineNanos()));
  }

  /** Runs what is due. Returns false if this leader must step down. */
  boolean runTimers(long nowNanos) {
    if (quorumDeadlineNanos <= nowNanos && !checkQuorum(nowNanos)) {
      return false;
    }
    replication.onTimer(nowNanos);
    reads.onTimer(nowNanos);
    membership.onTimer(nowNanos);
    return true;
  }

  private void noteContact(Progress follower) {
    follower.contactDeadlineNanos = environment.getNanos() + Timing.CONTACT_TIMEOUT_NANOS;
  }

  private boolean checkQuorum(long nowNanos) {

    if (!environment.isAlive(state.id)) {
      environment.countEvent("raft.leader_disk_stalled");
      return false;
    }
    if (replication.canCommitWith(environment::isAlive)) {
      quorumDeadlineNanos = Raft.NO_DEADLINE;
    } else if (replication.canCommitWith(
        voterId -> environment.isAlive(voterId) || hasRecentContact(voterId, nowNanos))) {
      quorumDeadlineNanos = nowNanos + Timing.VOTE_TIMEOUT_NANOS;
    } else {
      environment.countEvent("raft.quorum_lost");
      return false;
    }
    return true;
  }

  private boolean hasRecentContact(int memberId, long nowNanos) {
    Progress follower = replication.findFollower(memberId);
    return follower != null && nowNanos < follower.contactDeadlineNanos;
  }
}
