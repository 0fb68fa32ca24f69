package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.RaftMessage.VoteResponse;
import java.util.List;
import java.util.function.Consumer;

/**
 * Decides whom a member trusts as leader, when it campaigns, and how it votes.
 *
 * <p>Unlike in the Raft paper, a follower has no timer while its leader's node is alive. Its trust
 * ends when that node goes down, the session to it is reset, or the leader resigns.
 */
final class Election {
  private final MemberState state;
  private final RaftEnvironment environment;
  private final Consumer<Tally> onElected;
  private final Tally preVotes;

  /** The votes of the current term. They still count during the pre-vote for the next term. */
  private final Tally votes;

  private Role role = Role.FOLLOWER;
  private int leaderId = Raft.NO_MEMBER;
  private int resignedId = Raft.NO_MEMBER;
  private boolean hasYielded;
  private int attemptCount;

  /** The votes that this member has cast, and that still wait for a sync. */
  private int unsyncedVoteCount;

  private long deadlineNanos;

  Election(MemberState state, Consumer<Tally> onElected) {
    this.state = state;
    this.environment = state.environment;
    this.onElected = onElected;
    preVotes = new Tally(state);
    votes = new Tally(state);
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
    if (role == Role.PRE_CANDIDATE && state.log.getConfiguration().isMember(memberId)) {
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
      // Each voter has its own timeout for the leader's node, and the shorter one suffices.
      if (leaderId != Raft.NO_MEMBER && environment.isSuspect(leaderId)) {
        suspectLeader(leaderId);
      }
    }
    // A new term would void the unsynced vote, so no election would outlast a slow voter's sync.
    boolean isGranted =
        leaderId == Raft.NO_MEMBER
            && unsyncedVoteCount == 0
            && request.term() > state.getTerm()
            && state.getVoterState().canVoteFor(request.lastEntry());
    environment.send(senderId, createVoteResponse(request, isGranted));
    if (isGranted) {
      yieldTo(senderId, request);
    } else if (role == Role.FOLLOWER
        && leaderId != Raft.NO_MEMBER
        && state.log.getConfiguration().isMember(senderId)) {
      environment.send(leaderId, new LeaderQuery(state.getTerm()));
    } else if (role == Role.PRE_CANDIDATE
        && request.lastEntry().compareTo(state.log.getLastEntry()) < 0) {
      // The sender has no leader either and cannot win, so it would grant a pre-vote now.
      environment.send(senderId, createVoteRequest(state.getTerm() + 1, true));
    }
  }

  /**
   * Handles a request of the current term. A vote is never repeated: the same candidate may be
   * asking again because it has forgotten that it led this term.
   */
  void onVoteRequest(int senderId, VoteRequest request) {
    if (state.hardState.votedFor() != Raft.NO_MEMBER
        || !state.getVoterState().canVoteFor(request.lastEntry())) {
      environment.send(senderId, createVoteResponse(request, false));
      return;
    }
    state.saveVote(request.term(), senderId);
    if (leaderId == Raft.NO_MEMBER) {
      becomeFollower(Raft.NO_MEMBER);
      deadlineNanos = Raft.NO_DEADLINE;
    }
    VoteResponse response = createVoteResponse(request, true);
    runWhenVoteIsDurable(
        () -> {
          environment.send(senderId, response);
          if (leaderId == Raft.NO_MEMBER) {
            startTimeout(2 * Timing.VOTE_TIMEOUT_NANOS);
          }
        });
  }

  void onVoteGranted(int senderId, VoteResponse response) {
    if (response.candidateStartId() != environment.getReplicaProof().startId()) {
      return;
    }
    state.forks.checkVoter(senderId, response);
    if (response.isPreVote()) {
      if (role == Role.PRE_CANDIDATE && response.term() == state.getTerm() + 1) {
        countPreVote(senderId, response.claim(), response.loss());
      }
    } else if (isAwaitingVotes() && response.term() == state.getTerm()) {
      countVote(senderId, response.claim(), response.loss());
    }
  }

