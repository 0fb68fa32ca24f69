package io.tandemlog.client;

import static java.util.Objects.requireNonNull;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the time of a {@link Position}, on an application's thread and with its wall clock. */
final class TimeSyntax {
  private static final Pattern RELATIVE_TIME = Pattern.compile("-([0-9]{1,9})(ms|s|m|h|d)");
  private static final Map<String, ChronoUnit> TIME_UNITS =
      Map.of(
          "ms",
          ChronoUnit.MILLIS,
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS,
          "d",
          ChronoUnit.DAYS);

  private TimeSyntax() {}

  static Position parseTime(String text) {
    Matcher relative = RELATIVE_TIME.matcher(text);
    if (relative.matches()) {
      return Position.createRelativeTime(
          Instant.now()
              .minus(
                  Long.parseLong(relative.group(1)),
                  requireNonNull(TIME_UNITS.get(relative.group(2)))));
    }
    try {
      // Fewer digits would be a year, or seconds or milliseconds since 1970.
      return text.matches("0|[0-9]{16,18}")
          ? Position.time(Long.parseLong(text))
          : Position.time(OffsetDateTime.parse(text).toInstant());
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "time \""
              + text
              + "\" is not like 2027-01-08T10:00:00Z, -10m (with ms, s, m, h or d), or a record's timestamp in microseconds",
          e);
    }
  }
}
