package io.tandemlog.server.kernel;

/**
 * A message body that cannot be decoded. It ends the session with the sender, whereas any other
 * exception of a handler stops the node. It may be thrown only before the message has any effect.
 */
public final class MalformedMessageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedMessageException(String message) {
    super(message);
  }

  MalformedMessageException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
