package io.tandemlog.cli.io;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.protocol.Utf8;

/** Escapes untrusted text, so that it cannot control a terminal or forge a line or a column. */
public final class TerminalText {
  private TerminalText() {}

  /** Escapes backslashes, control characters, line separators and bidirectional overrides. */
  public static String escape(String text) {
    return escapeCharacters(text, "");
  }

  /** Like {@link #escape}, but keeps line feeds and backslashes. */
  public static String escapeMessage(String text) {
    return escapeCharacters(text, "\n\\");
  }

  /** Returns {@code data} escaped. If it is not UTF-8, all non-ASCII bytes become {@code \xNN}. */
  public static byte[] escapeData(byte[] data) {
    if (isPlainAscii(data)) {
      return data;
    } else if (Utf8.isValid(data, 0, data.length)) {
      return escape(new String(data, UTF_8)).getBytes(UTF_8);
    }
    StringBuilder escaped = new StringBuilder(data.length * 3);
    for (byte next : data) {
      if (next < 0) {
        appendHexDigits(escaped.append("\\x"), next);
      } else if (needsEscape((char) next)) {
        appendEscape(escaped, (char) next);
      } else {
        escaped.append((char) next);
      }
    }
    return escaped.toString().getBytes(UTF_8);
  }

  /** Like {@link String#strip}, but also for no-break and zero-width spaces and direction marks. */
  public static String stripInvisible(String text) {
    int startIndex = 0;
    int endIndex = text.length();
    while (startIndex < endIndex && isInvisible(text.charAt(startIndex))) {
      startIndex++;
    }
    while (startIndex < endIndex && isInvisible(text.charAt(endIndex - 1))) {
      endIndex--;
    }
    return text.substring(startIndex, endIndex);
  }

  private static boolean isInvisible(char character) {
    return Character.isWhitespace(character)
        || Character.isSpaceChar(character)
        || Character.getType(character) == Character.FORMAT;
  }

  private static boolean isPlainAscii(byte[] data) {
    for (byte next : data) {
      if (next < 0x20 || next == 0x7F || next == '\\') {
        return false;
      }
    }
    return true;
  }

  private static String escapeCharacters(String text, String keptCharacters) {
    StringBuilder escaped = null;
    for (int index = 0; index < text.length(); index++) {
      char next = text.charAt(index);
      if (needsEscape(next) && keptCharacters.indexOf(next) < 0) {
        if (escaped == null) {
          escaped = new StringBuilder(text.length() + 16).append(text, 0, index);
        }
        appendEscape(escaped, next);
      } else if (escaped != null) {
        escaped.append(next);
      }
    }
    return escaped == null ? text : escaped.toString();
  }

  private static boolean needsEscape(char character) {
    return character == '\\'
        || Character.isISOControl(character)
        || (character >= 0x2028 && character <= 0x202E)
        || (character >= 0x2066 && character <= 0x2069);
  }

  private static void appendEscape(StringBuilder escaped, char character) {
    switch (character) {
      case '\\' -> escaped.append("\\\\");
      case '\n' -> escaped.append("\\n");
      case '\r' -> escaped.append("\\r");
      case '\t' -> escaped.append("\\t");
      default -> {
        if (character < 0x80) {
          escaped.append("\\x");
        } else {
          appendHexDigits(escaped.append("\\u"), character >> 8);
        }
        appendHexDigits(escaped, character);
      }
    }
  }

  private static void appendHexDigits(StringBuilder escaped, int value) {
    escaped.append(Character.forDigit((value >> 4) & 15, 16));
    escaped.append(Character.forDigit(value & 15, 16));
  }
}
