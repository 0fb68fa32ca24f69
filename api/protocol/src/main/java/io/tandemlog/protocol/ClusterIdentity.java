package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one cluster. Its string form is the cluster id that operators see and configure.
 *
 * @param clusterId the random number that {@code init} has drawn, which all copies share
 * @param incarnationId {@link #FIRST_INCARNATION}, or the random number of one copy
 */
public record ClusterIdentity(long clusterId, long incarnationId) {
  /** The {@code incarnationId} of a cluster that {@code init} has created. */
  public static final long FIRST_INCARNATION = 0;

  /** The value of a node or client that knows no cluster. */
  public static final ClusterIdentity NONE = new ClusterIdentity(0, FIRST_INCARNATION);

  private static final Pattern SYNTAX =
      Pattern.compile("(?!0{16})(\\p{XDigit}{16})(?:-(?!0{16})(\\p{XDigit}{16}))?");

  /**
   * Parses the result of {@link #toString}, except that of {@link #NONE}.
   *
   * @throws IllegalArgumentException if {@code text} has another form
   */
  public static ClusterIdentity parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "\"%s\" is not a cluster id; expected 16 hexadecimal digits, or two such groups with a hyphen, as \"tandem status\" prints"
              .formatted(text));
    }
    String incarnationDigits = matcher.group(2);
    return new ClusterIdentity(
        HexFormat.fromHexDigitsToLong(matcher.group(1)),
        incarnationDigits == null
            ? FIRST_INCARNATION
            : HexFormat.fromHexDigitsToLong(incarnationDigits));
  }

  public static ClusterIdentity read(ByteBuf input) {
    return new ClusterIdentity(Wire.readLong(input), Wire.readLong(input));
  }

  public void write(ByteBuf output) {
    output.writeLong(clusterId).writeLong(incarnationId);
  }

  public boolean isKnown() {
    return clusterId != 0;
  }

  @Override
  public String toString() {
    String clusterDigits = HexFormat.of().toHexDigits(clusterId);
    return incarnationId == FIRST_INCARNATION
        ? clusterDigits
        : clusterDigits + "-" + HexFormat.of().toHexDigits(incarnationId);
  }
}
