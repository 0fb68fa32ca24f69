package io.tandemlog.json;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ErrorCode;

/** A line of {@code commit} input that is not a transaction. */
public final class MalformedLineException extends Exception {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  MalformedLineException(String message) {
    this(ErrorCode.INVALID_REQUEST, message);
  }

  public MalformedLineException(ErrorCode code, String message) {
    super(message, null, false, false);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
