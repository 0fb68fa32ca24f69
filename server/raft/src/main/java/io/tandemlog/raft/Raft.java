package io.tandemlog.raft;

import static java.util.Objects.requireNonNull;

import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.Heartbeat;
import io.tandemlog.raft.RaftMessage.HeartbeatResponse;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.raft.RaftMessage.Resignation;
import io.tandemlog.raft.RaftMessage.TimeoutNow;
import io.tandemlog.raft.RaftMessage.VoteRequest;
import io.tandemlog.raft.RaftMessage.VoteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member of a Raft group. It is single-threaded, and never sees the contents of an entry.
 *
 * <p>After any batch of inputs the caller calls {@link #flush}, sends entries to the followers that
 * {@link #getFollowers} lists, applies entries up to {@link #getCommitIndex}, and arranges for
 * {@link #onTimer} at {@link #getDeadlineNanos}. A healthy idle group has no deadline.
 */
public final class Raft {
  public static final int NO_MEMBER = 0;
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** The index of a proof that {@link #trustDisk} has given. */
  static final long TRUSTED_PROOF_INDEX = Long.MAX_VALUE;

  private final MemberState state;
  private final RaftEnvironment environment;
  private final Election election;
  private @Nullable Leadership leadership;

  /**
   * Starts a follower. A new group's members start in term 1, with their configuration as the
   * committed entry 1 of that term.
   *
   * @param log this member's log, which it changes from now on
   */
  public Raft(
      int memberId,
      RaftEnvironment environment,
      HardState hardState,
      RaftLog log,
      long commitIndex) {
    this.state = new MemberState(memberId, environment, log, hardState, commitIndex);
    this.environment = environment;
    this.election = new Election(state, votes -> leadership = new Leadership(state, votes));
  }

  /** Returns whether this member has proof that its own log does not void. */
  public boolean hasProof() {
    return state.acceptsProof(state.id, environment.getReplicaProof());
  }

  /** The member's claim has a new start id and no proof. What the earlier start has begun ends. */
  public void onProofLost() {
    resign();
    election.stepDown();
    // An idle leader would not notice that this member needs proof.
    state.sendToOthers(state.log.getConfiguration().voters(), new LeaderQuery(getTerm()));
  }

  /**
   * Gives this member proof on an operator's word. If it has forgotten a vote or an entry,
   * committed entries can be lost. So it first enters {@code term}, which starts a new history.
   */
  public void trustDisk(long term) {
    enterHigherTerm(term);
    long startId = environment.getReplicaProof().startId();
    environment.runWhenDurable(
        () -> {
          if (startId == environment.getReplicaProof().startId() && !hasProof()) {
            environment.countEvent("raft.disk_trusted");
            // It must pass the floor of every leader that this member has answered.
            environment.saveProof(new EntryId(term, TRUSTED_PROOF_INDEX));
          }
        });
  }

  /**
   * Makes this member's log the most up to date, with an entry in {@code term}, which starts a new
   * history. The members whose logs have forked from it are then rebuilt. Has no effect while
   * storage is full, other than the new term.
   */
  public void selectOwnBranch(long term) {
    enterHigherTerm(term);
    appendWithoutLeader(null);
  }

  /**
   * Enters the higher {@code term}, and on an operator's word stops reporting the entries that this
   * member has lost to damage. Those that no other member has are gone, even if they were
   * committed.
   */
  public void giveUpLostEntries(long term) {
    if (environment.hasLostEntries()) {
      // Every log has had the first entry, and a member without any floor would still report a
      // loss.
      state.hardState = new HardState(getTerm(), state.hardState.votedFor(), EntryId.FIRST);
    }
    enterHigherTerm(term);
  }

  /**
   * The caller has removed damaged entries from the log, or has restored them.
   *
   * @param requiredEntry this member votes for no shorter log, its own included
   */
  public void onLogRewritten(long commitIndex, EntryId requiredEntry) {
    resign();
    state.logFollower = null;
    state.commitIndex = commitIndex;
    state.requiredEntry = requiredEntry;
    state.rewriteCount++;
    election.stepDown();
  }

  public VoterState getVoterState() {
    return state.getVoterState();
  }

  public Role getRole() {
    return election.getRole();
  }

  public boolean isLeader() {
    return leadership != null;
  }

  public long getTerm() {
    return state.getTerm();
  }

  /** Returns the leader that this member trusts, or {@link #NO_MEMBER}. */
  public int getLeaderId() {
    return election.getLeaderId();
  }

  public long getCommitIndex() {
    return state.commitIndex;
  }

  /** Returns the highest commit index heard of, which may be beyond this member's log. */
  public long getKnownCommitIndex() {
    return Math.max(
        state.commitIndex,
        state.logFollower == null ? 0 : state.logFollower.getLeaderCommitIndex());
  }

  public boolean isConfigurationCommitted() {
    return state.isConfigurationCommitted();
  }

  /** Handles a message. An append is handled as a probe: see {@link #onAppend}. */
  public void onMessage(int senderId, RaftMessage message) {
    switch (message) {
      case Append append -> onAppend(senderId, append, null);
      case Heartbeat heartbeat -> onHeartbeat(senderId, heartbeat);
      case VoteRequest request when request.isPreVote() -> {
        election.onPreVoteRequest(senderId, request);
        if (leadership != null) {
          leadership.onMessage(senderId, request);
        }
      }
      case VoteResponse response when response.isGranted() ->
          election.onVoteGranted(senderId, response);
      case LeaderQuery query -> onLeaderQuery(senderId, query);
      default -> {
        if (acceptTerm(message.term())) {
          onCurrentMessage(senderId, message);
        }
      }
    }
  }

  public void onAppend(int senderId, Append append, @Nullable EntryBatch entries) {
    if (acceptLeader(senderId, append.term())) {
      requireNonNull(state.logFollower).onAppend(append, entries);
    }
  }

  /**
   * Notes a message that only the leader of {@code term} sends. Returns false, and tells the
   * sender, if that term is over.
   */
  public boolean acceptLeader(int senderId, long term) {
    if (!acceptTerm(term)) {
      answerHeartbeat(senderId, 0);
      return false;
    }
    if (leadership != null) {
      // Both lead this term, so a voter was rolled back. The next election compares the logs.
      answerHeartbeat(senderId, 0);
      resign();
      return false;
    }
    election.followLeader(senderId);
    if (state.logFollower == null || state.logFollower.getLeaderId() != senderId) {
      state.logFollower = new LogFollower(state, senderId);
    }
    return true;
  }

  /** Messages to or from the member were lost, or it restarted. */
  public void onPeerReset(int memberId) {
    if (leadership != null) {
      leadership.onPeerReset(memberId);
    } else if (state.logFollower != null) {
      state.logFollower.onPeerReset(memberId);
    }
    election.suspectLeader(memberId);
  }

  public void onLivenessChanged(int memberId) {
    if (leadership != null) {
      leadership.onLivenessChanged(memberId);
    }
    election.onLivenessChanged(memberId);
  }

  /** Storage, which had refused an entry, may have capacity again. */
  public void onStorageReady() {
    if (state.logFollower != null) {
      state.logFollower.onStorageReady();
    }
  }

  public long getDeadlineNanos() {
    return leadership != null ? leadership.getDeadlineNanos() : election.getDeadlineNanos();
  }

  /** Runs whatever is due. It may be called at any time. */
  public void onTimer() {
    long nowNanos = environment.getNanos();
    if (leadership != null) {
      if (!leadership.runTimers(nowNanos)) {
        resign();
      }
    } else if (election.getDeadlineNanos() <= nowNanos) {
      election.onTimeout();
    }
  }

  /** Sends the messages that several inputs can share. */
  public void flush() {
    if (leadership == null) {
      if (state.logFollower != null) {
        state.logFollower.flush();
      }
    } else if (leadership.isFinished()) {
      resign();
    } else {
      leadership.flush();
    }
  }

  /** Gives up leadership, if any, and tells the followers, which have no timer to find out. */
  public void resign() {
    if (leadership != null) {
      leadership = null;
      state.sendToOthers(state.log.getConfiguration().getMembers(), new Resignation(getTerm()));
      election.stepDown();
    }
  }

  /** Returns the index of this leader's first entry. */
  public long getFirstLeaderIndex() {
    return getLeadership().replication.getFirstIndex();
  }

  /** Returns whether this member leads, and may add an entry. */
  public boolean canPropose() {
    return leadership != null
        && state.log.getLastIndex() >= getFirstLeaderIndex()
        && state.log.getConfiguration().isVoter(state.id)
        && !leadership.membership.isTransferring();
  }

  /** Adds the entry that the caller has just stored at the next index, in the current term. */
  public void onProposalStored(long hash) {
    getLeadership().replication.onEntryStored(hash, null);
  }

  /** Returns a leader's followers, which the caller must not change; otherwise an empty list. */
  public List<Progress> getFollowers() {
    return leadership == null ? List.of() : leadership.replication.getFollowers();
  }

  public boolean isCaughtUp(Progress follower) {
    return getLeadership().membership.isCaughtUp(follower.memberId);
  }

  /** Returns the header for the entries from the follower's next index. */
  public Append createAppend(Progress follower) {
    return getLeadership().replication.createAppend(follower);
  }

  /** Reports that the last header for the follower was sent, with {@code entryCount} entries. */
  public void onAppendSent(Progress follower, int entryCount) {
    getLeadership().replication.onAppendSent(follower, entryCount);
  }

  /** Reports that the follower's next entry cannot be read. */
  public void requireSnapshot(Progress follower) {
    getLeadership().replication.requireSnapshot(follower);
  }

  /** Finds out again what the follower needs, after a snapshot was installed or abandoned. */
  public void probeFollower(Progress follower) {
    getLeadership().replication.probe(follower);
  }

  /** Returns a round that, once confirmed, shows that this member still led after this call. */
  public long requestReadRound() {
    return getLeadership().reads.requestRound();
  }

  public long getConfirmedReadRound() {
    return getLeadership().reads.getConfirmedRound();
  }

  public ChangeResult addLearner(int memberId) {
    return leadership == null
        ? ChangeResult.NOT_LEADER
        : leadership.membership.addLearner(memberId);
  }

  public ChangeResult promoteLearner(int memberId) {
    return leadership == null
        ? ChangeResult.NOT_LEADER
        : leadership.membership.promoteLearner(memberId);
  }

  /**
   * Makes a voter a learner, or removes a learner. A leader that makes itself a learner resigns
   * once that is committed.
   */
  public ChangeResult removeMember(int memberId) {
    return leadership == null
        ? ChangeResult.NOT_LEADER
        : leadership.membership.removeMember(memberId);
  }

  /** Hands leadership to a voter, or to the most advanced one if given {@link #NO_MEMBER}. */
  public ChangeResult transferLeadership(int memberId) {
    return leadership == null
        ? ChangeResult.NOT_LEADER
        : leadership.membership.transferLeadership(memberId);
  }

  /**
   * Makes this member the only voter, from {@code term} on. This gives up the entries that were
   * committed without it, so the caller must ensure that a majority of the voters never returns.
   * Returns false if storage is full.
   */
  public boolean restartAsOnlyVoter(long term) {
    enterHigherTerm(term);
    return appendWithoutLeader(Configuration.ofVoters(state.id));
  }

  private boolean appendWithoutLeader(@Nullable Configuration configuration) {
    EntryDigest entry =
        environment.storeInternalEntry(state.log.getLastIndex() + 1, getTerm(), configuration);
    if (entry == null) {
      return false;
    }
    state.log.putEntry(entry, configuration);
    return true;
  }

  /**
   * Returns whether this leader has the last committed entry of a former member. If not, it asks
   * that node to save and discard its log. See {@link RaftEnvironment#requestRebuild}.
   *
   * @param storedHash the hash that this member's disk has at that index, or {@link
   *     EntryDigest#UNKNOWN_HASH}
   */
  public boolean checkFormerMember(int nodeId, EntryDigest committedEntry, long storedHash) {
    if (state.log.lacksEntry(committedEntry)
        || (storedHash != EntryDigest.UNKNOWN_HASH && storedHash != committedEntry.hash())) {
      sendRebuildRequest(nodeId, committedEntry);
      return false;
    }
    return true;
  }

  private Leadership getLeadership() {
    if (leadership == null) {
      throw new IllegalStateException("member " + state.id + " does not lead term " + getTerm());
    }
    return leadership;
  }

  /** Ends any leadership, so that the group's next leader has a term above {@code term}. */
  public void enterHigherTerm(long term) {
    if (term <= getTerm()) {
      throw new IllegalArgumentException("term is " + term + ", expected above " + getTerm());
    }
    acceptTerm(term);
  }

  /** Enters {@code term} if it is higher. Returns whether it is the current term. */
  private boolean acceptTerm(long term) {
    if (term > getTerm()) {
      resign();
      election.enterTerm(term, NO_MEMBER);
    }
    return term == getTerm();
  }

  private void onCurrentMessage(int senderId, RaftMessage message) {
    switch (message) {
      case VoteRequest request -> election.onVoteRequest(senderId, request);
      case RaftMessage.ProofGrant grant -> {
        if (state.logFollower != null) {
          state.logFollower.onProofGrant(grant);
        }
      }
      case RaftMessage.RebuildRequest request -> {
        if (request.entry().index() <= state.commitIndex
            && state.log.containsHash(request.entry())) {
          EntryId match = request.possibleMatch();
          boolean isShared =
              match.index() < request.entry().index()
                  && state.log.containsEntry(match.index(), match.term());
          environment.requestRebuild(isShared ? match.index() : 0);
        }
      }
      case TimeoutNow _ -> election.onTimeoutNow();
      case Resignation _ -> election.onResignation(senderId);
      default -> {
        if (leadership != null) {
          EntryDigest missingEntry = findMissingEntry(message);
          if (missingEntry == null) {
            leadership.onMessage(senderId, message);
          } else if (state.log.getConfiguration().isMember(senderId)) {
            onFork(senderId, missingEntry);
          }
        }
      }
    }
  }

  /** Returns the entry that, by a follower's {@code response}, this leader must have but lacks. */
  private @Nullable EntryDigest findMissingEntry(RaftMessage response) {
    RaftLog log = state.log;
    return switch (response) {
      case RaftMessage.ForkReport report -> report.fixedEntry();
      case RaftMessage.AppendAccepted accepted when log.lacksEntry(accepted.matchEntry()) ->
          accepted.matchEntry();
      case RaftMessage.AppendRejected rejected when log.lacksEntry(rejected.fixedEntry()) ->
          rejected.fixedEntry();
      case HeartbeatResponse heartbeat when log.lacksEntry(heartbeat.fixedEntry()) ->
          heartbeat.fixedEntry();
      default -> null;
    };
  }

  /**
   * A follower is rebuilt only if a later history has given up {@code missingEntry}. Otherwise this
   * leader stops, and only a log with the committed entries of all its voters can succeed it.
   */
  private void onFork(int followerId, EntryDigest missingEntry) {
    if (!Terms.isInLaterHistory(getTerm(), missingEntry.term())) {
      environment.countEvent("raft.fork_detected");
      state.forks.addFork(followerId, missingEntry);
      environment.onForkDetected(followerId, missingEntry);
    } else if (state.log.getLastEntry().term() == getTerm()) {
      sendRebuildRequest(followerId, missingEntry);
    }
  }

  private void sendRebuildRequest(int nodeId, EntryDigest missingEntry) {
    RaftLog log = state.log;
    long index = log.findPossibleMatch(missingEntry.index(), missingEntry.term());
    EntryId match =
        index < log.getBaseIndex() ? EntryId.NONE : new EntryId(log.getTerm(index), index);
    RaftMessage request = new RaftMessage.RebuildRequest(getTerm(), missingEntry, match);
    // The receiver keeps a vote floor, which this log must pass after a crash too.
    state.runWhenDurableInTerm(() -> environment.send(nodeId, request));
  }

  private void answerHeartbeat(int leaderId, long round) {
    environment.send(
        leaderId,
        new HeartbeatResponse(
            getTerm(), round, environment.getReplicaProof(), state.getFixedEntry()));
  }

  private void onHeartbeat(int senderId, Heartbeat heartbeat) {
    if (acceptLeader(senderId, heartbeat.term())) {
      requireNonNull(state.logFollower).advanceCommit(heartbeat.commitIndex());
      if (heartbeat.round() > 0) {
        answerHeartbeat(senderId, heartbeat.round());
      }
    }
  }

  private void onLeaderQuery(int senderId, LeaderQuery query) {
    acceptTerm(query.term());
    if (leadership != null) {
      leadership.onMessage(senderId, query);
    } else if (election.getRole() != Role.CANDIDATE && !election.isAwaitingVotes()) {
      environment.send(senderId, new Resignation(getTerm()));
    }
  }
}
