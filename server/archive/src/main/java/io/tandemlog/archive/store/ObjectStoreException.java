package io.tandemlog.archive.store;

/** A failure of an object store. It has no cause, whose message could contain a credential. */
public final class ObjectStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ObjectStoreException(String message) {
    super(message);
  }
}
