package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Counters;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.state.GroupCheckpoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.store.CheckpointSchedule;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceLedger.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints of one loop's groups. Every change of a group's stored Raft state goes
 * through its queue, so no two of one group overlap. Those of different groups share the sync of
 * the log and the store job that they wait for.
 */
final class Checkpointer {

  private final NodeLoop loop;
  private final SharedLog log;
  private final KeyValueStore store;
  private final Counters counters;
  private final ReplicationSettings settings;
  private final Collection<ReplicaGroup> groups;
  private final CheckpointRounds rounds;

  /** By group id, the request in progress and the later ones. */
  private final Map<Integer, ArrayDeque<Request>> requestsByGroupId = new HashMap<>();

  /** The captured checkpoints whose log records are durable, and that wait for a store job. */
  private final List<CapturedCheckpoint> readyCheckpoints = new ArrayList<>();

  private boolean isStoring;
  private boolean hasReportedChange;

  /** {@code needsRaftState} is false if only the applied entries must be in the checkpoint. */
  private record Request(boolean needsRaftState, Runnable onWritten) {}

  /**
   * @param writer runs on the store worker, and returns the failure of the state machine, if any
   * @param completion receives the result of {@code writer} on the loop
   */
  private record CapturedCheckpoint(
      ReplicaGroup group,
      int generation,
      Supplier<Optional<RuntimeException>> writer,
      Consumer<Optional<RuntimeException>> completion) {}

  Checkpointer(
      LoopContext context,
      ReplicationSettings settings,
      Collection<ReplicaGroup> groups,
      CheckpointRounds rounds) {
    this.loop = context.loop();
    this.log = context.log();
    this.store = context.store();
    this.counters = context.counters();
    this.settings = settings;
    this.groups = groups;
    this.rounds = rounds;
  }

  /** Makes sure that every group is checkpointed within the checkpoint interval. */
  void noteChange() {
    if (!hasReportedChange) {
      hasReportedChange = true;
      rounds.noteChange(loop);
    }
  }

  /** Writes the group's state, if it changed, and then runs {@code onWritten}. */
  void checkpointGroup(ReplicaGroup group, Runnable onWritten) {
    addRequest(group, new Request(/* needsRaftState= */ true, onWritten));
  }

  /**
   * Writes the state machine's changes. A replica with an apply backlog skips the sync of the log,
   * so it can apply faster than its leader if both wait for their checkpoints.
   */
  void checkpointAppliedEntries(ReplicaGroup group) {
    addRequest(group, new Request(/* needsRaftState= */ false, () -> {}));
  }

  private void addRequest(ReplicaGroup group, Request request) {
    ArrayDeque<Request> requests =
        requestsByGroupId.computeIfAbsent(group.state.groupId, _ -> new ArrayDeque<>(2));
    requests.add(request);
    if (requests.size() == 1) {
      loop.execute(() -> captureGroup(group));
    }
  }

  /** Checkpoints {@code selectedGroups} in turn, and then runs {@code onWritten}. */
  void checkpointGroups(Collection<ReplicaGroup> selectedGroups, Runnable onWritten) {
    checkpointRemaining(new ArrayDeque<>(selectedGroups), Long.MAX_VALUE, _ -> onWritten.run());
  }

  /** Checkpoints the round's groups, and passes on the lowest position that they still need. */
  void checkpointRound(CheckpointSchedule.Round round, LongConsumer onWritten) {
    hasReportedChange = false;
    ArrayDeque<ReplicaGroup> remaining = new ArrayDeque<>(groups);
    remaining.removeIf(group -> !round.containsGroup(group.state.groupId));
    checkpointRemaining(remaining, Long.MAX_VALUE, onWritten);
  }

  private void checkpointRemaining(
      ArrayDeque<ReplicaGroup> remaining, long neededPosition, LongConsumer onWritten) {
    ReplicaGroup group = remaining.poll();
    if (group == null) {
      onWritten.accept(neededPosition);
    } else {
      checkpointGroup(
          group,
          () ->
              checkpointRemaining(
                  remaining, Math.min(neededPosition, group.state.checkpointPosition), onWritten));
    }
  }

  private ArrayDeque<Request> getRequests(ReplicaGroup group) {
    return requireNonNull(requestsByGroupId.get(group.state.groupId));
  }

  private void finishRequest(ReplicaGroup group) {
    ArrayDeque<Request> requests = getRequests(group);
    requests.getFirst().onWritten.run();
    requests.removeFirst();
    if (requests.isEmpty()) {
      requestsByGroupId.remove(group.state.groupId);
    } else {
      loop.execute(() -> captureGroup(group));
    }
  }

