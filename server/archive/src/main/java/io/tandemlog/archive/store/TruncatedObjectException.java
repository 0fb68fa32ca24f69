package io.tandemlog.archive.store;

/** The store has answered that an object ends before the end of the requested range. */
public final class TruncatedObjectException extends ObjectStoreException {
  private static final long serialVersionUID = 1;

  private final int availableBytes;

  public TruncatedObjectException(String location, long position, int length, int availableBytes) {
    super(
        "cannot read %s: it has only %d of the %d bytes from position %d"
            .formatted(location, availableBytes, length, position));
    this.availableBytes = availableBytes;
  }

  /** Returns how many bytes at the start of the range exist. */
  public int getAvailableBytes() {
    return availableBytes;
  }
}
