package io.tandemlog.server.replication;

/** The cleaner needed the space of a record that a snapshot export had still to read. */
public final class LogReleasedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LogReleasedException(long position, long startPosition) {
    super("position " + position + " is below the log's start " + startPosition);
  }
}
