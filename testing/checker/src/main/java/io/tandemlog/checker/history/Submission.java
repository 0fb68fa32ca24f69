package io.tandemlog.checker.history;

/** One commit call. */
public final class Submission {
  final long clientId;
  final Content content;
  final long startTime;
  long endTime = History.NEVER;
  Outcome outcome = new Outcome.Unknown("no result");
  private final History history;

  Submission(History history, long clientId, Content content) {
    this.history = history;
    this.clientId = clientId;
    this.content = content;
    startTime = history.advanceTime();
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
