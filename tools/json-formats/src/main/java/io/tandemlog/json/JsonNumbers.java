package io.tandemlog.json;

import tools.jackson.core.JsonGenerator;

/** Writes 64-bit values so that a parser with double-precision numbers cannot round them. */
final class JsonNumbers {
  /** JavaScript's {@code Number.MAX_SAFE_INTEGER}. */
  private static final long MAX_SAFE_INTEGER = (1L << 53) - 1;

  private JsonNumbers() {}

  /** Writes a number, or a decimal string if {@code value} is outside the safe range. */
  static void writeExactProperty(JsonGenerator json, String name, long value) {
    if (value >= -MAX_SAFE_INTEGER && value <= MAX_SAFE_INTEGER) {
      json.writeNumberProperty(name, value);
    } else {
      json.writeStringProperty(name, Long.toString(value));
    }
  }
}
