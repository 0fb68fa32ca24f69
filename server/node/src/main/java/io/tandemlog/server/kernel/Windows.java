package io.tandemlog.server.kernel;

import io.tandemlog.server.kernel.schema.WindowsProto;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.function.LongBinaryOperator;

/**
 * The periods in which a repeated transaction is recognized.
 *
 * @param retryMicros how long a transaction id can be sent again
 * @param keyMicros how long an idempotency key is remembered
 */
public record Windows(long retryMicros, long keyMicros) {
  /** 100 years. A sum of two windows does not overflow, even in nanoseconds. */
  public static final long MAX_MICROS = TimeUnit.DAYS.toMicros(36_500);

  public static final Windows DEFAULT = of(Duration.ofHours(1), Duration.ofHours(24));

  private static final long MIN_GRACE_MICROS = TimeUnit.HOURS.toMicros(1);

  public Windows {
    retryMicros = Math.clamp(retryMicros, 0, MAX_MICROS);
    keyMicros = Math.clamp(keyMicros, 0, MAX_MICROS);
  }

  public static Windows of(Duration retryWindow, Duration keyWindow) {
    return new Windows(
        TimeUnit.MICROSECONDS.convert(retryWindow), TimeUnit.MICROSECONDS.convert(keyWindow));
  }

  public static Windows fromProto(WindowsProto proto) {
    return new Windows(proto.getRetryMicros(), proto.getKeyMicros());
  }

  public WindowsProto toProto() {
    return WindowsProto.newBuilder().setRetryMicros(retryMicros).setKeyMicros(keyMicros).build();
  }

  public Duration getRetryWindow() {
    return Duration.of(retryMicros, ChronoUnit.MICROS);
  }

  public Duration getKeyWindow() {
    return Duration.of(keyMicros, ChronoUnit.MICROS);
  }

  /**
   * Returns how long after its commit call a keyed transaction can still commit. Keys are stored
   * for that long beyond {@code keyMicros}. See {@code journal/decisions/key-grace-period.md}.
   */
  public long getKeyGraceMicros() {
    return Math.min(Math.max(retryMicros, MIN_GRACE_MICROS), keyMicros);
  }

  /** Applies {@code operator} to the two retry windows, and to the two key windows. */
  public Windows combineWith(Windows other, LongBinaryOperator operator) {
    return new Windows(
        operator.applyAsLong(retryMicros, other.retryMicros),
        operator.applyAsLong(keyMicros, other.keyMicros));
  }

  /**
   * Returns whether a node's {@code settings} have a value that is neither this one nor the
   * default.
   */
  public boolean overridesSettings(Windows settings) {
    return (settings.retryMicros != retryMicros && settings.retryMicros != DEFAULT.retryMicros)
        || (settings.keyMicros != keyMicros && settings.keyMicros != DEFAULT.keyMicros);
  }

  @Override
  public String toString() {
    return "key-window "
        + formatMicros(keyMicros)
        + " and retry-window "
        + formatMicros(retryMicros);
  }

  private static String formatMicros(long micros) {
    return micros % 1_000_000 == 0 ? micros / 1_000_000 + "s" : micros / 1000 + "ms";
  }
}
