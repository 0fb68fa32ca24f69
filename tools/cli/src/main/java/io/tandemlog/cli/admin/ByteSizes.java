package io.tandemlog.cli.admin;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses and formats sizes in bytes. KB, MB, GB and TB are decimal; K, KiB and so on are binary.
 */
public final class ByteSizes implements ITypeConverter<Long> {
  private static final String PREFIXES = "KMGT";
  private static final Pattern SYNTAX =
      Pattern.compile("([0-9]{1,18}(?:\\.[0-9]+)?) ?(?:B?|([KMGT])(IB|B|))");

  @Override
  public Long convert(String text) {
    Matcher matcher = SYNTAX.matcher(text.toUpperCase(Locale.ROOT));
    if (matcher.matches()) {
      int exponent = matcher.group(2) == null ? 0 : PREFIXES.indexOf(matcher.group(2)) + 1;
      BigDecimal base = BigDecimal.valueOf("B".equals(matcher.group(3)) ? 1000 : 1024);
      var byteCount = new BigDecimal(matcher.group(1)).multiply(base.pow(exponent)).toBigInteger();
      if (byteCount.signum() > 0 && byteCount.bitLength() < Long.SIZE) {
        return byteCount.longValue();
      }
    }
    throw new TypeConversionException(
        "'" + text + "' is not a positive size, such as 500B, 512MiB or 10GB");
  }

  public static String formatSize(long byteCount) {
    int exponent = Math.min(PREFIXES.length(), (63 - Long.numberOfLeadingZeros(byteCount)) / 10);
    return exponent <= 0
        ? byteCount + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %ciB",
            byteCount / Math.pow(1024, exponent),
            PREFIXES.charAt(exponent - 1));
  }

  /** Requires a unit, because a limit of 500 that was meant as megabytes would delete records. */
  public static final class WithUnit implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (text.matches("[0-9. ]+")) {
        throw new TypeConversionException(
            "'" + text + "' is not a size with a unit, such as 500B, 512MiB or 10GB");
      }
      return new ByteSizes().convert(text);
    }
  }
}
