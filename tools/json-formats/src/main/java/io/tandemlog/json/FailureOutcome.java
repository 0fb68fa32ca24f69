package io.tandemlog.json;

import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;

/** What an error says about the records of its request. */
public enum FailureOutcome {
  /** Nothing was or will be written. */
  FAILED,
  /** The records may exist, and the idempotency key prevents a second copy. */
  UNKNOWN_WITH_KEY,
  /** The records may exist, and the same request would write them again. */
  UNKNOWN_WITHOUT_KEY;

  public static FailureOutcome fromError(TandemException error, boolean hasIdempotencyKey) {
    if (error.isOutcomeKnown()) {
      return FAILED;
    }
    return hasIdempotencyKey ? UNKNOWN_WITH_KEY : UNKNOWN_WITHOUT_KEY;
  }

  /** Returns whether the same request may succeed later, and cannot write a duplicate. */
  boolean isRetryable(ErrorCode code) {
    return code.isRetryable() && this != UNKNOWN_WITHOUT_KEY;
  }
}
