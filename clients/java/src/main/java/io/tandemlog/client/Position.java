package io.tandemlog.client;

import io.tandemlog.protocol.ErrorDetail;
import io.tandemlog.protocol.HistoryToken;
import io.tandemlog.protocol.StartKind;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Where a follow or a read starts, or where a read ends. */
public final class Position {
  private static final Position EARLIEST = new Position(StartKind.EARLIEST, 0, "");
  private static final Position TAIL = new Position(StartKind.TAIL, 0, "");

  final int kind;
  final long value;
  final String cursorName;
  final @Nullable HistoryToken history;

  /**
   * Whether it counts from the tail or from the present, and so differs from one run to the next.
   */
  final boolean isRelative;

  private Position(int kind, long value, String cursorName) {
    this(kind, value, cursorName, null, kind == StartKind.TAIL || kind == StartKind.LAST);
  }

  private Position(
      int kind, long value, String cursorName, @Nullable HistoryToken history, boolean isRelative) {
    this.isRelative = isRelative;
    this.kind = kind;
    this.value = value;
    this.cursorName = cursorName;
    this.history = history;
  }

  /** Starts at {@code offset}. A follow past the tail waits, and a trimmed offset is an error. */
  public static Position offset(long offset) {
    ClientBuilder.checkAtLeast("offset", offset, 0);
    return new Position(StartKind.OFFSET, offset, "");
  }

  /**
   * Starts a follow at {@code offset} of {@code history}, which is from {@link Follow#getHistory}.
   * It ends with {@code HISTORY_CHANGED} on another cluster, after a recovery with data loss, or
   * after a restore that lacks a record below {@code offset}.
   */
  public static Position offset(long offset, String history) {
    ClientBuilder.checkAtLeast("offset", offset, 0);
    return createInHistory(offset, HistoryToken.parse(history));
  }

  static Position createInHistory(long offset, HistoryToken history) {
    return new Position(StartKind.OFFSET, offset, "", history, /* isRelative= */ false);
  }

  /** Returns the position of {@code time}, which was given as a distance from the present. */
  static Position createRelativeTime(Instant time) {
    return new Position(StartKind.TIME, time(time).value, "", null, /* isRelative= */ true);
  }

  /** Starts at the first offset that is not trimmed. */
  public static Position earliest() {
    return EARLIEST;
  }

  /** Starts after the last record. */
  public static Position tail() {
    return TAIL;
  }

  /** Starts with the last {@code recordCount} records, or all of them if there are fewer. */
  public static Position last(long recordCount) {
    ClientBuilder.checkAtLeast("recordCount", recordCount, 0);
    return new Position(StartKind.LAST, recordCount, "");
  }

  /** Starts at the offset that is the value of the stream's cursor {@code name}. */
  public static Position cursor(String name) {
    ErrorDetail error = NameChecks.checkName("cursor name", name);
    if (error != null) {
      throw new IllegalArgumentException(error.message());
    }
    return new Position(StartKind.CURSOR, 0, name);
  }

  /**
   * Starts at the first untrimmed record whose commit timestamp is at least {@code timestamp}, in
   * microseconds since 1970, or else at the tail.
   */
  public static Position time(long timestamp) {
    ClientBuilder.checkAtLeast("timestamp", timestamp, 0);
    return new Position(StartKind.TIME, timestamp, "");
  }

  /** See {@link #time(long)}. */
  public static Position time(Instant time) {
    long seconds = Math.max(-1, Math.min(time.getEpochSecond(), Long.MAX_VALUE / 1_000_000 - 1));
    return time(Math.max(0, seconds * 1_000_000 + (time.getNano() + 999) / 1000));
  }

  /**
   * Parses an offset, {@code OFFSET@HISTORY}, {@code earliest}, {@code tail}, {@code last:N},
   * {@code cursor:NAME} or {@code time:TIME}. A time such as {@code -10m} counts back from this
   * machine's clock, now.
   *
   * @throws IllegalArgumentException if {@code text} is none of these
   */
  public static Position parse(String text) {
    if (text.equals("earliest")) {
      return EARLIEST;
    } else if (text.equals("tail")) {
      return TAIL;
    } else if (text.startsWith("cursor:")) {
      return cursor(text.substring("cursor:".length()));
    } else if (text.startsWith("time:")) {
      return TimeSyntax.parseTime(text.substring("time:".length()));
    }
    int separatorIndex = text.indexOf('@');
    try {
      if (separatorIndex >= 0) {
        return offset(
            Long.parseLong(text.substring(0, separatorIndex)), text.substring(separatorIndex + 1));
      }
      return text.startsWith("last:")
          ? last(Long.parseLong(text.substring("last:".length())))
          : offset(Long.parseLong(text));
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "position \""
              + text
              + "\" is not an offset, earliest, tail, last:N, cursor:NAME or time:TIME",
          e);
    }
  }

  @Override
  public String toString() {
    return switch (kind) {
      case StartKind.EARLIEST -> "earliest";
      case StartKind.TAIL -> "tail";
      case StartKind.LAST -> "last:" + value;
      case StartKind.TIME -> "time:" + Instant.EPOCH.plus(value, ChronoUnit.MICROS);
      case StartKind.CURSOR -> "cursor:" + cursorName;
      default -> history == null ? Long.toString(value) : value + "@" + history;
    };
  }
}
