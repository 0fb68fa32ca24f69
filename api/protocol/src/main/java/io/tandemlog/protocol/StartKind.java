package io.tandemlog.protocol;

/** The start kinds of a FOLLOW_OPEN frame. */
public final class StartKind {
  public static final int OFFSET = 0;
  public static final int EARLIEST = 1;
  public static final int TAIL = 2;
  public static final int LAST = 3;
  public static final int CURSOR = 4;

  /** The first record whose timestamp is at least {@code start_value}. */
  public static final int TIME = 5;

  private StartKind() {}
}
