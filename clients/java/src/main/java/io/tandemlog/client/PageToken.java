package io.tandemlog.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.ListingSnapshot;
import java.util.HexFormat;

/** The start of a listing's later page. Its text is the snapshot and the name in hexadecimal. */
record PageToken(ListingSnapshot snapshot, String after) {
  static final PageToken FIRST = new PageToken(ListingSnapshot.NEW, "");

  private static final int SNAPSHOT_DIGITS = ListingSnapshot.NEW.toString().length();

  /**
   * @throws IllegalArgumentException if {@code text} is not from {@link #toString}
   */
  static PageToken parse(String text) {
    if (text.length() <= SNAPSHOT_DIGITS
        || text.length() % 2 != 0
        || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "the page token is \""
              + text
              + "\"; expected all the hexadecimal digits of a page's token");
    }
    return new PageToken(
        ListingSnapshot.parse(text.substring(0, SNAPSHOT_DIGITS)),
        new String(HexFormat.of().parseHex(text, SNAPSHOT_DIGITS, text.length()), UTF_8));
  }

  @Override
  public String toString() {
    return snapshot + HexFormat.of().formatHex(after.getBytes(UTF_8));
  }
}
