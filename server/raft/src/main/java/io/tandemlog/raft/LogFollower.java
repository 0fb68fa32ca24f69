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

  /** A hash has shown that the log equals the leader's up to here, so its commit index holds. */
  private long matchIndex;

  private long leaderCommitIndex;
  private long latestProbeSequence;

  private long durableProbeSequence;
  private @Nullable EntryDigest durableEntry;
  private boolean isAcknowledgementDue;
  private boolean isStorageFull;

  LogFollower(MemberState state, int leaderId) {
    this.state = state;
    this.log = state.log;
    this.leaderId = leaderId;
  }

  int getLeaderId() {
    return leaderId;
  }

  long getLeaderCommitIndex() {
    return leaderCommitIndex;
  }

  void onAppend(Append append, @Nullable EntryBatch entries) {
    latestProbeSequence = Math.max(latestProbeSequence, append.probeSequence());
    if (isStorageFull) {
      return;
    }
    EntryDigest previous = append.previousEntry();
    EntryBatch batch = entries != null && entries.advance() ? entries : null;
    if (batch != null) {
      previous = new EntryDigest(previous.term(), previous.index(), batch.getPreviousHash());
    }
    EntryDigest fixedEntry = state.getFixedEntry();
    if (reportFork(previous, fixedEntry)) {
      return;
    } else if (previous.index() > fixedEntry.index() && !log.containsEntry(previous)) {
      state.environment.countEvent("raft.append_rejected");
      // Terms do not show where two logs with different hashes have forked.
      reject(
          append.probeSequence(),
          log.containsEntry(previous.index(), previous.term())
              ? fixedEntry.index()
              : log.findPossibleMatch(previous.index(), previous.term()));
    } else {
      EntryDigest last = previous;
      for (; batch != null; batch = batch.advance() ? batch : null) {
        EntryDigest entry = batch.getDigest();
        if (reportFork(entry, fixedEntry)) {
          return;
        } else if (entry.index() > fixedEntry.index() && !storeEntry(entry, batch)) {
          break;
        }
        last = entry;
      }
      onEntriesStored(append.probeSequence(), last, fixedEntry.index());
    }
    advanceCommit(append.commitIndex());
  }

  /** The leader may have been rolled back, so its commit index may be that of other entries. */
  void onPeerReset(int memberId) {
    if (memberId == leaderId) {
      matchIndex = 0;
      leaderCommitIndex = 0;
    }
  }

  void advanceCommit(long commitIndex) {
    leaderCommitIndex = Math.max(leaderCommitIndex, commitIndex);
    state.commitIndex = Math.max(state.commitIndex, Math.min(leaderCommitIndex, matchIndex));
  }

  /** With proof, the member repeats its acknowledgement, which now counts. */
  void onProofGrant(RaftMessage.ProofGrant grant) {
    isAcknowledgementDue |= grant.index() <= matchIndex && state.acceptGrant(grant);
  }

  /** Asks for the entries that were dropped while storage was full. */
  void onStorageReady() {
    if (isStorageFull) {
      isStorageFull = false;
      reject(latestProbeSequence, log.getLastIndex());
    }
  }

  /** Sends one acknowledgement for all the appends that have become durable. */
  void flush() {
    if (isAcknowledgementDue && durableEntry != null) {
      isAcknowledgementDue = false;
      state.environment.send(
          leaderId,
          new AppendAccepted(
              state.getTerm(),
              durableProbeSequence,
              durableEntry,
              state.environment.getReplicaProof()));
    }
  }

  /** Returns whether {@code leaderEntry} would replace {@code fixedEntry}, and tells the leader. */
  private boolean reportFork(EntryDigest leaderEntry, EntryDigest fixedEntry) {
    if (leaderEntry.index() != fixedEntry.index() || log.containsEntry(leaderEntry)) {
      return false;
    }
    state.environment.send(leaderId, new RaftMessage.ForkReport(state.getTerm(), fixedEntry));
    return true;
  }

  private void onEntriesStored(long probeSequence, EntryDigest last, long fixedIndex) {
    if (last.index() >= fixedIndex && last.isHashKnown()) {
      matchIndex = Math.max(matchIndex, last.index());
      state.forks.removeResolvedForks();
    }
    // A leader forgets only the hashes of committed entries, so an unverified index commits none.
    long index = Math.max(matchIndex, last.index());
    if (index >= fixedIndex) {
      acknowledgeWhenDurable(probeSequence, log.getDigest(index));
    } else {
      reject(probeSequence, fixedIndex); // Nothing has been compared yet.
    }
  }

  private boolean storeEntry(EntryDigest entry, EntryBatch entries) {
    if (log.containsEntry(entry)) {
      return true;
    }
    if (!entries.store()) {
      isStorageFull = true;
      return false;
    }
    if (entry.index() <= log.getLastIndex()) {
      state.environment.countEvent("raft.log_truncated");
    }
    log.putEntry(entry, entries.getConfiguration());
    return true;
  }

  private void acknowledgeWhenDurable(long probeSequence, EntryDigest entry) {
    state.runWhenDurableInTerm(
        new Runnable() {
          @Override
          public void run() {
            durableProbeSequence = Math.max(durableProbeSequence, probeSequence);
            durableEntry = entry;
            isAcknowledgementDue = true;
          }
        });
  }

  private void reject(long probeSequence, long hintIndex) {
    EntryId hint = new EntryId(log.getTerm(hintIndex), hintIndex);
    state.environment.send(
        leaderId, new AppendRejected(state.getTerm(), probeSequence, hint, state.getFixedEntry()));
  }
}
