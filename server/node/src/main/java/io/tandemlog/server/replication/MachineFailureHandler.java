package io.tandemlog.server.replication;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.server.replication.ReplicaIntegrity.State;
import io.tandemlog.server.replication.ReplicaIntegrity.Transition;
import io.tandemlog.server.replication.api.RestartPoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.wire.AppliedQuery;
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
 * votes, but neither applies, stores nor leads. A halt ends in one of two ways. A snapshot replaces
 * the replica once a majority of the voters has applied all its committed entries. Or a recovery
 * gives up the entry that failed, and the replica truncates its log. See {@code
 * journal/decisions/halted-replicas.md}.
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
  private final ReplicaIntegrity integrity;

  /** The answers to the latest query that cover this replica's commit index, by node id. */
  private final Map<Integer, AppliedReport> reports = new TreeMap<>();

  /** The index of the checkpoint that was loaded after the last failure. */
  private long reloadedIndex = -1;

  /** The entry at which the state machine last failed. Its leader may be the inconsistent one. */
  private long disputedIndex;

  /** The state before the last failure, from which a recovery can restart the group. */
  private RestartPoint restartPoint = RestartPoint.NONE;

  private boolean areCopiesCounted;
  private boolean isQueryScheduled;

  MachineFailureHandler(HostServices host, GroupMember member) {
    this.host = host;
    this.member = member;
    state = member.group.state;
    integrity = member.integrity;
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

  /** Returns {@link RestartPoint#NONE} unless the replica has halted, and can restart its group. */
  RestartPoint getRestartPoint() {
    // Damage can have shortened the log since the failure.
    return integrity.isHalted() && restartPoint.lastEntry().index() <= state.commitIndex
        ? restartPoint
        : RestartPoint.NONE;
  }

  /** The state machine has failed to apply the entry after the applied index. */
  void onApplyFailure(RuntimeException failure) {
    dropStateMachine(failure, captureRestartPoint());
  }

  /** The state machine has failed to load, to start leading or to write a checkpoint. */
  void onFailure(RuntimeException failure) {
    dropStateMachine(failure, RestartPoint.NONE);
  }

  private RestartPoint captureRestartPoint() {
    return new RestartPoint(
        new EntryId(state.raftLog.getTerm(state.appliedIndex), state.appliedIndex),
        state.ageMarks.getLatest().timestamp());
  }

  /** The state machine's memory may be half changed after {@code failure}. */
  private void dropStateMachine(RuntimeException failure, RestartPoint pointBeforeFailure) {
    rethrowStorageFailure(failure);
    host.loop.onReplicaFailure(failure);
    LOGGER.error(
        "The replica of group {} is inconsistent after entry {}, and returns to its last checkpoint",
        state.groupId,
        state.appliedIndex,
        failure);
    if (!member.isClosed() && integrity.getState() == State.CONSISTENT) {
      host.counters.increment("replication.state_machine_failed");
      integrity.applyTransition(Transition.FAIL);
      restartPoint = pointBeforeFailure;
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
    if (integrity.getState() != State.REWIND_DUE) {
      return;
    }
    state.rewindToCheckpoint();
    if (state.checkpointIndex > reloadedIndex) {
      integrity.applyTransition(Transition.RELOAD);
      reloadedIndex = state.checkpointIndex;
      member.group.reloadStateMachine();
    } else {
      LOGGER.error(
          "The replica of group {} is halted at entry {}, and keeps its data until a majority has applied entry {}; see \"tandem status\"",
          state.groupId,
          state.appliedIndex,
          state.commitIndex);
      host.counters.increment("replication.replica_halted");
      integrity.applyTransition(Transition.HALT);
      if (disputedIndex != NO_DISPUTED_ENTRY && restartPoint.equals(RestartPoint.NONE)) {
        restartPoint = captureRestartPoint();
      }
      member.group.discardImport();
      member.scheduleUpdate();
      queryPeers();
    }
  }

  /**
   * On an operator's word, counts the peers that have received the disputed entry in a snapshot.
   */
  void countCopies() {
    areCopiesCounted = integrity.isHalted();
  }

  /**
   * Saves and drops a halted replica's entries after its restart point, and makes it the only voter
   * from {@code term} on.
   */
  void restartGroup(long term) {
    long lastIndex = getRestartPoint().lastEntry().index();
    if (lastIndex > 0) {
      truncateLog(lastIndex, () -> member.restartAsOnlyVoter(term));
    }
  }

  /** A later history has given up the entries of this halted replica after {@code sharedIndex}. */
  void onEntriesGivenUp(long sharedIndex) {
    if (sharedIndex >= Math.max(1, state.checkpointIndex)
        && sharedIndex <= getRestartPoint().lastEntry().index()) {
      truncateLog(sharedIndex, () -> {});
    } else {
      requestSnapshot();
    }
  }

  /** Does not answer if the entry came in a snapshot, which only repeats its leader's state. */
  void onQuery(int sourceNodeId, AppliedQuery query) {
    if (query.needsSnapshot()) {
      member.sendSnapshot(sourceNodeId);
    } else if (member.replica.isLoaded() && snapshotIndex < query.disputedIndex()) {
      AppliedReport report =
          new AppliedReport(state.appliedIndex, state.raftLog.getConfiguration());
      host.messenger.send(sourceNodeId, state.groupId, AppliedReport.TYPE, report);
    }
  }

  /** The leader alone proves nothing: its own state may be the wrong one. */
  void onReport(int sourceNodeId, AppliedReport report) {
    if (!integrity.isHalted() || report.appliedIndex() < state.commitIndex) {
      return;
    }
    reports.put(sourceNodeId, report);
    AppliedReport leaderReport = reports.get(member.raft.getLeaderId());
    if (leaderReport != null && leaderReport.configuration().hasQuorum(reports::containsKey)) {
      requestSnapshot();
    }
  }

  /** The replica keeps its data until the snapshot is durable, because the sender may be lost. */
  private void requestSnapshot() {
    if (!integrity.isAwaitingSnapshot()) {
      member.archiveEntries(
          0,
          ForkArchiver.Outcome.REBUILD,
          () -> {
            integrity.applyTransition(Transition.SAVE_ENTRIES);
            queryPeers();
          });
    }
  }

  /** The truncation is durable with the next entry or checkpoint. A crash before that undoes it. */
  private void truncateLog(long lastIndex, Runnable onTruncated) {
    member.archiveEntries(
        lastIndex,
        ForkArchiver.Outcome.TRUNCATION,
        () -> {
          int leaderId = member.raft.getLeaderId();
          integrity.applyTransition(Transition.TRUNCATE_LOG);
          areCopiesCounted = false;
          state.truncateLog(lastIndex);
          member.group.repair.onLogRewritten();
          member.group.reloadStateMachine();
          if (leaderId != Raft.NO_MEMBER) {
            member.send(leaderId, new LeaderQuery(member.raft.getTerm()));
          }
          onTruncated.run();
        });
  }

  private void queryPeers() {
    if (member.isClosed() || !integrity.isHalted()) {
      return;
    }
    AppliedReport leaderReport = reports.get(member.raft.getLeaderId());
    reports.clear();
    Configuration configuration =
        leaderReport != null ? leaderReport.configuration() : state.raftLog.getConfiguration();
    Set<Integer> peerIds = new TreeSet<>(configuration.voters());
    peerIds.add(member.raft.getLeaderId());
    AppliedQuery query =
        new AppliedQuery(
            areCopiesCounted ? NO_DISPUTED_ENTRY : disputedIndex, integrity.isAwaitingSnapshot());
    for (int peerId : peerIds) {
      if (peerId != Raft.NO_MEMBER && peerId != host.cluster.getLocalNodeId()) {
        host.messenger.send(peerId, state.groupId, AppliedQuery.TYPE, query);
      }
    }
    if (!isQueryScheduled) {
      isQueryScheduled = true;
      host.loop.schedule(
          QUERY_INTERVAL_NANOS,
          () -> {
            isQueryScheduled = false;
            queryPeers();
          });
    }
  }
}
