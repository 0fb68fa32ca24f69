package io.tandemlog.bench.sender;

import io.tandemlog.client.StreamRecord;

/** The data of a record: its operation's index, padded to 100 bytes. */
final class NumberedText {
  private static final int DATA_BYTES = 100;

  private NumberedText() {}

  static String formatIndex(long index) {
    String digits = Long.toString(index);
    return digits + " ".repeat(DATA_BYTES - digits.length());
  }

  static long parseIndex(StreamRecord record) {
    return Long.parseLong(record.getText().strip());
  }
}
