package io.tandemlog.server.partition.commit;

import io.tandemlog.protocol.transport.Timer;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.partition.state.LiveTransactions;
import io.tandemlog.server.partition.state.Rows;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Brings a leader to a state without live transactions, and then logs its split. So no transaction
 * is prepared in a parent and finished in a child. Meanwhile it refuses new ones retryably.
 */
final class SplitDrain {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final Overlay overlay;
  private final Admission admission;
  private final InDoubtResolver resolver;
  private final PartitionSplit split;
  private final Runnable onSealed;
  private final Timer stepTimer;
  private long deadlineNanos;
  private long nextStartNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** {@code onSealed} must close the leader. */
  SplitDrain(
      Overlay overlay,
      Admission admission,
      InDoubtResolver resolver,
      PartitionSplit split,
      Runnable onSealed) {
    this.overlay = overlay;
    this.admission = admission;
    this.resolver = resolver;
    this.split = split;
    this.onSealed = onSealed;
    stepTimer = overlay.timers.createTimer(this::runStep);
    nextStartNanos = overlay.getNanos();
  }

  /** Starts a drain if one is due and can succeed. Returns what the split waits for. */
  String startIfPossible() {
    String obstacle = findObstacle();
    if (obstacle != null) {
      return obstacle;
    } else if (overlay.getNanos() - nextStartNanos < 0) {
      return "another attempt, because its transactions did not finish in time";
    }
    start();
    return "its transactions to finish";
  }

  /** Starts a drain, unless one is running. */
  void start() {
    if (!admission.isDraining) {
      overlay.countEvent("split.drain_started");
      admission.isDraining = true;
      deadlineNanos = overlay.getNanos() + TIMEOUT_NANOS + overlay.estimateLifetimeNanos();
      stepTimer.scheduleWithin(0);
    }
  }

  private @Nullable String findObstacle() {
    if (admission.isAnyDiskFull()) {
      return "space on a replica's nearly full disk";
    }
    for (Attempt attempt : overlay.listAttempts()) {
      int peer = attempt.isAborted() ? -1 : overlay.findLeaderlessPeer(attempt);
      if (peer >= 0) {
        return "a transaction with partition " + peer + ", which has no leader";
      }
    }
    return null;
  }

  private void runStep() {
    if (overlay.getNanos() - deadlineNanos >= 0) {
      overlay.countEvent("split.drain_timed_out");
      admission.isDraining = false;
      nextStartNanos = overlay.getNanos() + backoffNanos;
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
    } else if (isDrained()
        && overlay.replica.proposeSplit(
            split, point -> Rows.encodeSplitEntry(overlay.state, point))) {
      // Rows that are not proposed yet are dropped, as at the end of any leadership.
      overlay.countEvent("split.proposed");
      onSealed.run();
    } else {
      stepTimer.scheduleWithin(STEP_NANOS);
      resolver.expediteAttempts();
      overlay.entries.commitRows(() -> {});
    }
  }

  /**
   * The applied rows have the result of every id that has had a PREPARE row and is not obsolete.
   */
  private boolean isDrained() {
    LiveTransactions live = overlay.state.getTransactions();
    return live.getCount() == 0 && live.getNextOrdinal() == overlay.recentAttempts.getNextOrdinal();
  }
}
