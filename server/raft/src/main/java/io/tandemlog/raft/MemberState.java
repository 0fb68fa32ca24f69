package io.tandemlog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The state that a member's protocol components share. */
final class MemberState {
  final int id;
  final RaftEnvironment environment;
  final RaftLog log;
  final ForkTable forks = new ForkTable(this);
  HardState hardState;
  long commitIndex;

  /** The last entry of this member's log before damage shortened it. Not persistent. */
  EntryId requiredEntry = EntryId.NONE;

  /** Counts the calls of {@link Raft#onLogRewritten}. */
  int rewriteCount;

  /** Exists from the first message of the current term's leader to the end of the term. */
  @Nullable LogFollower logFollower;

  MemberState(
      int id, RaftEnvironment environment, RaftLog log, HardState hardState, long commitIndex) {
    this.id = id;
    this.environment = environment;
    this.log = log;
    this.hardState = hardState;
    this.commitIndex = commitIndex;
  }

  long getTerm() {
    return hardState.term();
  }

  void saveVote(long term, int votedFor) {
    if (term != getTerm()) {
      logFollower = null;
    }
    hardState = new HardState(term, votedFor, hardState.voteFloor());
    environment.saveHardState(hardState);
  }

  EntryId getNextEntry() {
    return new EntryId(getTerm(), log.getLastIndex() + 1);
  }

  /**
   * Returns the last entry that the current term's leader must have, and so never replaces: the
   * last entry of its own term, or else the last committed one.
   */
  EntryDigest getFixedEntry() {
    long lastIndex = log.getLastIndex();
    return log.getDigest(log.getTerm(lastIndex) == getTerm() ? lastIndex : commitIndex);
  }

  VoterState getVoterState() {
    ReplicaProof claim = environment.getReplicaProof();
    return new VoterState(
        log.getLastEntry(),
        hardState.getLastKnownEntry(log, requiredEntry),
        environment.hasLostEntries() && !claim.hasProof(),
        claim.proof(),
        claim.hasProof() ? EntryLoss.NONE : environment.getDiskLoss(),
        getTerm(),
        forks.listMemberIds());
  }

  boolean acceptsProof(int memberId, ReplicaProof claim) {
    return log.getConfiguration().acceptsProof(memberId, claim.proof());
  }

  /** Saves the proof if it is new and for this start, and returns whether it is. */
  boolean acceptGrant(RaftMessage.ProofGrant grant) {
    ReplicaProof claim = environment.getReplicaProof();
    EntryId proof = new EntryId(grant.term(), grant.index());
    if (grant.startId() != claim.startId() || proof.compareTo(claim.proof()) <= 0) {
      return false;
    }
    environment.countEvent("raft.proof_granted");
    environment.saveProof(proof);
    return true;
  }

  boolean isConfigurationCommitted() {
    return log.getConfigurationIndex() <= commitIndex;
  }

  /**
   * Runs {@code task} once all writes so far are durable, unless the term has changed or the log
   * was rewritten by then.
   */
  void runWhenDurableInTerm(Runnable task) {
    long term = getTerm();
    int expectedRewriteCount = rewriteCount;
    environment.runWhenDurable(
        new Runnable() {
          @Override
          public void run() {
            if (term == getTerm() && rewriteCount == expectedRewriteCount) {
              task.run();
            }
          }
        });
  }

  void sendToOthers(List<Integer> memberIds, RaftMessage message) {
    for (int memberId : memberIds) {
      if (memberId != id) {
        environment.send(memberId, message);
      }
    }
  }
}
