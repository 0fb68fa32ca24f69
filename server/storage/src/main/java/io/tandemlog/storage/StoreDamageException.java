package io.tandemlog.storage;

/** A part of the {@link KeyValueStore} is damaged, unreadable or missing. */
public final class StoreDamageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public StoreDamageException(String message) {
    super(message);
  }

  public StoreDamageException(String message, Throwable cause) {
    super(message, cause);
  }
}