  /**
   * Postpones this member's campaign in favor of a better candidate, which avoids a split vote. It
   * happens once, because a candidate that can send but not receive would never stop asking.
   */
  private void yieldTo(int candidateId, VoteRequest request) {
    List<Integer> members = state.log.getConfiguration().getMembers();
    boolean isBetter =
        request.lastEntry().compareTo(state.log.getLastEntry()) > 0
            || members.indexOf(candidateId) < members.indexOf(state.id);
    if (!hasYielded && (role == Role.FOLLOWER || (role == Role.PRE_CANDIDATE && isBetter))) {
      hasYielded = true;
      role = Role.FOLLOWER;
      startTimeout(Timing.VOTE_TIMEOUT_NANOS);
    }
  }

  private EntryLoss getOwnLoss() {
    return state.getVoterState().getLossBeyond(state.log.getLastEntry());
  }

  private int getRank() {
    return Math.max(0, state.log.getConfiguration().getMembers().indexOf(state.id));
  }

  private VoteResponse createVoteResponse(VoteRequest request, boolean isGranted) {
    return new VoteResponse(
        isGranted ? request.term() : state.getTerm(),
        request.isPreVote(),
        isGranted,
        state.getVoterState().getLossBeyond(request.lastEntry()),
        request.startId(),
        environment.getReplicaProof(),
        state.log.getDigest(state.commitIndex),
        state.log.getDigest(state.log.getLastIndex()));
  }

  /** A learner campaigns too, because its log may be the only one that the others can elect. */
  private boolean isEligible() {
    return state.log.getConfiguration().isMember(state.id)
        && state.getVoterState().isLogComplete()
        && environment.canLead();
  }

  private void startPreVote() {
    role = Role.PRE_CANDIDATE;
    preVotes.clear();
    startTimeout(Timing.computeBackoffNanos(Timing.PRE_VOTE_TIMEOUT_NANOS, attemptCount++));
    requestVotes(state.getTerm() + 1, true);
    countPreVote(state.id, environment.getReplicaProof(), getOwnLoss());
  }

  private void countPreVote(int memberId, ReplicaProof claim, EntryLoss loss) {
    if (preVotes.addGrant(memberId, claim, loss)) {
      startVote();
    }
  }

  private void startVote() {
    environment.countEvent("raft.election_started");
    enterTerm(state.getTerm() + 1, state.id);
    role = Role.CANDIDATE;
    deadlineNanos = Raft.NO_DEADLINE;
    ReplicaProof claim = environment.getReplicaProof();
    // The request describes the log, so the log as well as the vote must be durable first.
    runWhenVoteIsDurable(
        () -> {
          if (role == Role.CANDIDATE) {
            startTimeout(Timing.computeBackoffNanos(Timing.VOTE_TIMEOUT_NANOS, attemptCount / 2));
            requestVotes(state.getTerm(), false);
            countVote(state.id, claim, getOwnLoss());
          }
        });
  }

  private void runWhenVoteIsDurable(Runnable task) {
    unsyncedVoteCount++;
    environment.runWhenDurable(() -> unsyncedVoteCount--);
    state.runWhenDurableInTerm(task);
  }

  private void requestVotes(long term, boolean isPreVote) {
    state.sendToOthers(
        state.log.getConfiguration().getElectorate(), createVoteRequest(term, isPreVote));
  }

  private VoteRequest createVoteRequest(long term, boolean isPreVote) {
    return new VoteRequest(
        term, isPreVote, state.log.getLastEntry(), environment.getReplicaProof().startId());
  }

  private void countVote(int memberId, ReplicaProof claim, EntryLoss loss) {
    if (votes.addGrant(memberId, claim, loss)) {
      role = Role.LEADER;
      leaderId = state.id;
      attemptCount = 0;
      deadlineNanos = Raft.NO_DEADLINE;
      onElected.accept(votes);
      votes.clear();
    }
  }

  private void becomeFollower(int newLeaderId) {
    role = Role.FOLLOWER;
    leaderId = newLeaderId;
    votes.clear();
  }

  /** Sets the deadline to between one and two times {@code timeoutNanos} from now. */
  private void startTimeout(long timeoutNanos) {
    long minNanos = timeoutNanos + environment.getTimeoutExtensionNanos() / 2;
    deadlineNanos = environment.getNanos() + minNanos + environment.getRandom().nextLong(minNanos);
  }
}
