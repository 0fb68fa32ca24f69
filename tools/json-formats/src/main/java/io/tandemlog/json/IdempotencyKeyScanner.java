package io.tandemlog.json;

import io.netty.buffer.ByteBuf;

/** Finds a top-level {@code idempotency_key} in JSON that arrives in parts, in constant memory. */
public final class IdempotencyKeyScanner {
  private static final String KEY_FIELD = "idempotency_key";

  private final boolean isOneValuePerLine;
  private int depth;
  private boolean isInString;
  private boolean isEscaped;
  private boolean isAfterColon;
  private boolean hasKey;

  /** The length of the latest string if it is a prefix of {@link #KEY_FIELD}, and -1 otherwise. */
  private int matchedLength;

  /** Whether the latest string has an escape sequence, and so could spell any name. */
  private boolean hasEscape;

  public IdempotencyKeyScanner(boolean isOneValuePerLine) {
    this.isOneValuePerLine = isOneValuePerLine;
  }

  public void scanPart(ByteBuf part) {
    part.forEachByte(
        next -> {
          scanByte(next);
          return !hasKey;
        });
  }

  public boolean hasKey() {
    return hasKey;
  }

  private void scanByte(byte next) {
    if (next == '\n' && isOneValuePerLine) {
      // A malformed line must not hide the key of a later one.
      depth = 0;
      isInString = false;
      isEscaped = false;
    } else if (isInString) {
      scanStringByte(next);
    } else if (next == '"') {
      hasKey |= depth == 1 && isAfterColon && (hasEscape || matchedLength == KEY_FIELD.length());
      isInString = true;
      isAfterColon = false;
      hasEscape = false;
      matchedLength = 0;
    } else if (!Character.isWhitespace(next)) {
      isAfterColon = next == ':';
      if (next == '{' || next == '[') {
        depth++;
      } else if (next == '}' || next == ']') {
        depth--;
      }
    }
  }

  private void scanStringByte(byte next) {
    if (isEscaped || next == '\\') {
      isEscaped = !isEscaped;
      hasEscape = true;
    } else if (next == '"') {
      isInString = false;
    } else if (matchedLength >= 0) {
      boolean isMatch =
          matchedLength < KEY_FIELD.length() && KEY_FIELD.charAt(matchedLength) == next;
      matchedLength = isMatch ? matchedLength + 1 : -1;
    }
  }
}
