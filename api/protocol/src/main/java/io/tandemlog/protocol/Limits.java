package io.tandemlog.protocol;

/** The limits of requests. A request past a limit gets {@link ErrorCode#LIMIT_EXCEEDED}. */
public final class Limits {
  /** Applies to stream names, cursor names and idempotency keys, in bytes of UTF-8. */
  public static final int MAX_NAME_BYTES = 255;

  public static final int MAX_RECORD_DATA_BYTES = 4 << 20;
  public static final int MAX_RECORD_HEADER_BYTES = 64 << 10;

  /** Applies to the sum of a transaction's record data and encoded headers. */
  public static final int MAX_TRANSACTION_BYTES = 16 << 20;

  public static final int MAX_TRANSACTION_STREAMS = 1024;
  public static final int MAX_TRANSACTION_RECORDS = 10_000;
  public static final int MAX_TRANSACTION_CURSORS = 1024;
  public static final int MAX_CURSORS_PER_STREAM = 1024;

  /** Applies to the encoded names and values of a stream's metadata. */
  public static final int MAX_METADATA_BYTES = 4 << 10;

  public static final int MAX_FOLLOWS_PER_CONNECTION = 1_000_000;
  public static final int MAX_WATCHES_PER_CONNECTION = 1024;
  public static final int MAX_STAT_STREAMS = 100_000;
  public static final int MAX_STAT_TIMES = 2;
  public static final int MAX_STAT_CURSOR_NAMES = 2;
  public static final int MAX_LIST_PAGE_STREAMS = 10_000;
  public static final int MAX_REQUESTS_PER_CONNECTION = 1024;
  public static final int MAX_FINISHED_EXCEPTIONS = 4096;

  /** The highest length field of a frame after the handshake. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  /** What a COMMIT frame is charged against the commit window, in addition to its body. */
  public static final int COMMIT_OVERHEAD_BYTES = 512;

  /** How far a submit time may be ahead of cluster time: a day, which covers a wrong time zone. */
  public static final long MAX_SUBMIT_LEAD_MICROS = 86_400_000_000L;

  private Limits() {}
}
