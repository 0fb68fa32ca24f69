package io.tandemlog.checker.digest;

/**
 * The 64-bit identity that each payload carries: the intended send time, the sender's client, and
 * two flags. A client never uses one microsecond twice, so the identity is unique in a stream.
 */
public final class RecordIds {
  public static final int MAX_CLIENT_COUNT = 1 << 18;

  private static final long RECEIPT_FLAG = 1;
  private static final long RESUBMITTED_FLAG = 2;
  private static final int CLIENT_SHIFT = 2;
  private static final int TIME_SHIFT = 20;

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