  private void captureGroup(ReplicaGroup group) {
    GroupState state = group.state;
    GroupMember member = group.getMember();
    if (!state.isDirty) {
      finishRequest(group);
      return;
    }
    int generation = group.getGeneration();
    state.isDirty = false;
    StateMachine.Checkpoint machineCheckpoint =
        member == null ? null : member.replica.startCheckpoint();
    GroupCheckpoint advanced =
        getRequests(group).getFirst().needsRaftState ? null : state.advanceLastCheckpoint();
    GroupCheckpoint checkpoint = advanced != null ? advanced : state.captureCheckpoint();
    state.isDirty |= advanced != null;
    EntryLocations applied =
        state.entries.locations.copyRange(state.checkpointIndex + 1, state.appliedIndex + 1);
    boolean hasStaleTables = state.hasStaleTables;
    boolean deletesCopies = hasStaleTables && state.areStaleTablesCopies;
    long importPosition = state.importPosition;
    EntryId entryBeforeDamage = state.mayHaveHiddenEntries() ? state.lastEntryBeforeDamage : null;
    state.isDamageStored |= entryBeforeDamage != null;
    boolean isDamageStored = state.isDamageStored;
    Consumer<KeyValueStore.Batch> raftWriter =
        batch -> {
          ReplicationTables.putLocations(batch, state.groupId, applied);
          ReplicationTables.putCheckpoint(batch, state.groupId, checkpoint);
          if (isDamageStored) {
            ReplicationTables.putEntryBeforeDamage(batch, state.groupId, entryBeforeDamage);
          }
        };
    Runnable finish =
        () -> {
          state.checkpointPosition = checkpoint.getLowestNeededPosition();
          state.isDamageStored = entryBeforeDamage != null;
          if (!state.isDamageStored) {
            state.lastEntryBeforeDamage = null;
          }
          if (generation == group.getGeneration()) {
            counters.increment("replication.checkpoint_written");
            state.hasStaleTables = false;
            state.onCheckpointWritten(checkpoint);
            state.entries.removeBefore(state.checkpointIndex + 1 - settings.recentEntryCount());
            if (machineCheckpoint != null && requireNonNull(member).replica.isLoaded()) {
              machineCheckpoint.onWritten();
            }
          }
          finishRequest(group);
        };
    CapturedCheckpoint captured =
        new CapturedCheckpoint(
            group,
            generation,
            () ->
                writeToStore(
                    state.groupId,
                    hasStaleTables,
                    deletesCopies,
                    importPosition,
                    checkpoint.getAppliedIndex(),
                    raftWriter,
                    machineCheckpoint),
            failure -> {
              if (failure.isEmpty()) {
                finish.run();
              } else {
                state.isDirty = true;
                requireNonNull(member).failureHandler.onFailure(failure.get());
                captureGroup(group);
              }
            });
    // The store may become durable at any time, and must never refer to unsynced log records.
    if (advanced != null) {
      counters.increment("replication.checkpoint_skipped_sync");
      queueStoreJob(captured);
    } else {
      group.writer.runWhenDurable(() -> queueStoreJob(captured));
    }
  }

  private void queueStoreJob(CapturedCheckpoint captured) {
    readyCheckpoints.add(captured);
    if (!isStoring) {
      isStoring = true;
      loop.deferWork(this::storeReadyCheckpoints);
    }
  }

  private void storeReadyCheckpoints() {
    List<CapturedCheckpoint> current = new ArrayList<>();
    for (CapturedCheckpoint captured : readyCheckpoints) {
      if (captured.generation == captured.group.getGeneration()) {
        current.add(captured);
      } else {
        captured.group.state.isDirty = true;
        loop.execute(() -> captureGroup(captured.group));
      }
    }
    readyCheckpoints.clear();
    isStoring = !current.isEmpty();
    if (isStoring) {
      loop.runInStoreOrder(
          () -> current.stream().map(captured -> captured.writer.get()).toList(),
          failures -> {
            for (int i = 0; i < current.size(); i++) {
              current.get(i).completion.accept(failures.get(i));
            }
            storeReadyCheckpoints();
          });
    }
  }

  /** Returns the failure of {@code machineCheckpoint}, after which the store is unchanged. */
  private Optional<RuntimeException> writeToStore(
      int groupId,
      boolean hasStaleTables,
      boolean deletesCopies,
      long importPosition,
      long appliedIndex,
      Consumer<KeyValueStore.Batch> raftWriter,
      StateMachine.@Nullable Checkpoint machineCheckpoint) {
    List<byte[]> releasedKeys =
        ReplicationTables.findReleasedLocations(store, groupId, log.getStartPosition());
    Consumer<KeyValueStore.Batch> writer =
        batch -> {
          if (deletesCopies) {
            batch.markRangesAsCopies();
          }
          if (hasStaleTables) {
            ReplicationTables.deleteGroupTables(batch, groupId);
            if (importPosition == GroupState.NO_IMPORT) {
              StagedTables.deleteTables(batch, groupId);
            } else {
              ReplicationTables.putImportPosition(batch, groupId, importPosition);
              ReplicationTables.putSnapshotIndex(batch, groupId, appliedIndex);
            }
          }
          releasedKeys.forEach(batch::delete);
          raftWriter.accept(batch);
          if (machineCheckpoint != null) {
            machineCheckpoint.write(batch);
          }
        };
    try {
      store.write(log.getSpaceLedger().getAccount(Job.LOG_RELEASE), writer);
      return Optional.empty();
    } catch (RuntimeException e) {
      if (machineCheckpoint == null) {
        throw e;
      }
      MachineFailureHandler.rethrowStorageFailure(e);
      return Optional.of(e);
    }
  }
}
