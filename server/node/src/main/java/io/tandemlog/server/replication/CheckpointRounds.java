package io.tandemlog.server.replication;

import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.replication.store.CheckpointSchedule;
import io.tandemlog.server.replication.store.CheckpointSchedule.Round;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Moves the position from which recovery replays the log. A round notes the end of the log and
 * checkpoints the groups that its {@link CheckpointSchedule} selects. Some rounds then make the
 * lowest position that all groups cover durable, with one flush of the store. It runs on loop 0.
 */
final class CheckpointRounds {
  private static final long START_POLL_NANOS = 50_000_000;

  private final ReplicationNode node;
  private final CheckpointSchedule schedule;

  /** Tasks that wait for a full round. */
  private final List<Runnable> nextRoundCallbacks = new ArrayList<>();

  private boolean isRunning;
  private boolean isTimerScheduled;
  private boolean needsFinalCycle;
  private volatile long durableReplayPosition;
  private volatile long triggerPosition;
  private volatile long recoveryPosition;

  CheckpointRounds(
      ReplicationNode node, long replayPosition, long recoveryPosition, long logStartPosition) {
    this.node = node;
    this.schedule =
        new CheckpointSchedule(
            node.settings, Math.max(replayPosition, logStartPosition), recoveryPosition);
    this.durableReplayPosition = replayPosition;
    this.triggerPosition = schedule.getDuePosition();
    this.recoveryPosition = recoveryPosition;
  }

  long getDurableReplayPosition() {
    return durableReplayPosition;
  }

  long getRecoveryPosition() {
    return recoveryPosition;
  }

  /** Starts rounds as the log grows. Called once, on loop 0. */
  void watchLog(HostServices control) {
    SharedLog log = control.log;
    if (log.getEndPosition() > durableReplayPosition) {
      noteChange(control.loop);
    }
    log.addSyncListener(
        () -> {
          if (log.getSyncedPosition() >= triggerPosition) {
            triggerPosition = Long.MAX_VALUE;
            runOnControlLoop(control.loop, this::startRoundIfDue);
          }
        });
  }

  /** Makes sure that every group is checkpointed durably within the checkpoint interval. */
  void noteChange(NodeLoop caller) {
    runOnControlLoop(
        caller,
        hosts -> {
          schedule.noteChange(hosts.getFirst().loop.getNanos());
          needsFinalCycle = true;
          startRoundIfDue(hosts);
        });
  }

  /** Checkpoints all groups without pauses, and then runs {@code onDurable} on {@code caller}. */
  void requestFullRound(NodeLoop caller, Runnable onDurable) {
    runOnControlLoop(
        caller,
        hosts -> {
          nextRoundCallbacks.add(() -> caller.execute(onDurable));
          startRoundIfDue(hosts);
        });
  }

  /** Runs {@code task} on loop 0, once all loops have started. Thread-safe. */
  private void runOnControlLoop(NodeLoop caller, Consumer<List<HostServices>> task) {
    List<HostServices> hosts = node.getStartedHosts();
    if (hosts.size() < node.getLoopCount()) {
      caller.execute(() -> caller.schedule(START_POLL_NANOS, () -> runOnControlLoop(caller, task)));
    } else {
      hosts.getFirst().loop.execute(() -> task.accept(hosts));
    }
  }

  private void startRoundIfDue(List<HostServices> hosts) {
    if (isRunning) {
      return;
    }
    HostServices control = hosts.getFirst();
    long delayNanos = schedule.getDueNanos() - control.loop.getNanos();
    triggerPosition = schedule.getDuePosition();
    if (!nextRoundCallbacks.isEmpty()
        || control.log.getSyncedPosition() >= schedule.getDuePosition()
        || (schedule.hasChanges() && delayNanos <= 0)) {
      startRound(hosts);
    } else if (schedule.hasChanges() && !isTimerScheduled) {
      isTimerScheduled = true;
      control.loop.schedule(
          delayNanos,
          () -> {
            isTimerScheduled = false;
            startRoundIfDue(hosts);
          });
    }
  }

  private void startRound(List<HostServices> hosts) {
    isRunning = true;
    triggerPosition = Long.MAX_VALUE;
    HostServices control = hosts.getFirst();
    List<Runnable> callbacks = List.copyOf(nextRoundCallbacks);
    nextRoundCallbacks.clear();
    Round round =
        schedule.startRound(
            control.log.getEndPosition(), control.loop.getNanos(), !callbacks.isEmpty());
    Runnable endRound =
        () -> {
          isRunning = false;
          // Records that arrived after their slice's turn may be in its groups' checkpoints, and
          // so leave no group changed. One more cycle covers them; age marks must not cause
          // another.
          if (needsFinalCycle
              && !schedule.hasChanges()
              && control.log.getEndPosition() > durableReplayPosition) {
            needsFinalCycle = false;
            schedule.noteChange(control.loop.getNanos());
          }
          callbacks.forEach(Runnable::run);
          startRoundIfDue(hosts);
        };
    LongConsumer onWritten =
        neededPosition -> {
          schedule.finishRound(round, neededPosition);
          if (round.endsWithFlush()) {
            flushStore(control, endRound);
          } else {
            endRound.run();
          }
        };
    control.logSync.requestSync();
    control
        .logSync
        .createQueue()
        .runWhenSynced(
            round.position(), () -> visitHost(hosts, 0, round, round.position(), onWritten));
  }

  private void flushStore(HostServices control, Runnable onFlushed) {
    long replayPosition = schedule.getReplayPosition();
    HostServices.runMaintenance(
        control.loop,
        () -> {
          control.store.write(
              Exemption.FIXED_SIZE,
              batch -> ReplicationTables.putReplayPosition(batch, replayPosition));
          control.store.flush();
        },
        () -> {
          control.counters.increment("replication.checkpoint_round");
          durableReplayPosition = replayPosition;
          recoveryPosition = schedule.getNeededPosition();
          onFlushed.run();
        });
  }

  private static void visitHost(
      List<HostServices> hosts,
      int loopIndex,
      Round round,
      long neededPosition,
      LongConsumer onWritten) {
    if (loopIndex == hosts.size()) {
      hosts.getFirst().loop.execute(() -> onWritten.accept(neededPosition));
      return;
    }
    HostServices host = hosts.get(loopIndex);
    host.loop.execute(
        () ->
            host.checkpointer.checkpointRound(
                round,
                position ->
                    visitHost(
                        hosts,
                        loopIndex + 1,
                        round,
                        Math.min(neededPosition, position),
                        onWritten)));
  }
}
