package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.replication.CheckpointSchedule.Round;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the position from which recovery replays the log. A round notes the end of the log and
 * checkpoints the groups that its {@link CheckpointSchedule} selects. Some rounds then make the
 * lowest position that all groups cover durable, with one flush of the store.
 */
final class CheckpointRounds {

  private final CheckpointSchedule schedule;

  /** Tasks that wait for a full round. */
  private final List<Runnable> nextRoundCallbacks = new ArrayList<>();

  private @Nullable HostServices services;
  private boolean isRunning;
  private boolean isTimerScheduled;
  private boolean needsFinalCycle;
  private long durableReplayPosition;
  private volatile long triggerPosition;
  private volatile long recoveryPosition;

  CheckpointRounds(
      ReplicationNode node, long replayPosition, long recoveryPosition, long logStartPosition) {

    this.schedule =
        new CheckpointSchedule(
            node.settings, Math.max(replayPosition, logStartPosition), recoveryPosition);
    this.durableReplayPosition = replayPosition;
    this.triggerPosition = schedule.getDuePosition();
    this.recoveryPosition = recoveryPosition;
  }

  long getRecoveryPosition() {
    return recoveryPosition;
  }

  /** Starts rounds as the log grows. Called once, before the other methods that start a round. */
  void start(HostServices host) {
    services = host;
    SharedLog log = host.log;
    if (log.getEndPosition() > durableReplayPosition) {
      noteChange();
    }
    log.addSyncListener(
        () -> {
          if (log.getSyncedPosition() >= triggerPosition) {
            triggerPosition = Long.MAX_VALUE;
            host.loop.execute(this::startRoundIfDue);
          }
        });
  }

  /** Makes sure that every group is checkpointed durably within the checkpoint interval. */
  void noteChange() {
    NodeLoop loop = requireNonNull(services).loop;
    schedule.noteChange(loop.getNanos());
    needsFinalCycle = true;
    loop.deferWork(this::startRoundIfDue);
  }

  /** Checkpoints all groups without pauses, and then runs {@code onDurable}. */
  void requestFullRound(Runnable onDurable) {
    nextRoundCallbacks.add(onDurable);
    requireNonNull(services).loop.deferWork(this::startRoundIfDue);
  }

  private void startRoundIfDue() {
    if (isRunning) {
      return;
    }
    HostServices host = requireNonNull(services);
    long delayNanos = schedule.getDueNanos() - host.loop.getNanos();
    triggerPosition = schedule.getDuePosition();
    if (!nextRoundCallbacks.isEmpty()
        || host.log.getSyncedPosition() >= schedule.getDuePosition()
        || (schedule.hasChanges() && delayNanos <= 0)) {
      startRound();
    } else if (schedule.hasChanges() && !isTimerScheduled) {
      isTimerScheduled = true;
      host.loop.schedule(
          delayNanos,
          () -> {
            isTimerScheduled = false;
            startRoundIfDue();
          });
    }
  }

  private void startRound() {
    isRunning = true;
    triggerPosition = Long.MAX_VALUE;
    HostServices host = requireNonNull(services);
    List<Runnable> callbacks = List.copyOf(nextRoundCallbacks);
    nextRoundCallbacks.clear();
    Round round =
        schedule.startRound(host.log.getEndPosition(), host.loop.getNanos(), !callbacks.isEmpty());
    Runnable endRound =
        () -> {
          isRunning = false;
          // Records that arrived after their slice's turn may be in its groups' checkpoints, and
          // so leave no group changed. One more cycle covers them; age marks must not cause
          // another.
          if (needsFinalCycle
              && !schedule.hasChanges()
              && host.log.getEndPosition() > durableReplayPosition) {
            needsFinalCycle = false;
            schedule.noteChange(host.loop.getNanos());
          }
          callbacks.forEach(Runnable::run);
          startRoundIfDue();
        };
    LongConsumer onWritten =
        neededPosition -> {
          schedule.finishRound(round, Math.min(round.position(), neededPosition));
          if (round.endsWithFlush()) {
            flushStore(host, endRound);
          } else {
            endRound.run();
          }
        };
    host.logSync.requestSync();
    host.logSync
        .createQueue()
        .runWhenSynced(round.position(), () -> host.checkpointer.checkpointRound(round, onWritten));
  }

  private void flushStore(HostServices host, Runnable onFlushed) {
    long replayPosition = schedule.getReplayPosition();
    HostServices.runMaintenance(
        host.loop,
        () -> {
          host.store.write(batch -> ReplicationTables.putReplayPosition(batch, replayPosition));
          host.store.flush();
        },
        () -> {
          host.counters.increment("replication.checkpoint_round");
          durableReplayPosition = replayPosition;
          recoveryPosition = schedule.getNeededPosition();
          onFlushed.run();
        });
  }
}
