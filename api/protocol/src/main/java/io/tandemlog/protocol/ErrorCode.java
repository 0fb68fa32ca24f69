package io.tandemlog.protocol;

/** The causes of a refused or failed request. */
public enum ErrorCode {
  /** The request is well-formed but invalid, for example an empty stream name. */
  INVALID_REQUEST(1, false),
  LIMIT_EXCEEDED(2, false),
  MALFORMED_FRAME(3, false),
  UNSUPPORTED_VERSION(4, false),
  WRONG_CLUSTER(5, false),
  UNAUTHENTICATED(6, false),
  PERMISSION_DENIED(7, false),
  /** The node does not belong to an initialized cluster yet. */
  NOT_INITIALIZED(8, true),
  /** A partition has no leader, or the node is cut off or stopping. */
  UNAVAILABLE(9, true),
  OVERLOADED(10, true),
  DISK_FULL(11, true),
  /** Recovery, or the abort of its predecessor, aborted the transaction. */
  ABORTED(12, true),
  /** A condition clashed with an unpublished transaction. */
  CONFLICT(13, true),
  CONDITION_FAILED(14, false),
  KEY_MISMATCH(15, false),
  STREAM_DELETED(16, false),
  OFFSET_TRIMMED(17, false),
  /** The transaction is older than the retry window or a recovery, so its outcome is unknown. */
  EXPIRED(18, false),
  /** The caller's deadline passed. */
  TIMEOUT(19, true),
  CLIENT_CLOSED(20, false),
  /** A partition was recovered with data loss, so its records may differ from those seen before. */
  HISTORY_CHANGED(21, false),
  /** The stream to delete has never been used, or has expired. */
  STREAM_NOT_FOUND(22, false),
  /** No running replica has an intact copy of the next record. */
  RECORD_DAMAGED(23, false),
  /** The stream takes no further record. A follow ends with it after the last one. */
  STREAM_CLOSED(24, false),
  /** A prefix of the transaction's streams has reached a limit on its rate or its stored bytes. */
  QUOTA_EXCEEDED(25, true),
  /** A leader no longer has the state at a listing's timestamp, so the listing must start again. */
  SNAPSHOT_EXPIRED(26, false),
  /** A code that this version does not know. */
  UNKNOWN(0, false);

  private static final ErrorCode[] VALUES = values();

  private final int wireCode;
  private final boolean isRetryable;

  ErrorCode(int wireCode, boolean isRetryable) {
    this.wireCode = wireCode;
    this.isRetryable = isRetryable;
  }

  public static ErrorCode fromWireCode(int wireCode) {
    for (ErrorCode code : VALUES) {
      if (code.wireCode == wireCode) {
        return code;
      }
    }
    return UNKNOWN;
  }

  public int getWireCode() {
    return wireCode;
  }

  public boolean isRetryable() {
    return isRetryable;
  }
}
