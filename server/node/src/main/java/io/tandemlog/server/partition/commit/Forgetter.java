package io.tandemlog.server.partition.commit;

import io.tandemlog.server.partition.state.ClientTable;
import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.TransactionResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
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
  private final RecentAttempts recent;
  private final LongArrayList keptOrdinals = new LongArrayList();
  private final LongArrayList releasedOrdinals = new LongArrayList();

  private long loggedMark;

  /** Keeps the compiler from removing the loads of a prefetch. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  Forgetter(Overlay overlay) {
    this.overlay = overlay;
    recent = overlay.recentAttempts;
    loggedMark = recent.getMark();
  }

  /**
   * Forgets the recent attempts that need no row, and passes those whose timeout can have expired
   * to {@code reviewer}. It reads no other attempt.
   */
  void sweepRecentAttempts(long nowNanos, Consumer<Attempt> reviewer) {
    ClientTable clients = overlay.state.getClients();
    List<Attempt> lateAttempts = new ArrayList<>();
    List<Attempt> forgottenAttempts = new ArrayList<>();
    int stragglerCount = 0;
    int oldCount = 0;
    for (long ordinal = recent.getMark(); ordinal < recent.getNextOrdinal(); ordinal++) {
      Attempt attempt = recent.getAttempt(ordinal);
      long ageNanos = nowNanos - recent.getStartNanos(ordinal);
      oldCount += ageNanos >= STRAGGLER_NANOS ? 1 : 0;
      if (attempt == null) {
        continue;
      }
      if (overlay.watermarks.isRecordSettled(ordinal)
          && clients.hasFinished(recent.getClientId(ordinal), recent.getSequence(ordinal))) {
        forgottenAttempts.add(attempt);
        recent.removeAttempt(ordinal);
        continue;
      }
      stragglerCount += ageNanos >= STRAGGLER_NANOS ? 1 : 0;
      boolean hasAllRows = recent.getFinalEntry(ordinal) != Attempt.UNKNOWN_ENTRY;
      if (ageNanos >= (hasAllRows ? Timeouts.RECOVERY_NANOS : Timeouts.LATE_VOTE_NANOS)) {
        checksum += attempt.prefetchFields();
        lateAttempts.add(attempt);
      }
    }
    overlay.memory.releaseAttempts(forgottenAttempts);
    for (Attempt attempt : lateAttempts) {
      if (tryForget(attempt, /* mayLogResult= */ false)) {
        stragglerCount--;
      } else {
        reviewer.accept(attempt);
      }
    }
    // Passing an attempt costs every replica several objects. In an overload all attempts are
    // slow, and that cost would prolong it.
    boolean areStragglersFew = (long) stragglerCount * STRAGGLER_RATIO <= oldCount;
    advanceMark(nowNanos, areStragglersFew ? STRAGGLER_NANOS : MAX_RECENT_NANOS);
  }

  /** Passes the attempts of at least {@code minAgeNanos} whose PREPARE is committed. */
  void advanceMark(long nowNanos, long minAgeNanos) {
    long mark = recent.getMark();
    for (; mark < recent.getNextOrdinal(); mark++) {
      Attempt attempt = recent.getAttempt(mark);
      if (attempt != null) {
        if (nowNanos - attempt.startNanos < minAgeNanos || !attempt.isCommitHandled) {
          break;
        }
        recent.removeAttempt(mark);
        overlay.addToMap(attempt);
        if (!tryForget(attempt, /* mayLogResult= */ true)) {
          keepAttempt(attempt, nowNanos);
        }
      }
    }
    recent.raiseMark(mark);
  }

  private void keepAttempt(Attempt attempt, long nowNanos) {
    attempt.isKept = true;
    keptOrdinals.add(attempt.ordinal);
    overlay.timeouts.setDeadline(attempt, nowNanos);
    if (overlay.watermarks.isDurable(attempt)) {
      // The coordinator asks first. Its query also answers the participant's.
      attempt.nextQueryNanos = nowNanos + (attempt.isCoordinator() ? 0 : Timeouts.RECOVERY_NANOS);
    } else if (!attempt.isInherited) {
      overlay.watermarks.addOlderAttempt(attempt);
    }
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
    long mark = recent.getMark();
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
    if (attempt.isCoordinator() && attempt.getResultOffsets().length > 0) {
      // A later recovery may void the offsets. A result without offsets keeps the PREPARE's number,
      // which tells whether a recovery can be the reason for their absence.
      attempt.recoveryNumber = attempt.getCompletionNumber(overlay.entries.getRecoveryNumber());
    }
    Rows.writeResult(
        overlay.entries.addRow(),
        attempt.getClientId(),
        new TransactionResult(
            attempt.getSequence(),
            attempt.submitMicros,
            attempt.createVote(),
            attempt.getResultOffsets()),
        /* watermark= */ 0);
    // Until the row is applied, only the attempt shows that the id is known.
    overlay.entries.whenApplied(() -> overlay.removeAttempt(attempt));
  }
}
