package io.tandemlog.cli.server;

import io.tandemlog.cli.io.BadInputException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Checks the numeric ranges of options. */
final class Ranges {
  private static final long MAX_MICROS = 100_000;

  private Ranges() {}

  static long checkRange(String option, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new BadInputException(
          option + " is " + value + ", expected " + minimum + " to " + maximum);
    }
    return value;
  }

  static Duration checkMicros(String option, long micros) {
    return Duration.of(checkRange(option, micros, 0, MAX_MICROS), ChronoUnit.MICROS);
  }

  /** Returns {@code value} if it is set and in range, and {@code defaultValue} if it is not set. */
  static long selectLong(
      String option, @Nullable Long value, long defaultValue, long minimum, long maximum) {
    return value == null ? defaultValue : checkRange(option, value, minimum, maximum);
  }

  static int selectInt(String option, @Nullable Long value, int defaultValue, int minimum) {
    return (int) selectLong(option, value, defaultValue, minimum, 1 << 30);
  }
}
