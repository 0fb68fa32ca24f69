package io.tandemlog.protocol;

/** The tags of {@link TaggedFields}. Each frame type numbers its own, and odd ones are required. */
public final class FieldTag {
  /** The {@link ClusterIdentity#incarnationId} that the sender expects, if it is not the first. */
  public static final int HELLO_INCARNATION = 1;

  /** The client's placement key, in UTF-8. */
  public static final int HELLO_PLACEMENT_KEY = 2;

  /** The records whose data is a {@link ZstdFrames zstd frame}, with their uncompressed lengths. */
  public static final int COMMIT_COMPRESSED_RECORDS = 1;

  /** The {@link StreamChanges}, by stream index. */
  public static final int COMMIT_STREAM_CHANGES = 3;

  /** Without a value. The transaction has waited in its client for an outage to end. */
  public static final int COMMIT_BACKLOG = 8;

  /** The time since the predecessor's submission, which tells it from a cloned client's. */
  public static final int COMMIT_PREVIOUS_SUBMIT = 10;

  /** A partition that was refused as unavailable, and now has a leader. */
  public static final int COMMIT_WINDOW_PARTITION = 2;

  /** A {@link HistoryToken}. */
  public static final int FOLLOW_OPEN_HISTORY = 1;

  /**
   * The snapshot that spans several requests: a timestamp in STAT, and a {@link ListingSnapshot} in
   * LIST_STREAMS.
   */
  public static final int SNAPSHOT_TIMESTAMP = 1;

  /** The timestamps whose offsets the STAT or the LIST_STREAMS of a read also returns. */
  public static final int STAT_TIMES = 3;

  /**
   * The only cursors that the states of a STAT have, which also lack their metadata. With this
   * field, LIST_STREAMS returns such states too.
   */
  public static final int STAT_CURSOR_NAMES = 5;

  /**
   * A cursor's name and a timestamp. Selects the later expiries at which that cursor was behind.
   */
  public static final int LIST_STREAMS_EXPIRED = 7;

  /** The next offset that a listing has shown. A DELETE spares a stream that has expired since. */
  public static final int DELETE_LISTED_OFFSET = 1;

  /** Whether the client needs start offsets, and the state from its previous watch's frames. */
  public static final int WATCH_OPEN_STATE = 1;

  private FieldTag() {}
}
