package io.tandemlog.archive.store;

/**
 * A failure of an object store. Unless it is of a subclass, it says nothing about the object. It
 * has no cause, whose message could contain a credential.
 */
public sealed class ObjectStoreException extends RuntimeException
    permits MissingObjectException, TruncatedObjectException {
  private static final long serialVersionUID = 1;

  public ObjectStoreException(String message) {
    super(message);
  }
}
