package io.tandemlog.cli.io;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Parses a positive duration: a number with the unit ms, s, m, h or d. The unit is required,
 * because a retention age of 7 that was meant as days would delete records.
 */
public final class DurationConverter implements ITypeConverter<Duration> {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]+(?:\\.[0-9]+)?) ?(ms|s|m|h|d)");
  private static final Duration MAX_DURATION = Duration.ofDays(36_500);

  @Override
  public Duration convert(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (matcher.matches()) {
      long unitMillis =
          switch (matcher.group(2)) {
            case "ms" -> 1;
            case "m" -> 60_000;
            case "h" -> 3_600_000;
            case "d" -> 86_400_000;
            default -> 1000;
          };
      long millis = Math.round(Double.parseDouble(matcher.group(1)) * unitMillis);
      if (millis > 0 && millis <= MAX_DURATION.toMillis()) {
        return Duration.ofMillis(millis);
      }
    }
    throw new TypeConversionException(
        "'"
            + text
            + "' is not a duration with a unit, from 1ms to 36500d, such as 30s, 10m, 24h or 7d");
  }

  /** Also takes a number of seconds without a unit, for how long one command runs or waits. */
  public static final class SecondsByDefault implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) {
      return new DurationConverter().convert(text.matches("[0-9.]+") ? text + "s" : text);
    }
  }
}
