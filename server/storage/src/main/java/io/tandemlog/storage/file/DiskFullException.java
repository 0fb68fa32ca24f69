package io.tandemlog.storage.file;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A write has failed for lack of space. Unlike a failed sync, it is safe to repeat. */
public final class DiskFullException extends UncheckedIOException {
  private static final long serialVersionUID = 1;

  public DiskFullException(String message, IOException cause) {
    super(message, cause);
  }
}
