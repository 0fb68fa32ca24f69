package io.tandemlog.server.replication;

import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Moves the position from which recovery replays the log. A round notes the end of the log,
 * checkpoints every group in turn, and then makes that position durable with one flush of the
 * store. It runs on loop 0.
 */
final class CheckpointRounds {
  private static final long START_POLL_NANOS = 50_000_000;

  private final ReplicationNode node;
  private final List<Runnable> nextRoundCallbacks = new ArrayList<>();
  private boolean isRunning;
  private long durableReplayPosition;
  private volatile long triggerPosition;
  private volatile long recoveryPosition;

  CheckpointRounds(ReplicationNode node, long replayPosition, long recoveryPosition) {
    this.node = node;
    this.durableReplayPosition = replayPosition;
    this.triggerPosition = replayPosition + node.settings.checkpointBytes();
    this.recoveryPosition = recoveryPosition;
  }

  long getRecoveryPosition() {
    return recoveryPosition;
  }

  /** Starts rounds as the log grows. Called once, on loop 0. */
  void watchLog(HostServices control) {
    NodeLoop loop = control.loop;
    SharedLog log = control.log;
    scheduleRoundIfBehind(control);
    log.addSyncListener(
        () -> {
          if (log.getSyncedPosition() >= triggerPosition) {
            triggerPosition = Long.MAX_VALUE;
            loop.execute(() -> requestRound(loop, null));
          }
        });
  }

  /**
   * Starts a round unless one is running. With {@code onDurable}, a round that starts after this
   * call is certain, and the task runs after it on {@code caller}.
   */
  void requestRound(NodeLoop caller, @Nullable Runnable onDurable) {
    List<HostServices> hosts = node.getStartedHosts();
    if (hosts.size() < node.getLoopCount()) {
      caller.schedule(START_POLL_NANOS, () -> requestRound(caller, onDurable));
      return;
    }
    hosts
        .getFirst()
        .loop
        .execute(
            () -> {
              if (onDurable != null) {
                nextRoundCallbacks.add(() -> caller.execute(onDurable));
              }
              if (!isRunning) {
                startRound(hosts);
              }
            });
  }

  /** Covers records that arrived during a round: their groups may already be checkpointed. */
  private void scheduleRoundIfBehind(HostServices control) {
    if (control.log.getEndPosition() > durableReplayPosition) {
      control.checkpointer.noteChange();
    }
  }

  private void startRound(List<HostServices> hosts) {
    isRunning = true;
    HostServices control = hosts.getFirst();
    List<Runnable> callbacks = List.copyOf(nextRoundCallbacks);
    nextRoundCallbacks.clear();
    long replayPosition = control.log.getEndPosition();
    LongConsumer finish =
        neededPosition ->
            HostServices.runMaintenance(
                control.loop,
                () -> {
                  control.store.write(
                      batch -> ReplicationTables.putReplayPosition(batch, replayPosition));
                  control.store.flush();
                },
                () -> {
                  control.counters.increment("replication.checkpoint_round");
                  durableReplayPosition = replayPosition;
                  recoveryPosition = neededPosition;
                  triggerPosition = replayPosition + node.settings.checkpointBytes();
                  isRunning = false;
                  scheduleRoundIfBehind(control);
                  callbacks.forEach(Runnable::run);
                  if (!nextRoundCallbacks.isEmpty()) {
                    startRound(hosts);
                  }
                });
    control.logSync.requestSync();
    control
        .logSync
        .createQueue()
        .runWhenSynced(replayPosition, () -> visitHost(hosts, 0, replayPosition, finish));
  }

  private static void visitHost(
      List<HostServices> hosts, int loopIndex, long neededPosition, LongConsumer finish) {
    if (loopIndex == hosts.size()) {
      hosts.getFirst().loop.execute(() -> finish.accept(neededPosition));
      return;
    }
    HostServices host = hosts.get(loopIndex);
    host.loop.execute(
        () ->
            host.checkpointer.checkpointAllGroups(
                position ->
                    visitHost(hosts, loopIndex + 1, Math.min(neededPosition, position), finish)));
  }
}
