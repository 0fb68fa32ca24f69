package io.tandemlog.protocol;

/** The start kinds of a FOLLOW_OPEN frame. */
public final class StartKind {
  public static final int OFFSET = 0;
  public static final int EARLIEST = 1;
  public static final int TAIL = 2;
  public static final int LAST = 3;
  public static final int CURSOR = 4;

  private StartKind() {}
}
