package io.tandemlog.checker.history;

/** A broken promise. */
public record Violation(Kind kind, String message) {
  @Override
  public String toString() {
    return kind.promise + " " + kind + ": " + message;
  }

  /** What went wrong, with the promise that forbids it. */
  public enum Kind {
    LOST("P1"),
    CORRUPTED("P1"),
    HALF_VISIBLE("P2"),
    FAILED_BUT_VISIBLE("P2"),
    STALE_READ("P2"),
    FUTURE_READ("P2"),
    TORN_SNAPSHOT("P2"),
    CONDITION_IGNORED("P2"),
    FALSE_ERROR("P2"),
    APPEND_AFTER_DELETE("P2"),
    UNUSED_NAME_DELETED("P2"),
    TIMESTAMP_MISMATCH("P3"),
    UNSORTED_STREAM("P3"),
    SENDER_ORDER("P3"),
    CAUSAL_ORDER("P3"),
    REAL_TIME_ORDER("P3"),
    NOT_CONTIGUOUS("P4"),
    TRIMMED_BUT_VISIBLE("P4"),
    DUPLICATED("P5"),
    WRONG_KEY_RESULT("P5"),
    TOO_MANY_CONNECTIONS("P6"),
    DEMAND_EXCEEDED("P6"),
    NO_PROGRESS("P7"),
    MINORITY_ACKNOWLEDGED("P8");

    private final String promise;

    Kind(String promise) {
      this.promise = promise;
    }
  }
}
