package io.tandemlog.server.replication.api;

/** The cleaner needed the space of a record that a snapshot export had still to read. */
public final class LogReleasedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public LogReleasedException(long position) {
    super("position " + position + " has been released");
  }
}
