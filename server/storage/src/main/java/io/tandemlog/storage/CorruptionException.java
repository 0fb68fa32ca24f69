package io.tandemlog.storage;

/** Data that had been synced is damaged or missing. */
public final class CorruptionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CorruptionException(String message) {
    super(message);
  }

  public CorruptionException(String message, Throwable cause) {
    super(message, cause);
  }
}
