package io.tandemlog.http;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.tandemlog.client.TandemException;
import io.tandemlog.json.CommitResultFormat;
import io.tandemlog.json.FailureOutcome;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.util.concurrent.TimeoutException;
import tools.jackson.core.JsonGenerator;

/** Ends a request with an error response. */
final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message may quote a value of many megabytes. */
  private static final int MAX_MESSAGE_LENGTH = 2000;

  private final int statusCode;
  private final ErrorCode code;

  HttpError(HttpResponseStatus status, ErrorCode code, String message) {
    super(
        message.length() > MAX_MESSAGE_LENGTH ? abbreviateMessage(message) : message,
        null,
        false,
        false);
    this.statusCode = status.code();
    this.code = code;
  }

  HttpError(ErrorCode code, String message) {
    this(mapToStatus(code), code, message);
  }

  HttpError(ErrorDetail detail) {
    this(detail.code(), detail.message());
  }

  static HttpError ofInvalidRequest(String message) {
    return new HttpError(ErrorCode.INVALID_REQUEST, message);
  }

  static HttpError fromClientFailure(Throwable failure) {
    if (failure.getCause() instanceof HttpError callbackError) {
      return callbackError;
    }
    TandemException error = TandemException.unwrap(failure);
    if (error.getCause() instanceof TimeoutException) {
      return new HttpError(ErrorCode.UNAVAILABLE, "the node's loops are stopped or busy");
    }
    // The caller has no client: this node closed its own, and another node can serve the request.
    return error.getCode() == ErrorCode.CLIENT_CLOSED
        ? new HttpError(ErrorCode.UNAVAILABLE, "the node has stopped serving this request")
        : new HttpError(error.getCode(), error.getMessage());
  }

  static HttpResponseStatus mapToStatus(ErrorCode code) {
    return switch (code) {
      case INVALID_REQUEST -> HttpResponseStatus.BAD_REQUEST;
      case UNAUTHENTICATED -> HttpResponseStatus.UNAUTHORIZED;
      case PERMISSION_DENIED -> HttpResponseStatus.FORBIDDEN;
      case CONDITION_FAILED -> HttpResponseStatus.CONFLICT;
      case STREAM_CLOSED, STREAM_DELETED, OFFSET_TRIMMED, HISTORY_CHANGED, SNAPSHOT_EXPIRED ->
          HttpResponseStatus.GONE;
      case LIMIT_EXCEEDED -> HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE;
      case KEY_MISMATCH -> HttpResponseStatus.UNPROCESSABLE_ENTITY;
      case QUOTA_EXCEEDED -> HttpResponseStatus.TOO_MANY_REQUESTS;
      case TIMEOUT, EXPIRED -> HttpResponseStatus.GATEWAY_TIMEOUT;
      default ->
          code.isRetryable()
              ? HttpResponseStatus.SERVICE_UNAVAILABLE
              : HttpResponseStatus.INTERNAL_SERVER_ERROR;
    };
  }

  private static String abbreviateMessage(String message) {
    return message.substring(0, message.offsetByCodePoints(0, MAX_MESSAGE_LENGTH / 2)) + "...";
  }

  HttpResponseStatus getStatus() {
    return HttpResponseStatus.valueOf(statusCode);
  }

  ErrorCode getCode() {
    return code;
  }

  void writeFields(JsonGenerator json) {
    writeFields(json, FailureOutcome.FAILED);
  }

  void writeFields(JsonGenerator json, FailureOutcome outcome) {
    CommitResultFormat.writeError(json, outcome, code, String.valueOf(getMessage()));
  }
}
