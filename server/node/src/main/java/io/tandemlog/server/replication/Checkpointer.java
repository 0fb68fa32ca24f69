package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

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
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints of one loop's groups, one at a time. Every change of a group's stored Raft
 * state goes through this queue, so no two overlap.
 */
final class Checkpointer {

  private final NodeLoop loop;
  private final SharedLog log;
  private final KeyValueStore store;
  private final Counters counters;
  private final ReplicationSettings settings;
  private final Collection<ReplicaGroup> groups;
  private final CheckpointRounds rounds;
  private final ArrayDeque<Job> jobs = new ArrayDeque<>();
  private boolean hasReportedChange;

  /** A step that needs the stored state to itself until it runs {@code onDone}. */
  interface Job {
    void start(Runnable onDone);
  }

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

  void submit(Job job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      startNextJob();
    }
  }

  /** Writes the group's state, if it changed, and then runs {@code onWritten}. */
  void checkpointGroup(ReplicaGroup group, Runnable onWritten) {
    submit(
        onDone ->
            writeGroup(
                group,
                () -> {
                  onWritten.run();
                  onDone.run();
                }));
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

  private void startNextJob() {
    loop.execute(
        () ->
            jobs.getFirst()
                .start(
                    () -> {
                      jobs.removeFirst();
                      if (!jobs.isEmpty()) {
                        startNextJob();
                      }
                    }));
  }

  private void writeGroup(ReplicaGroup group, Runnable onWritten) {
    GroupState state = group.state;
    GroupMember member = group.getMember();
    if (!state.isDirty) {
      onWritten.run();
      return;
    }
    int generation = group.getGeneration();
    state.isDirty = false;
    StateMachine.Checkpoint machineCheckpoint =
        member == null ? null : member.replica.startCheckpoint();
    GroupCheckpoint checkpoint = state.captureCheckpoint();
    EntryLocations applied =
        state.entries.locations.copyRange(state.checkpointIndex + 1, state.appliedIndex + 1);
    boolean hasStaleTables = state.hasStaleTables;
    long importPosition = state.importPosition;
    Runnable finish =
        () -> {
          state.checkpointPosition = checkpoint.getLowestNeededPosition();
          if (generation == group.getGeneration()) {
            counters.increment("replication.checkpoint_written");
            state.hasStaleTables = false;
            state.onCheckpointWritten(checkpoint);
            state.entries.removeBefore(state.checkpointIndex + 1 - settings.recentEntryCount());
            if (machineCheckpoint != null && requireNonNull(member).replica.isLoaded()) {
              machineCheckpoint.onWritten();
            }
          }
          onWritten.run();
        };
    // The store may become durable at any time, and must never refer to unsynced log records.
    group.writer.runWhenDurable(
        () -> {
          if (generation != group.getGeneration()) {
            state.isDirty = true;
            writeGroup(group, onWritten);
            return;
          }
          loop.runInStoreOrder(
              () ->
                  writeToStore(
                      state.groupId,
                      hasStaleTables,
                      importPosition,
                      checkpoint,
                      applied,
                      machineCheckpoint),
              failure -> {
                if (failure.isEmpty()) {
                  finish.run();
                } else {
                  state.isDirty = true;
                  requireNonNull(member).failureHandler.onFailure(failure.get());
                  writeGroup(group, onWritten);
                }
              });
        });
  }

  /** Returns the failure of {@code machineCheckpoint}, after which the store is unchanged. */
  private Optional<RuntimeException> writeToStore(
      int groupId,
      boolean hasStaleTables,
      long importPosition,
      GroupCheckpoint checkpoint,
      EntryLocations applied,
      StateMachine.@Nullable Checkpoint machineCheckpoint) {
    List<byte[]> releasedKeys =
        ReplicationTables.findReleasedLocations(store, groupId, log.getStartPosition());
    Consumer<KeyValueStore.Batch> writer =
        batch -> {
          if (hasStaleTables) {
            ReplicationTables.deleteGroupTables(batch, groupId);
            if (importPosition == GroupState.NO_IMPORT) {
              StagedTables.deleteTables(batch, groupId);
            } else {
              ReplicationTables.putImportPosition(batch, groupId, importPosition);
              ReplicationTables.putSnapshotIndex(batch, groupId, checkpoint.getAppliedIndex());
            }
          }
          releasedKeys.forEach(batch::delete);
          ReplicationTables.putLocations(batch, groupId, applied);
          ReplicationTables.putCheckpoint(batch, groupId, checkpoint);
          if (machineCheckpoint != null) {
            machineCheckpoint.write(batch);
          }
        };
    try {
      store.write(writer);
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
