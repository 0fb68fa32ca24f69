package io.tandemlog.json;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import tools.jackson.core.JsonGenerator;

/** Writes the JSON fields of a transaction's outcome. */
public final class CommitResultFormat {
  private CommitResultFormat() {}

  public static void writeCommitted(JsonGenerator json, CommitResult result) {
    writeCommitted(json, result.isDuplicate(), result.getTimestamp(), result.getOffsets());
  }

  public static void writeCommitted(
      JsonGenerator json, boolean isDuplicate, long timestamp, long[] offsets) {
    json.writeStringProperty("status", "committed");
    json.writeBooleanProperty("duplicate", isDuplicate);
    writePosition(json, timestamp, offsets);
  }

  public static void writeFailure(
      JsonGenerator json, TandemException error, boolean hasIdempotencyKey) {
    writeError(
        json,
        FailureOutcome.fromError(error, hasIdempotencyKey),
        error.getCode(),
        error.getMessage());
    if (!error.getStream().isEmpty()) {
      json.writeStringProperty("stream", error.getStream());
    }
    if (!error.getCondition().isEmpty()) {
      json.writeStringProperty("condition", error.getCondition());
    }
    if (error.getCode() == ErrorCode.CONDITION_FAILED && !isActualValueHidden(error)) {
      JsonNumbers.writeExactProperty(json, "actual", error.getActualValue());
    }
    CommitResult original = error.getOriginalResult();
    if (original != null) {
      json.writeObjectPropertyStart("original");
      writePosition(json, original.getTimestamp(), original.getOffsets());
      json.writeEndObject();
    }
  }

  public static void writeError(
      JsonGenerator json, FailureOutcome outcome, ErrorCode code, String message) {
    json.writeStringProperty("status", outcome == FailureOutcome.FAILED ? "failed" : "unknown");
    json.writeStringProperty("error", code.name());
    json.writeBooleanProperty("retryable", outcome.isRetryable(code));
    json.writeStringProperty("message", message);
  }

  /** A cursor that really has the hidden marker's value is named in the message. */
  private static boolean isActualValueHidden(TandemException error) {
    return error.getActualValue() == ErrorDetail.HIDDEN_VALUE
        && !error.getMessage().contains(Long.toString(ErrorDetail.HIDDEN_VALUE));
  }

  private static void writePosition(JsonGenerator json, long timestamp, long[] offsets) {
    json.writeStringProperty("timestamp", Long.toString(timestamp));
    json.writeName("offsets");
    json.writeArray(offsets, 0, offsets.length);
  }
}
