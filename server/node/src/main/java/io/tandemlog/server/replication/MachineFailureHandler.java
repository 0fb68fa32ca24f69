package io.tandemlog.server.replication;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.wire.AppliedReport;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.ReadOutageException;
import io.tandemlog.storage.StoreDamageException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Confines an exception of a group's state machine to its replica. The replica returns to its last
 * checkpoint and applies its entries again. If that fails too, it halts: it keeps its data and
 * votes, but neither applies, stores nor leads. It is rebuilt from a snapshot once a majority of
 * the voters has applied all its committed entries. See {@code
 * journal/bugs/recovery/inconsistent-replica-stops-node.md}.
 */
final class MachineFailureHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(MachineFailureHandler.class);
  private static final long QUERY_INTERVAL_NANOS = 1_000_000_000;
  private static final long NO_DISPUTED_ENTRY = Long.MAX_VALUE;

  /** This replica has itself applied only later entries. The worker that loads it sets this. */
  volatile long snapshotIndex;

  private final HostServices host;
  private final GroupMember member;
  private final GroupState state;

  /** The answers to the latest query that cover this replica's commit index, by node id. */
  private final Map<Integer, AppliedReport> reports = new TreeMap<>();

  /** The index at which a peer has halted, by node id. */
  private final Map<Integer, Long> peerHaltIndexes = new TreeMap<>();

  /** The index of the checkpoint that was loaded after the last failure. */
  private long reloadedIndex = -1;

  /** The entry at which the state machine last failed. Its leader may be the inconsistent one. */
  private long disputedIndex;

  private boolean isRewindDue;
  private boolean isHalted;
  private boolean isLossAccepted;

  MachineFailureHandler(HostServices host, GroupMember member) {
    this.host = host;
    this.member = member;
    state = member.group.state;
  }

  /** Rethrows a failure of the storage, which concerns all replicas of the node. */
  static void rethrowStorageFailure(RuntimeException failure) {
    if (failure instanceof StoreDamageException
        || failure instanceof CorruptionException
        || failure instanceof ReadOutageException
        || failure instanceof UncheckedIOException) {
      throw failure;
    }
  }

  boolean isHalted() {
    return isHalted;
  }

  /** Drops the state machine, whose memory may be half changed. */
  void onFailure(RuntimeException failure) {
    rethrowStorageFailure(failure);
    host.loop.onReplicaFailure(failure);
    LOGGER.error(
        "The replica of group {} is inconsistent after entry {}, and returns to its last checkpoint",
        state.groupId,
        state.appliedIndex,
        failure);
    if (!member.isClosed() && !isRewindDue) {
      host.counters.increment("replication.state_machine_failed");
      isRewindDue = true;
      disputedIndex = member.replica.isLoaded() ? state.appliedIndex + 1 : NO_DISPUTED_ENTRY;
      member.raft.resign();
      member.replica.close();
      member.scheduleUpdate();
      host.markDirty(state);
      host.checkpointer.checkpointGroup(member.group, () -> {});
    }
  }

  /**
   * Marks the entries that only the failed state machine has applied as unapplied, so that the log
   * keeps them. Called before each checkpoint, when no other one of the group is in progress.
   */
  void rewindIfDue() {
    if (!isRewindDue) {
      return;
    }
    isRewindDue = false;
    state.rewindToCheckpoint();
    if (state.checkpointIndex > reloadedIndex) {
      reloadedIndex = state.checkpointIndex;
      member.group.reloadStateMachine();
    } else {
      LOGGER.error(
          "The replica of group {} is halted at entry {}, and keeps its data until a majority has applied entry {}; see \"tandem status\"",
          state.groupId,
          state.appliedIndex,
          state.commitIndex);
      host.counters.increment("replication.replica_halted");
      isHalted = true;
      member.group.closeReceiver();
      member.scheduleUpdate();
      queryPeers();
    }
  }

  /** Lets the leader's state replace a halted replica without a majority, on an operator's word. */
  void acceptLoss() {
    isLossAccepted = isHalted;
  }

  /** Returns whether the peer has halted at or after {@code nextIndex}, and so may do so again. */
  boolean needsSnapshot(int peerId, long nextIndex) {
    return !peerHaltIndexes.isEmpty() && nextIndex <= peerHaltIndexes.getOrDefault(peerId, 0L);
  }

  /** Does not answer if the entry came in a snapshot, which only repeats its leader's state. */
  void onQuery(int sourceNodeId, long haltIndex) {
    peerHaltIndexes.put(sourceNodeId, Math.min(haltIndex, state.appliedIndex));
    if (member.replica.isLoaded() && snapshotIndex < haltIndex) {
      AppliedReport report =
          new AppliedReport(state.appliedIndex, state.raftLog.getConfiguration());
      host.messenger.send(sourceNodeId, state.groupId, AppliedReport.TYPE, report);
    }
  }

  /** The leader alone proves nothing: its own state may be the wrong one. */
  void onReport(int sourceNodeId, AppliedReport report) {
    if (!isHalted || report.appliedIndex() < state.commitIndex) {
      return;
    }
    reports.put(sourceNodeId, report);
    AppliedReport leaderReport = reports.get(member.raft.getLeaderId());
    if (leaderReport != null
        && (isLossAccepted || leaderReport.configuration().hasQuorum(reports::containsKey))) {
      member.requestRebuild(0);
    }
  }

  private void queryPeers() {
    if (member.isClosed()) {
      return;
    }
    AppliedReport leaderReport = reports.get(member.raft.getLeaderId());
    reports.clear();
    Configuration configuration =
        leaderReport != null ? leaderReport.configuration() : state.raftLog.getConfiguration();
    Set<Integer> peerIds = new TreeSet<>(configuration.voters());
    peerIds.add(member.raft.getLeaderId());
    long haltIndex = isLossAccepted ? NO_DISPUTED_ENTRY : disputedIndex;
    for (int peerId : peerIds) {
      if (peerId != Raft.NO_MEMBER && peerId != host.cluster.getLocalNodeId()) {
        host.messenger.send(peerId, state.groupId, AppliedReport.QUERY, haltIndex);
      }
    }
    host.loop.schedule(QUERY_INTERVAL_NANOS, this::queryPeers);
  }
}
