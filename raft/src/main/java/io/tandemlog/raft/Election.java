package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.RaftMessage.VoteResponse;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whom a member trusts as leader, when it campaigns, and how it votes.
 *
 * <p>Unlike in the Raft paper, a follower has no timer while its leader's node is alive. Its trust
 * ends when that node goes down, the session to it is reset, or the leader resigns.
 */
final class Election {
  private final MemberState state;
  private final RaftEnvironment environment;
  private final Runnable onElected;
  private final Set<Integer> preVotes = new HashSet<>();

  /** The votes of the current term. They still count during the pre-vote for the next term. */
  private final Set<Integer> votes = new HashSet<>();

  private Role role = Role.FOLLOWER;
  private int leaderId = Raft.NO_MEMBER;
  private int resignedId = Raft.NO_MEMBER;
  private boolean hasYielded;
  private int attemptCount;
  private long deadlineNanos;
  private long abstentionEndNanos = Long.MIN_VALUE;

  Election(MemberState state, Runnable onElected) {
    this.state = state;
    this.environment = state.environment;
    this.onElected = onElected;
    int rank = getRank();
    boolean isNewGroup = state.getTerm() <= 1;
    long delayNanos =
        rank * Timing.RANK_DELAY_NANOS
            + (isNewGroup && rank > 0 ? Timing.FIRST_ELECTION_DELAY_NANOS : 0);
    deadlineNanos = environment.getNanos() + delayNanos;
  }

  Role getRole() {
    return role;
  }

