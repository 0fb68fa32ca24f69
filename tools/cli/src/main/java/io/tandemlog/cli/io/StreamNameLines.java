package io.tandemlog.cli.io;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lines that {@code streams} prints and {@code --streams-file} reads. A name that a plain line
 * cannot hold is written as in bash, {@code $'...'}. No stream name starts with {@code $}.
 */
public final class StreamNameLines {
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(?:(x\\p{XDigit}{2}|u\\p{XDigit}{4})|([\\\\']))?");

  private StreamNameLines() {}

  public static String formatName(String name) {
    return !isAmbiguous(name) && name.equals(TerminalText.escapeMessage(name))
        ? name
        : "$'" + TerminalText.escape(name).replace("'", "\\'") + "'";
  }

  /** Returns whether an editor or a spreadsheet may have added the outer characters of a name. */
  static boolean isAmbiguous(String text) {
    return text.startsWith("\"") || !text.equals(TerminalText.stripInvisible(text));
  }

  static String parseName(String line) {
    if (line.length() < 3 || !line.startsWith("$'") || !line.endsWith("'")) {
      return line;
    }
    return ESCAPE
        .matcher(line.substring(2, line.length() - 1))
        .replaceAll(
            escape -> {
              String code = escape.group(1);
              String character =
                  code == null
                      ? escape.group(2)
                      : Character.toString(Integer.parseInt(code.substring(1), 16));
              if (character == null || Character.isSurrogate(character.charAt(0))) {
                throw new BadInputException(
                    "the quoted name has an invalid escape sequence at index "
                        + (escape.start() + 2));
              }
              return Matcher.quoteReplacement(character);
            });
  }
}
