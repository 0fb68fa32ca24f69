package io.tandemlog.backup;

/** A prune has deleted a running backup's {@link BackupClaim}, so the backup must start again. */
final class ClaimLostException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ClaimLostException(int number) {
    super("a prune beside later backups, which has deleted the unfinished backup " + number);
  }
}
