package io.tandemlog.checker.history;

import org.jspecify.annotations.Nullable;

/** One commit call. */
public final class Submission {
  final long clientId;
  final Content content;
  final long startTime;
  long endTime = History.NEVER;
  Outcome outcome = new Outcome.Unknown("no result");

  /** The object that was committed, if the recorder names it. */
  @Nullable Object transaction;

  /** Whether the client held the transaction when the call returned. */
  boolean isAccepted;

  boolean hasFinalError;
  private final History history;

  Submission(History history, long clientId, Content content) {
    this.history = history;
    this.clientId = clientId;
    this.content = content;
    startTime = history.advanceTime();
  }

  /** Names the committed object, so that its retries must keep its position. */
  public void setTransaction(Object transaction, boolean isAccepted) {
    this.transaction = transaction;
    this.isAccepted = isAccepted;
  }

  /** Records that the call's error is not retryable. */
  public void markFinalError() {
    hasFinalError = true;
  }

  public void finish(Outcome outcome) {
    this.outcome = outcome;
    endTime = history.advanceTime();
  }

  boolean isFailed() {
    return !(outcome instanceof Outcome.Committed || outcome instanceof Outcome.Unknown);
  }

  @Override
  public String toString() {
    return "submission of %s by client %x at time %d (%s)"
        .formatted(content, clientId, startTime, outcome);
  }
}
