package io.tandemlog.protocol;

/** The tags of {@link TaggedFields}. Each frame type numbers its own, and odd ones are required. */
public final class FieldTag {
  /** A partition that was refused as unavailable, and now has a leader. */
  public static final int COMMIT_WINDOW_PARTITION = 2;

  /** A {@link HistoryToken}. */
  public static final int FOLLOW_OPEN_HISTORY = 1;

  private FieldTag() {}
}
