package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;

/**
 * The state of a cluster that all pages of one listing show.
 *
 * @param historyDigest changes when a partition may have lost records, as in a restore
 */
public record ListingSnapshot(long timestamp, long historyDigest) {
  /** Asks for a new snapshot. */
  public static final ListingSnapshot NEW = new ListingSnapshot(0, 0);

  private static final int FIELD_DIGITS = 2 * Long.BYTES;

  public static ListingSnapshot read(ByteBuf input) {
    return new ListingSnapshot(Wire.readLong(input), Wire.readLong(input));
  }

  public void write(ByteBuf output) {
    output.writeLong(timestamp).writeLong(historyDigest);
  }

  /**
   * Parses the result of {@link #toString}.
   *
   * @throws IllegalArgumentException if {@code text} has another format
   */
  public static ListingSnapshot parse(String text) {
    if (text.length() != 2 * FIELD_DIGITS || !text.chars().allMatch(HexFormat::isHexDigit)) {
      throw new IllegalArgumentException(
          "snapshot is \"" + text + "\", expected the 32 hexadecimal digits of an earlier page");
    }
    return new ListingSnapshot(
        HexFormat.fromHexDigitsToLong(text, 0, FIELD_DIGITS),
        HexFormat.fromHexDigitsToLong(text, FIELD_DIGITS, text.length()));
  }

  @Override
  public String toString() {
    return "%016x%016x".formatted(timestamp, historyDigest);
  }
}
