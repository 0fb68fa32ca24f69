package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.TimeoutNow;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A leader's changes of members and of leadership. A change adds or removes at most one voter, so
 * the majorities before and after it overlap. A voter becomes a learner before it leaves, so that a
 * unanimous election on either side of the change needs its vote.
 */
final class Membership {
  private final MemberState state;
  private final LogLeader leader;
  private @Nullable Progress successor;
  private boolean isTimeoutNowSent;
  private long transferDeadlineNanos = Raft.NO_DEADLINE;

  Membership(MemberState state, LogLeader leader) {
    this.state = state;
    this.leader = leader;
  }

  ChangeResult addLearner(int memberId) {
    if (isBusy()) {
      return ChangeResult.BUSY;
    }
    Configuration current = state.log.getConfiguration();
    return current.isMember(memberId)
        ? ChangeResult.UNCHANGED
        : startChange(current.withLearner(memberId).withProofFloor(memberId, state.getNextEntry()));
  }

  ChangeResult promoteLearner(int memberId) {
    if (isBusy()) {
      return ChangeResult.BUSY;
    }
    Configuration current = state.log.getConfiguration();
    if (current.isVoter(memberId)) {
      return ChangeResult.UNCHANGED;
    }
    if (!current.isMember(memberId)) {
      return ChangeResult.INVALID;
    }
    return isCaughtUp(memberId)
        ? startChange(current.withVoter(memberId))
        : ChangeResult.NOT_CAUGHT_UP;
  }

  ChangeResult removeMember(int memberId) {
    if (isBusy()) {
      return ChangeResult.BUSY;
    }
    Configuration current = state.log.getConfiguration();
    if (!current.isMember(memberId)) {
      return ChangeResult.UNCHANGED;
    }
    Configuration next =
        current.isVoter(memberId)
            ? current.withLearner(memberId)
            : current.withoutLearner(memberId);
    return next.voters().isEmpty() ? ChangeResult.INVALID : startChange(next);
  }

  ChangeResult transferLeadership(int memberId) {
    if (memberId == state.id) {
      return ChangeResult.UNCHANGED;
    }
    if (isTransferring()) {
      return ChangeResult.BUSY;
    }
    Progress target =
        memberId == Raft.NO_MEMBER ? findBestSuccessor() : leader.findFollower(memberId);
    if (target == null || !state.log.getConfiguration().isVoter(target.memberId)) {
      return ChangeResult.INVALID;
    }
    // A voter may get no proof until another leader has replaced one that cannot commit.
    if (memberId == Raft.NO_MEMBER ? !isLogCaughtUp(target) : !isCaughtUp(memberId)) {
      return ChangeResult.NOT_CAUGHT_UP;
    }
    successor = target;
    isTimeoutNowSent = false;
    transferDeadlineNanos = state.environment.computeDeadlineNanos(Timing.TRANSFER_TIMEOUT_NANOS);
    return ChangeResult.STARTED;
  }

  boolean isTransferring() {
    return successor != null;
  }

  long getDeadlineNanos() {
    return transferDeadlineNanos;
  }

  /**
   * Starts the successor's election right behind the last entry, so that it wins. Waiting for its
   * acknowledgement would cost a slow leader one more round trip.
   */
  void flush() {
    if (successor != null
        && !isTimeoutNowSent
        && successor.mode == Progress.Mode.REPLICATE
        && successor.nextIndex > state.log.getLastIndex()) {
      isTimeoutNowSent = true;
      state.environment.countEvent("raft.leadership_transferred");
      state.environment.send(successor.memberId, new TimeoutNow(state.getTerm()));
    }
  }

  void onTimer(long nowNanos) {
    if (transferDeadlineNanos <= nowNanos) {
      state.environment.countEvent("raft.transfer_timed_out");
      successor = null;
      transferDeadlineNanos = Raft.NO_DEADLINE;
    }
  }

  boolean isCaughtUp(int memberId) {
    Progress follower = leader.findFollower(memberId);
    return follower == null ? memberId == state.id : follower.hasProof && isLogCaughtUp(follower);
  }

  private boolean isLogCaughtUp(Progress follower) {
    return state.environment.isAlive(follower.memberId)
        && follower.isLogCaughtUp(state.commitIndex, state.environment.getNanos());
  }

  private @Nullable Progress findBestSuccessor() {
    return leader.getFollowers().stream()
        .filter(follower -> state.log.getConfiguration().isVoter(follower.memberId))
        .max(
            Comparator.comparing((Progress follower) -> isCaughtUp(follower.memberId))
                .thenComparing(this::isLogCaughtUp)
                .thenComparingLong(Progress::getMatchIndex))
        .orElse(null);
  }

  /**
   * A change waits for the previous one, and for an entry of this term to commit: until then an
   * earlier leader's uncommitted change could still form a majority that is disjoint from ours.
   */
  private boolean isBusy() {
    return isTransferring()
        || !state.log.getConfiguration().isVoter(state.id)
        || !state.isConfigurationCommitted()
        || state.commitIndex < leader.getFirstIndex();
  }

  private ChangeResult startChange(Configuration next) {
    if (!next.hasQuorum(this::isCaughtUp)) {
      return ChangeResult.NOT_CAUGHT_UP;
    }
    return leader.appendInternalEntry(next) ? ChangeResult.STARTED : ChangeResult.BUSY;
  }
}
