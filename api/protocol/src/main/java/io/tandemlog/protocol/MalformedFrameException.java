package io.tandemlog.protocol;

/** Input that violates the wire format. It closes the connection that carried it. */
public final class MalformedFrameException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedFrameException(String message) {
    super(message);
  }
}
