package io.tandemlog.server.control.disk;

/** A setting or an argument contradicts the data directory. The message names the remedy. */
public final class DiskMismatchException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DiskMismatchException(String message) {
    super(message);
  }
}
