package io.tandemlog.checker.digest;

/**
 * The 64-bit identity that each payload carries: the intended send time, the sender's client, and
 * four flags. A client never uses one microsecond twice, so the identity is unique in a stream.
 */
public final class RecordIds {
  public static final int MAX_CLIENT_COUNT = 1 << 18;

  private static final long RECEIPT_FLAG = 1;
  private static final long RESUBMITTED_FLAG = 2;
  private static final long LARGE_FLAG = 4;
  private static final long AFFECTED_FLAG = 8;
  private static final int CLIENT_SHIFT = 4;
  private static final int TIME_SHIFT = 22;

  private RecordIds() {}

  /**
   * Returns the identity of an exchange's results.
   *
   * @param isResubmitted whether a second client submits the exchange too. That submission may
   *     commit first, so the exchange is exempt from its sender's order.
   */
  public static long createResultId(long intendedMicros, int clientIndex, boolean isResubmitted) {
    return intendedMicros << TIME_SHIFT
        | (long) clientIndex << CLIENT_SHIFT
        | (isResubmitted ? RESUBMITTED_FLAG : 0);
  }

  public static long toReceiptId(long resultId) {
    return resultId | RECEIPT_FLAG;
  }

  /** Returns {@code recordId} for an exchange with several receivers or a large result. */
  public static long markLarge(long recordId) {
    return recordId | LARGE_FLAG;
  }

  /** Returns {@code recordId} for an exchange that must wait for an unavailable partition. */
  public static long markAffected(long recordId) {
    return recordId | AFFECTED_FLAG;
  }

  public static boolean isLarge(long recordId) {
    return (recordId & LARGE_FLAG) != 0;
  }

  public static boolean isAffected(long recordId) {
    return (recordId & AFFECTED_FLAG) != 0;
  }

  /** Returns the part of {@code recordId} that no flag changes. */
  static long getExchangeId(long recordId) {
    return recordId >>> CLIENT_SHIFT;
  }

  public static long getIntendedMicros(long recordId) {
    return recordId >>> TIME_SHIFT;
  }

  public static int getClientIndex(long recordId) {
    return (int) (recordId >>> CLIENT_SHIFT) & (MAX_CLIENT_COUNT - 1);
  }

  public static boolean isReceipt(long recordId) {
    return (recordId & RECEIPT_FLAG) != 0;
  }

  public static boolean isResubmitted(long recordId) {
    return (recordId & RESUBMITTED_FLAG) != 0;
  }
}
