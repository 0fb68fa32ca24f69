package io.tandemlog.client;

import java.util.HexFormat;

/** What an offset refers to: a cluster, and the history id and timeline from FOLLOW_OPENED. */
record HistoryToken(long clusterId, byte partitionHistoryId, long timelineId) {
  /** Matches every history. */
  static final HistoryToken ANY = new HistoryToken(0, (byte) 0, 0);

  private static final int CLUSTER_ID_DIGITS = 16;
  private static final int DIGIT_COUNT = CLUSTER_ID_DIGITS + 2;

  /** With a timeline other than 0. */
  private static final int LONG_DIGIT_COUNT = DIGIT_COUNT + 16;

  static HistoryToken parse(String text) {
    if ((text.length() != DIGIT_COUNT && text.length() != LONG_DIGIT_COUNT)
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "history is \""
              + text
              + "\"; expected the "
              + LONG_DIGIT_COUNT
              + " or "
              + DIGIT_COUNT
              + " hexadecimal digits that a follow reported");
    }
    return new HistoryToken(
        HexFormat.fromHexDigitsToLong(text, 0, CLUSTER_ID_DIGITS),
        (byte) HexFormat.fromHexDigits(text, CLUSTER_ID_DIGITS, DIGIT_COUNT),
        HexFormat.fromHexDigitsToLong(text, DIGIT_COUNT, text.length()));
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(clusterId)
        + HexFormat.of().toHexDigits(partitionHistoryId)
        + (timelineId == 0 ? "" : HexFormat.of().toHexDigits(timelineId));
  }
}
