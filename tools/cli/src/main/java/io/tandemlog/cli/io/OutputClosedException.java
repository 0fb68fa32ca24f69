package io.tandemlog.cli.io;

/** The reader of standard output has closed it, which ends a command quietly with exit code 0. */
public final class OutputClosedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public OutputClosedException() {
    super("standard output is closed", null, false, false);
  }
}
