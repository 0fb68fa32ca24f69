package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import org.jspecify.annotations.Nullable;

/** A failed operation: its cause, whether to retry, and whether anything may have been written. */
public final class TandemException extends RuntimeException {
  /** The condition of the {@code ABORTED} of a sender that waits for dropped transactions. */
  public static final String STOPPED_SENDER_CONDITION = "stopped_sender";

  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final boolean isOutcomeKnown;
  private final String stream;
  private final String condition;
  private final long actualValue;
  private final transient @Nullable CommitResult originalResult;

  TandemException(
      ErrorDetail detail, boolean isOutcomeKnown, @Nullable CommitResult originalResult) {
    this(detail, isOutcomeKnown, originalResult, null);
  }

  private TandemException(
      ErrorDetail detail,
      boolean isOutcomeKnown,
      @Nullable CommitResult originalResult,
      @Nullable Throwable cause) {
    // The stack of the event loop says nothing about the caller, and overload creates many errors.
    super(detail.message(), cause, false, false);
    this.code = detail.code();
    this.isOutcomeKnown = isOutcomeKnown;
    this.stream = detail.stream();
    this.condition = detail.condition();
    this.actualValue = detail.actualValue();
    this.originalResult = originalResult;
  }

  static TandemException ofFailure(ErrorDetail detail) {
    return new TandemException(detail, true, null);
  }

  static TandemException ofFailure(ErrorCode code, String message) {
    return ofFailure(ErrorDetail.of(code, message));
  }

  static TandemException ofUnknownOutcome(ErrorCode code, String message) {
    return new TandemException(ErrorDetail.of(code, message), false, null);
  }

  /** Returns the timeout of a transaction that is still sent, with its last error as the cause. */
  static TandemException ofPendingCommit(String message, @Nullable ErrorDetail lastError) {
    TandemException cause = lastError == null ? null : new TandemException(lastError, false, null);
    return new TandemException(ErrorDetail.of(ErrorCode.TIMEOUT, message), false, null, cause);
  }

  static TandemException ofHandlerFailure(String stream, Throwable cause) {
    String message = "the handler of stream \"" + stream + "\" threw " + cause;
    return new TandemException(
        new ErrorDetail(ErrorCode.UNKNOWN, message, stream, "", 0), true, null, cause);
  }

  /**
   * Returns the {@code TandemException} among the causes of {@code error}, for example of a {@code
   * CompletionException}. Any other error is wrapped with the code {@code UNKNOWN}.
   */
  public static TandemException unwrap(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof TandemException typed) {
        return typed;
      }
    }
    return new TandemException(
        ErrorDetail.of(ErrorCode.UNKNOWN, error.toString()), false, null, error);
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns whether the same call may succeed later. */
  public boolean isRetryable() {
    return code.isRetryable();
  }

  /** Returns true if nothing was or will be written ("failed"), false if it may be ("unknown"). */
  public boolean isOutcomeKnown() {
    return isOutcomeKnown;
  }

  /** Returns whether it ends a follow that has had the stream's last record. */
  public boolean isEndOfStream() {
    return code == ErrorCode.STREAM_CLOSED || code == ErrorCode.STREAM_DELETED;
  }

  /** Returns the stream concerned, or an empty string. */
  public String getStream() {
    return stream;
  }

  /**
   * Returns {@code expected_offset}, {@code cursor:NAME}, {@code idempotency_key}, {@link
   * #STOPPED_SENDER_CONDITION} or "".
   */
  public String getCondition() {
    return condition;
  }

  /** Returns the value that the condition found, or the first offset for a trimmed offset. */
  public long getActualValue() {
    return actualValue;
  }

  /** For {@code KEY_MISMATCH}, returns the result of the transaction that has used the key. */
  public @Nullable CommitResult getOriginalResult() {
    return originalResult;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }

  @Override
  public String getLocalizedMessage() {
    return code + ": " + getMessage();
  }
}
