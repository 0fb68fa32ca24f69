package io.tandemlog.server.partition.commit;

import io.tandemlog.server.partition.state.Rows;
import io.tandemlog.server.partition.state.TransactionResult;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Removes settled attempts from the overlay, and logs the low-water mark that frees them on every
 * replica. One whose client may still repeat it leaves a RESULT row.
 */
final class Forgetter {
  private final Overlay overlay;
  private final LongArrayList keptOrdinals = new LongArrayList();
  private final LongArrayList releasedOrdinals = new LongArrayList();
  private long mark;
  private long loggedMark;

  Forgetter(Overlay overlay) {
    this.overlay = overlay;
    mark = overlay.state.getTransactions().getMark();
    loggedMark = mark;
  }

  /**
   * Moves the mark past the attempts that can be forgotten without a row, and past all that were
   * prepared by {@code latestStartNanos}. Those that stay live get an expired deadline.
   */
  void advanceMark(long latestStartNanos) {
    for (int count = 0; !overlay.recentAttempts.isEmpty(); count++) {
      if (count % AttemptPrefetcher.CAPACITY == 0) {
        overlay.prefetcher.loadFirst(overlay.recentAttempts);
      }
      Attempt attempt = overlay.recentAttempts.element();
      boolean isOld = latestStartNanos - attempt.startNanos >= 0;
      if (!tryForget(attempt, /* mayLogResult= */ isOld)) {
        if (!isOld) {
          return;
        }
        attempt.isKept = true;
        keptOrdinals.add(attempt.ordinal);
        overlay.timeouts.setDeadline(attempt, attempt.startNanos);
      }
      overlay.recentAttempts.remove();
      mark = attempt.ordinal + 1;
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
