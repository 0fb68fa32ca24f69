package io.tandemlog.raft;

import io.tandemlog.raft.Progress.Mode;
import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.AppendAccepted;
import io.tandemlog.raft.RaftMessage.AppendRejected;
import io.tandemlog.raft.RaftMessage.Heartbeat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The leader's side of replication in one term: followers' progress and the commit index. */
final class LogLeader {
  private final MemberState state;
  private final RaftEnvironment environment;
  private final RaftLog log;
  private final List<Progress> followers = new ArrayList<>();
  private final ProofIssuer proofs;
  private final long firstIndex;
  private long durableIndex;
  private long countedIndex;
  private long lastProbeSequence;
  private long commitDeadlineNanos = Raft.NO_DEADLINE;

  /** The index whose commit is being checked. A field, so that no check allocates a closure. */
  private long candidateIndex;

  private final IntPredicate candidateTest = this::hasCandidateEntry;

  LogLeader(MemberState state, Tally votes) {
    this.proofs = new ProofIssuer(state, votes);
    this.state = state;
    this.environment = state.environment;
    this.log = state.log;
    this.firstIndex = log.getLastIndex() + 1;
    updateFollowers();
    // Most logs match a new leader's, so sending at once saves a round trip in a failover.
    for (Progress follower : followers) {
      if (environment.isAlive(follower.memberId)) {
        follower.mode = Mode.REPLICATE;
        // A probe would void the first acknowledgement, which is slow on a node that is busy with a
        // failover.
        follower.retryDeadlineNanos =
            environment.computeDeadlineNanos(Timing.CONTACT_TIMEOUT_NANOS);
      }
    }
    appendDueEntry();
  }

  List<Progress> getFollowers() {
    return followers;
  }

