package io.tandemlog.checker.history;

/** Where a follow or a read was asked to start. */
public sealed interface Start {
  record Offset(long offset) implements Start {}

  record Earliest() implements Start {}

  /** The last {@code recordCount} records. The tail is the last 0. */
  record Last(long recordCount) implements Start {}

  record Cursor(String name) implements Start {}
}
