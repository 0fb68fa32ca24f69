package io.tandemlog.backup;

/** A backup or a restore cannot go on. The message names the cause and the remedy. */
public final class BackupException extends RuntimeException {
  private static final long serialVersionUID = 1;

  BackupException(String message) {
    super(message);
  }
}