  @Nullable Progress findFollower(int memberId) {
    for (Progress follower : followers) {
      if (follower.memberId == memberId) {
        return follower;
      }
    }
    return null;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  /**
   * Appends one entry, if earlier terms still need one to commit or a member needs one for proof.
   */
  void appendDueEntry() {
    Configuration proofEntry = proofs.createProofEntry();
    if ((proofEntry != null || log.getLastIndex() < firstIndex)
        && appendInternalEntry(proofEntry)) {
      proofs.onProofEntryAppended();
    }
  }

  void grantProofs() {
    if (proofs.grantProofs()) {
      acknowledgeOwnLog();
    }
  }

  boolean isCounted(int memberId, ReplicaProof claim) {
    return proofs.isCounted(memberId, claim);
  }

  /** Returns whether the members that count and satisfy {@code predicate} can commit an entry. */
  boolean canCommitWith(IntPredicate predicate) {
    return hasCommitQuorum(
        memberId -> {
          Progress follower = findFollower(memberId);
          return predicate.test(memberId)
              && (follower == null
                  ? isCounted(memberId, environment.getReplicaProof())
                  : follower.isCounted);
        });
  }

  boolean appendInternalEntry(@Nullable Configuration configuration) {
    EntryDigest entry =
        environment.storeInternalEntry(log.getLastIndex() + 1, state.getTerm(), configuration);
    if (entry == null) {
      return false;
    }
    onEntryStored(entry.hash(), configuration);
    return true;
  }

  void onEntryStored(long hash, @Nullable Configuration configuration) {
    long index = log.getLastIndex() + 1;
    log.putEntry(new EntryDigest(state.getTerm(), index, hash), configuration);
    if (configuration != null) {
      updateFollowers();
    }
    state.runWhenDurableInTerm(
        new Runnable() {
          @Override
          public void run() {
            durableIndex = index;
            acknowledgeOwnLog();
          }
        });
  }

  void onAppendSent(Progress follower, int entryCount) {
    follower.nextIndex += entryCount;
    follower.sentCommitIndex = state.commitIndex;
    if (follower.retryDeadlineNanos == Raft.NO_DEADLINE) {
      follower.retryDeadlineNanos = environment.computeDeadlineNanos(Timing.STALL_TIMEOUT_NANOS);
    }
  }

  Append createAppend(Progress follower) {

    return new Append(
        state.getTerm(),
        follower.probeSequence,
        log.getDigest(follower.nextIndex - 1),
        state.commitIndex);
  }

  void onAccepted(Progress follower, AppendAccepted accepted) {
    if (accepted.probeSequence() != follower.probeSequence || follower.mode == Mode.SNAPSHOT) {
      return;
    }
    long nowNanos = environment.getNanos();
    follower.mode = Mode.REPLICATE;
    follower.probeCount = 0;
    long matchIndex = accepted.matchEntry().index();
    follower.matchIndex = Math.max(follower.matchIndex, matchIndex);
    follower.nextIndex = Math.max(follower.nextIndex, follower.matchIndex + 1);
    boolean isIdle = follower.nextIndex == follower.matchIndex + 1;
    follower.retryDeadlineNanos =
        isIdle ? Raft.NO_DEADLINE : environment.computeDeadlineNanos(Timing.STALL_TIMEOUT_NANOS);
    follower.advanceRound(log.getLastIndex(), nowNanos);
    follower.hasProof = state.acceptsProof(follower.memberId, accepted.claim());
    follower.isCounted =
        follower.hasProof || proofs.requestProof(follower.memberId, accepted.claim(), matchIndex);
    if (follower.isCounted) {
      follower.countedIndex = Math.max(follower.countedIndex, matchIndex);
    }
    advanceCommit();
    scheduleCommitNotice();
  }

  void onRejected(Progress follower, AppendRejected rejected) {
    if (rejected.probeSequence() != follower.probeSequence || follower.mode == Mode.SNAPSHOT) {
      return;
    }
    EntryId hint = rejected.hint();
    long index = log.findPossibleMatch(hint.index(), hint.term());
    // A follower that discarded its log holds less than it once acknowledged.
    follower.matchIndex = Math.min(follower.matchIndex, Math.max(index, 0));
    boolean isMatch = log.containsEntry(index, hint.term());
    startProbeSequence(follower, isMatch ? Mode.REPLICATE : Mode.PROBE, index + 1);
    follower.probeCount = 0;
    // The probe also fetches the acknowledgement when there is no entry left to send.
    sendProbe(follower);
  }

  /** Abandons the entries in flight, and asks the follower where its log ends. */
  void probe(Progress follower) {
    if (follower.mode != Mode.PROBE) {
      startProbeSequence(follower, Mode.PROBE, log.getLastIndex() + 1);
    }
    sendProbe(follower);
  }

  /** Probes after a delay, because a message to an unreachable node causes another reset. */
  void onPeerReset(Progress follower) {
    if (follower.mode == Mode.REPLICATE) {
      startProbeSequence(follower, Mode.PROBE, log.getLastIndex() + 1);
      scheduleProbe(follower);
    }
  }

  /** Restores the follower's trust in this leader, and its commit index. */
  void resynchronize(Progress follower) {
    if (follower.mode == Mode.SNAPSHOT) {
      sendHeartbeat(follower, 0);
    } else {
      follower.probeCount = 0;
      probe(follower);
    }
  }

  void requireSnapshot(Progress follower) {
    startProbeSequence(follower, Mode.SNAPSHOT, follower.nextIndex);
  }

  void sendHeartbeat(Progress follower, long round) {
    follower.sentCommitIndex = state.commitIndex;
    environment.send(follower.memberId, new Heartbeat(state.getTerm(), round, state.commitIndex));
  }

  long getDeadlineNanos() {
    long deadlineNanos = commitDeadlineNanos;
    for (Progress follower : followers) {
      deadlineNanos = Math.min(deadlineNanos, follower.retryDeadlineNanos);
    }
    return deadlineNanos;
  }

  void onTimer(long nowNanos) {
    boolean isCommitNoticeDue = commitDeadlineNanos <= nowNanos;
    if (isCommitNoticeDue) {
      commitDeadlineNanos = Raft.NO_DEADLINE;
    }
    for (Progress follower : followers) {
      if (follower.retryDeadlineNanos <= nowNanos) {
        environment.countEvent(
            follower.mode == Mode.PROBE ? "raft.probe_retried" : "raft.follower_stalled");
        probe(follower);
      } else if (isCommitNoticeDue && needsCommitNotice(follower)) {
        sendHeartbeat(follower, 0);
      }
    }
  }

  /** A follower with entries in flight gets the notice after its acknowledgement, if at all. */
  private boolean needsCommitNotice(Progress follower) {
    return follower.mode == Mode.REPLICATE
        && follower.sentCommitIndex < state.commitIndex
        && follower.nextIndex == follower.matchIndex + 1;
  }

  /** Traffic keeps postponing the notice, because its appends carry the commit index. */
  private void scheduleCommitNotice() {
    commitDeadlineNanos = environment.getNanos() + Timing.COMMIT_DELAY_NANOS;
  }

  private void acknowledgeOwnLog() {
    ReplicaProof claim = environment.getReplicaProof();
    if (state.acceptsProof(state.id, claim) || proofs.requestProof(state.id, claim, durableIndex)) {
      countedIndex = durableIndex;
    }
    advanceCommit();
  }

  private void advanceCommit() {
    long index = findCommittedIndex(countedIndex, state.commitIndex);
    for (Progress follower : followers) {
      index = findCommittedIndex(follower.countedIndex, index);
    }
    if (index > state.commitIndex) {
      state.commitIndex = index;
      scheduleCommitNotice();
    }
  }

  /** Only an entry of this term is committed by counting replicas (Raft paper, section 5.4.2). */
  private long findCommittedIndex(long index, long committedIndex) {
    if (index <= committedIndex || index < firstIndex) {
      return committedIndex;
    }
    candidateIndex = index;
    return hasCommitQuorum(candidateTest) ? index : committedIndex;
  }

  private boolean hasCommitQuorum(IntPredicate predicate) {
    return log.getConfiguration().hasQuorum(predicate)
        && (state.commitIndex >= firstIndex
            || proofs.getRequiredMemberIds().stream().allMatch(predicate::test));
  }

  private boolean hasCandidateEntry(int memberId) {
    Progress follower = findFollower(memberId);
    return (follower == null ? countedIndex : follower.countedIndex) >= candidateIndex;
  }

  private void updateFollowers() {
    Configuration configuration = log.getConfiguration();
    followers.removeIf(follower -> !configuration.isMember(follower.memberId));
    proofs.retainMembers(configuration);
    for (int memberId : configuration.getMembers()) {
      if (memberId != state.id && findFollower(memberId) == null) {
        Progress follower = new Progress(memberId);
        followers.add(follower);
        startProbeSequence(follower, Mode.PROBE, log.getLastIndex() + 1);
        follower.retryDeadlineNanos =
            environment.getNanos()
                + (log.getLastIndex() < firstIndex ? Timing.VOTE_TIMEOUT_NANOS : 0);
      }
    }
  }

  private void startProbeSequence(Progress follower, Mode mode, long nextIndex) {
    follower.mode = mode;
    follower.probeSequence = ++lastProbeSequence;
    follower.nextIndex = nextIndex;
    follower.retryDeadlineNanos = Raft.NO_DEADLINE;
  }

  private void sendProbe(Progress follower) {
    if (follower.nextIndex <= log.getBaseIndex()) {
      requireSnapshot(follower);
      return;
    }
    environment.send(follower.memberId, createAppend(follower));
    onAppendSent(follower, 0);
    if (follower.mode == Mode.PROBE) {
      scheduleProbe(follower);
    }
  }

  private void scheduleProbe(Progress follower) {
    follower.retryDeadlineNanos =
        environment.computeDeadlineNanos(
            Timing.computeBackoffNanos(Timing.PROBE_TIMEOUT_NANOS, follower.probeCount++));
  }
}
