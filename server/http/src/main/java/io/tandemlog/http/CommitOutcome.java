package io.tandemlog.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemException;
import io.tandemlog.json.CommitResultFormat;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.protocol.ErrorCode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The response to one transaction. {@code result} is null unless the transaction is committed. */
record CommitOutcome(
    HttpResponseStatus status, @Nullable CommitResult result, Consumer<JsonGenerator> fieldWriter) {
  static CommitOutcome fromError(HttpError error, FailureOutcome outcome) {
    return new CommitOutcome(error.getStatus(), null, json -> error.writeFields(json, outcome));
  }

  static CommitOutcome fromResult(CommitResult result, @Nullable Throwable failure) {
    if (failure == null) {
      return new CommitOutcome(
          HttpResponseStatus.OK, result, json -> CommitResultFormat.writeCommitted(json, result));
    }
    TandemException error = TandemException.unwrap(failure);
    // A keyed transaction stays pending at its timeout, but only an operator ends this refusal.
    if (error.getCause() instanceof TandemException cause
        && cause.getCode() == ErrorCode.DISK_FULL) {
      return fromError(
          new HttpError(ErrorCode.DISK_FULL, error.getMessage()), FailureOutcome.UNKNOWN_WITH_KEY);
    }
    HttpError httpError = HttpError.fromClientFailure(error);
    return error.getCode() == ErrorCode.CLIENT_CLOSED
        ? fromError(httpError, FailureOutcome.fromError(error, /* hasIdempotencyKey= */ true))
        : new CommitOutcome(
            httpError.getStatus(),
            null,
            json -> CommitResultFormat.writeFailure(json, error, /* hasIdempotencyKey= */ true));
  }
}
