package io.tandemlog.raft;

import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.AppendAccepted;
import io.tandemlog.raft.RaftMessage.AppendRejected;
import org.jspecify.annotations.Nullable;

/** The follower's side of replication, with the leader of one term. */
final class LogFollower {
  private final MemberState state;
  private final RaftLog log;
  private final int leaderId;

  /** The log equals the leader's up to here, so the leader's commit index holds up to here. */
  private long matchIndex;

  private long leaderCommitIndex;
  private long latestEpoch;
  private long durableIndex;
  private long durableEpoch;
  private boolean isAcknowledgementDue;
  private boolean isStorageFull;

  LogFollower(MemberState state, int leaderId) {
    this.state = state;
    this.log = state.log;
    this.leaderId = leaderId;
  }

  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  void onAppend(Append append, @Nullable EntryBatch entries) {
    latestEpoch = Math.max(latestEpoch, append.epoch());
    if (isStorageFull) {
      return;
    }
    long index = append.previousIndex();
    if (index > state.commitIndex && !log.containsEntry(index, append.previousTerm())) {
      state.environment.countEvent("raft.append_rejected");
      reject(append.epoch(), log.findPossibleMatch(index, append.previousTerm()));
    } else {
      while (entries != null && entries.advance() && storeEntry(index + 1, entries)) {
        index++;
      }
      matchIndex = Math.max(matchIndex, index);
      acknowledgeWhenDurable(append.epoch(), matchIndex);
    }
    advanceCommit(append.commitIndex());
  }

  void advanceCommit(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    state.commitIndex = Math.max(state.commitIndex, Math.min(leaderCommitIndex, matchIndex));
  }

  /** With proof, the member repeats its acknowledgement, which now counts. */
  void onProofGrant(RaftMessage.ProofGrant grant) {
    isAcknowledgementDue |= state.acceptGrant(grant);
  }

  /** Asks for the entries that were dropped while storage was full. */
  void onStorageReady() {
    if (isStorageFull) {
      isStorageFull = false;
      reject(latestEpoch, log.getLastIndex());
    }
  }

  /** Sends one acknowledgement for all the appends that have become durable. */
  void flush() {
    if (isAcknowledgementDue) {
      isAcknowledgementDue = false;
      state.environment.send(
          leaderId,
          new AppendAccepted(
              state.getTerm(), durableEpoch, durableIndex, state.environment.getProofClaim()));
    }
  }

  private boolean storeEntry(long index, EntryBatch entries) {
    if (index <= state.commitIndex || log.containsEntry(index, entries.getTerm())) {
      return true;
    }
    if (!entries.store()) {
      isStorageFull = true;
      return false;
    }
    if (index <= log.getLastIndex()) {
      state.environment.countEvent("raft.log_truncated");
    }
    log.putEntry(index, entries.getTerm(), entries.getConfiguration());
    return true;
  }

  private void acknowledgeWhenDurable(long epoch, long index) {
    state.runWhenDurableInTerm(
        () -> {
          durableEpoch = Math.max(durableEpoch, epoch);
          durableIndex = index;
          isAcknowledgementDue = true;
        });
  }

  private void reject(long epoch, long hintIndex) {
    EntryId hint = new EntryId(log.getTerm(hintIndex), hintIndex);
    state.environment.send(leaderId, new AppendRejected(state.getTerm(), epoch, hint));
  }
}
