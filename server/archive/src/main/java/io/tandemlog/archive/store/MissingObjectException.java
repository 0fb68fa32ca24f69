package io.tandemlog.archive.store;

/** The store has answered that it has no object of the requested name. */
public final class MissingObjectException extends ObjectStoreException {
  private static final long serialVersionUID = 1;

  public MissingObjectException(String message) {
    super(message);
  }
}