  int getLeaderId() {
    return leaderId;
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void abstainAfterRestart() {
    if (state.getTerm() > 1) {
      abstentionEndNanos = environment.getNanos() + Timing.RESTART_ABSTENTION_NANOS;
    }
  }

  /** Returns whether this member may yet win the current term. */
  boolean isAwaitingVotes() {
    return !votes.isEmpty();
  }

  /** Enters a higher term, and gives the candidate that started it time to win. */
  void enterTerm(long term, int votedFor) {
    state.saveVote(term, votedFor);
    resignedId = Raft.NO_MEMBER;
    hasYielded = false;
    stepDown();
  }

  void stepDown() {
    becomeFollower(Raft.NO_MEMBER);
    startTimeout(Timing.VOTE_TIMEOUT_NANOS);
  }

  /** Notes a message from the leader of the current term. */
  void followLeader(int senderId) {
    // A resignation can overtake the appends that were sent before it.
    if (senderId == resignedId) {
      if (deadlineNanos == Raft.NO_DEADLINE) {
        startTimeout(Timing.VOTE_TIMEOUT_NANOS);
      }
      return;
    }
    abstentionEndNanos = Long.MIN_VALUE;
    if (leaderId != senderId) {
      becomeFollower(senderId);
      attemptCount = 0;
    }
    deadlineNanos =
        environment.isAlive(senderId)
            ? Raft.NO_DEADLINE
            : environment.getNanos() + Timing.CONTACT_TIMEOUT_NANOS;
  }

  void onResignation(int senderId) {
    if (leaderId == senderId || leaderId == Raft.NO_MEMBER) {
      resignedId = senderId;
    }
    suspectLeader(senderId);
  }

  /** Ends the trust in {@code memberId} if it is the leader, and campaigns in order of rank. */
  void suspectLeader(int memberId) {
    if (memberId != leaderId || role == Role.LEADER) {
      return;
    }
    environment.countEvent("raft.leader_suspected");
    leaderId = Raft.NO_MEMBER;
    hasYielded = false;
    long rank =
        state.log.getConfiguration().voters().stream()
            .takeWhile(voterId -> voterId != state.id)
            .filter(voterId -> voterId != memberId && environment.isAlive(voterId))
            .count();
    deadlineNanos = environment.getNanos() + rank * Timing.RANK_DELAY_NANOS;
  }

  void onLivenessChanged(int memberId) {
    if (role == Role.PRE_CANDIDATE && state.log.getConfiguration().isVoter(memberId)) {
      // The other voters notice the same change, so their answers may differ now.
      attemptCount = 0;
      deadlineNanos =
          Math.min(deadlineNanos, environment.getNanos() + Timing.PRE_VOTE_TIMEOUT_NANOS);
    } else if (!environment.isAlive(memberId)) {
      suspectLeader(memberId);
    }
  }

  void onTimeout() {
    if (leaderId != Raft.NO_MEMBER) {
      deadlineNanos = Raft.NO_DEADLINE;
      if (!environment.isAlive(leaderId)) {
        suspectLeader(leaderId);
      }
    } else if (!isEligible()) {
      // Only a leader's entries can make this member eligible, and they restore the trust in it.
      role = Role.FOLLOWER;
      deadlineNanos = Raft.NO_DEADLINE;
    } else if (isAbstaining()) {
      deadlineNanos = abstentionEndNanos + getRank() * Timing.RANK_DELAY_NANOS;
    } else if (environment.isAlive(state.id)) {
      startPreVote();
    } else {
      startTimeout(Timing.CONTACT_TIMEOUT_NANOS);
    }
  }

  void onTimeoutNow() {
    if (role != Role.LEADER && isEligible() && environment.isAlive(state.id)) {
      startVote();
    }
  }

  void onPreVoteRequest(int senderId, VoteRequest request) {
    if (request.term() > state.getTerm()) {
      suspectLeader(senderId);
    }
    boolean isGranted =
        leaderId == Raft.NO_MEMBER && request.term() > state.getTerm() && canVoteFor(request);
    environment.send(
        senderId, new VoteResponse(isGranted ? request.term() : state.getTerm(), true, isGranted));
    if (isGranted) {
      yieldTo(senderId, request);
    } else if (role == Role.FOLLOWER && leaderId != Raft.NO_MEMBER) {
      environment.send(leaderId, new LeaderQuery(state.getTerm()));
    } else if (role == Role.PRE_CANDIDATE
        && request.lastEntry().compareTo(state.log.getLastEntry()) < 0) {
      // The sender has no leader either and cannot win, so it would grant a pre-vote now.
      environment.send(senderId, createVoteRequest(state.getTerm() + 1, true));
    }
  }

  /** Handles a request of the current term. */
  void onVoteRequest(int senderId, VoteRequest request) {
    int votedFor = state.hardState.votedFor();
    if ((votedFor != Raft.NO_MEMBER && votedFor != senderId) || !canVoteFor(request)) {
      environment.send(senderId, new VoteResponse(request.term(), false, false));
      return;
    }
    state.saveVote(request.term(), senderId);
    if (leaderId == Raft.NO_MEMBER) {
      becomeFollower(Raft.NO_MEMBER);
      deadlineNanos = Raft.NO_DEADLINE;
    }
    state.runWhenDurableInTerm(
        () -> {
          environment.send(senderId, new VoteResponse(request.term(), false, true));
          if (leaderId == Raft.NO_MEMBER) {
            startTimeout(2 * Timing.VOTE_TIMEOUT_NANOS);
          }
        });
  }

  void onVoteGranted(int senderId, VoteResponse response) {
    if (response.isPreVote()) {
      if (role == Role.PRE_CANDIDATE && response.term() == state.getTerm() + 1) {
        countPreVote(senderId);
      }
    } else if (isAwaitingVotes() && response.term() == state.getTerm()) {
      countVote(senderId);
    }
  }

  /**
   * Postpones this member's campaign in favor of a better candidate, which avoids a split vote. It
   * happens once, because a candidate that can send but not receive would never stop asking.
   */
  private void yieldTo(int candidateId, VoteRequest request) {
    List<Integer> voters = state.log.getConfiguration().voters();
    boolean isBetter =
        request.lastEntry().compareTo(state.log.getLastEntry()) > 0
            || voters.indexOf(candidateId) < voters.indexOf(state.id);
    if (!hasYielded && (role == Role.FOLLOWER || (role == Role.PRE_CANDIDATE && isBetter))) {
      hasYielded = true;
      role = Role.FOLLOWER;
      startTimeout(Timing.VOTE_TIMEOUT_NANOS);
    }
  }

  private int getRank() {
    return Math.max(0, state.log.getConfiguration().voters().indexOf(state.id));
  }

  /** The only voter of a group has nobody to wait for. */
  private boolean isAbstaining() {
    return environment.getNanos() < abstentionEndNanos
        && state.log.getConfiguration().voters().size() > 1;
  }

  private boolean canVoteFor(VoteRequest request) {
    return !isAbstaining()
        && request.lastEntry().compareTo(state.log.getLastEntry()) >= 0
        && request.lastEntry().compareTo(state.hardState.voteFloor()) >= 0;
  }

  /**
   * A member whose removal is not known to be committed still campaigns, without counting its own
   * vote: its log may be the only one that the others can elect (Raft thesis, section 4.2.2).
   */
  private boolean isEligible() {
    RaftLog log = state.log;
    boolean isVoter =
        log.getConfiguration().isVoter(state.id)
            || (!state.isConfigurationCommitted()
                && log.getConfigurationAt(log.getConfigurationIndex() - 1).isVoter(state.id));
    return isVoter && log.getLastEntry().compareTo(state.hardState.voteFloor()) >= 0;
  }

  private void startPreVote() {
    role = Role.PRE_CANDIDATE;
    preVotes.clear();
    startTimeout(Timing.computeBackoffNanos(Timing.PRE_VOTE_TIMEOUT_NANOS, attemptCount++));
    requestVotes(state.getTerm() + 1, true);
    countPreVote(state.id);
  }

  private void countPreVote(int voterId) {
    preVotes.add(voterId);
    if (state.log.getConfiguration().hasQuorum(preVotes::contains)) {
      startVote();
    }
  }

  private void startVote() {
    environment.countEvent("raft.election_started");
    enterTerm(state.getTerm() + 1, state.id);
    role = Role.CANDIDATE;
    deadlineNanos = Raft.NO_DEADLINE;
    // The request describes the log, so the log as well as the vote must be durable first.
    state.runWhenDurableInTerm(
        () -> {
          if (role == Role.CANDIDATE) {
            startTimeout(Timing.computeBackoffNanos(Timing.VOTE_TIMEOUT_NANOS, attemptCount / 2));
            requestVotes(state.getTerm(), false);
            countVote(state.id);
          }
        });
  }

  private void requestVotes(long term, boolean isPreVote) {
    state.sendToOthers(state.log.getConfiguration().voters(), createVoteRequest(term, isPreVote));
  }

  private VoteRequest createVoteRequest(long term, boolean isPreVote) {
    return new VoteRequest(term, isPreVote, state.log.getLastEntry());
  }

  private void countVote(int voterId) {
    votes.add(voterId);
    if (state.log.getConfiguration().hasQuorum(votes::contains)) {
      votes.clear();
      role = Role.LEADER;
      leaderId = state.id;
      attemptCount = 0;
      deadlineNanos = Raft.NO_DEADLINE;
      onElected.run();
    }
  }

  private void becomeFollower(int newLeaderId) {
    role = Role.FOLLOWER;
    leaderId = newLeaderId;
    votes.clear();
  }

  /** Sets the deadline to between one and two times {@code timeoutNanos} from now. */
  private void startTimeout(long timeoutNanos) {
    deadlineNanos =
        environment.getNanos() + timeoutNanos + environment.getRandom().nextLong(timeoutNanos);
  }
}
