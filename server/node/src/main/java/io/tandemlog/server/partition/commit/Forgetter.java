package io.tandemlog.server.partition.commit;

import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.TransactionResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Removes settled attempts from the overlay, and logs the low-water mark that frees them on every
 * replica. One whose client may still repeat it leaves a RESULT row.
 */
final class Forgetter {
  /** The mark passes every attempt of this age. An idle client sends its promise before then. */
  private static final long MAX_RECENT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** It passes those of this age too, if at most one in {@link #STRAGGLER_RATIO} remains. */
  private static final long STRAGGLER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int STRAGGLER_RATIO = 16;

  private final Overlay overlay;
  private final LongArrayList keptOrdinals = new LongArrayList();
  private final LongArrayList releasedOrdinals = new LongArrayList();

  /** The ordinal after that of the last attempt that a sweep has seen. */
  private long endOrdinal;

  private long mark;
  private long loggedMark;

  Forgetter(Overlay overlay) {
    this.overlay = overlay;
    mark = overlay.state.getTransactions().getMark();
    loggedMark = mark;
    endOrdinal = mark;
  }

  /** Forgets the recent attempts that need no row, and passes the others to {@code reviewer}. */
  void sweepRecentAttempts(long nowNanos, Consumer<Attempt> reviewer) {
    ArrayDeque<Attempt> recent = overlay.recentAttempts;
    int stragglerCount = 0;
    long firstYoungOrdinal = Long.MAX_VALUE;
    for (int i = 0, count = recent.size(); i < count; i++) {
      if (i % AttemptPrefetcher.CAPACITY == 0) {
        overlay.prefetcher.loadFirst(recent);
      }
      Attempt attempt = recent.remove();
      endOrdinal = Math.max(endOrdinal, attempt.ordinal + 1);
      boolean isYoung = nowNanos - attempt.startNanos < STRAGGLER_NANOS;
      firstYoungOrdinal =
          isYoung ? Math.min(firstYoungOrdinal, attempt.ordinal) : firstYoungOrdinal;
      if (!tryForget(attempt, /* mayLogResult= */ false)) {
        recent.add(attempt);
        stragglerCount += isYoung ? 0 : 1;
        reviewer.accept(attempt);
      }
    }
    // Passing an attempt costs every replica several objects. In an overload all attempts are
    // slow, and that cost would prolong it.
    boolean areStragglersFew =
        (long) stragglerCount * STRAGGLER_RATIO <= Math.min(firstYoungOrdinal, endOrdinal) - mark;
    advanceMark(nowNanos, areStragglersFew ? STRAGGLER_NANOS : MAX_RECENT_NANOS);
  }

  /** Passes the attempts of at least {@code minAgeNanos}. Those that stay live get a deadline. */
  private void advanceMark(long nowNanos, long minAgeNanos) {
    ArrayDeque<Attempt> recent = overlay.recentAttempts;
    while (!recent.isEmpty() && nowNanos - recent.element().startNanos >= minAgeNanos) {
      Attempt attempt = recent.remove();
      if (!tryForget(attempt, /* mayLogResult= */ true)) {
        attempt.isKept = true;
        keptOrdinals.add(attempt.ordinal);
        overlay.timeouts.setDeadline(attempt, nowNanos);
        if (overlay.watermarks.isDurable(attempt)) {
          // The coordinator asks first. Its query also answers the participant's.
          attempt.nextQueryNanos =
              nowNanos + (attempt.isCoordinator() ? 0 : Timeouts.RECOVERY_NANOS);
        }
      }
    }
    mark = recent.isEmpty() ? endOrdinal : recent.element().ordinal;
  }

  /** Returns whether the prepared attempt has stopped being live. */
  boolean tryForget(Attempt attempt, boolean mayLogResult) {
    if (!overlay.watermarks.isSettled(attempt)) {
      return false;
    }
    if (overlay.state.getClients().isObsolete(attempt, attempt.submitMicros)) {
      overlay.removeAttempt(attempt);
    } else if (mayLogResult
        && (!attempt.isCoordinator() || attempt.isAborted() || attempt.isComplete())) {
      logResult(attempt);
    } else {
      return false;
    }
    if (attempt.isKept) {
      attempt.isKept = false;
      releasedOrdinals.add(attempt.ordinal);
    }
    return true;
  }

  /** Adds a MARK row, if any attempt has been forgotten or kept since the last one. */
  void logMark() {
    if (mark > loggedMark || !releasedOrdinals.isEmpty()) {
      Rows.writeMark(
          overlay.entries.addRow(),
          mark,
          keptOrdinals.toLongArray(),
          releasedOrdinals.toLongArray());
      loggedMark = mark;
      keptOrdinals.clear();
      releasedOrdinals.clear();
    }
  }

  private void logResult(Attempt attempt) {
    Rows.writeResult(
        overlay.entries.addRow(),
        attempt.getClientId(),
        new TransactionResult(
            attempt.getSequence(),
            attempt.submitMicros,
            attempt.createVote(),
            attempt.getResultOffsets()));
    // Until the row is applied, only the attempt shows that the id is known.
    overlay.entries.whenApplied(() -> overlay.removeAttempt(attempt));
  }
}
