package io.tandemlog.protocol;

/** The status byte of a COMMIT_RESULT frame. */
public final class CommitStatus {
  public static final int COMMITTED = 0;
  public static final int DUPLICATE = 1;
  public static final int KEY_MISMATCH = 2;
  public static final int ABORTED = 3;
  public static final int REFUSED = 4;
  public static final int RESEND = 5;
  public static final int EXPIRED = 6;

  private CommitStatus() {}
}
