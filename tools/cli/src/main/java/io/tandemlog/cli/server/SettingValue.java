package io.tandemlog.cli.server;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.TerminalText;
import java.util.regex.Pattern;

/**
 * The text of one server setting.
 *
 * @param source where it was set, for error messages
 * @param isDelimited whether quotes or the shell marked its end, so that it has no comment
 */
record SettingValue(String text, String source, boolean isDelimited) {
  private static final String QUOTATION_MARK = "[\"'`\\p{Pi}\\p{Pf}\u201A\u201E]";
  private static final Pattern OUTER_QUOTE =
      Pattern.compile("^" + QUOTATION_MARK + "|" + QUOTATION_MARK + "$");
  private static final Pattern UNUSUAL_SPACE = Pattern.compile("[\u00A0\u2007\u202F\u200B\uFEFF]");
  private static final Pattern COMMENT = Pattern.compile("\\h#");

  /**
   * Refuses syntax that nothing has interpreted, since it would silently name another directory or
   * zone. The message omits the text, which may be a secret.
   */
  void checkLiteral(String key) {
    if (!text.equals(TerminalText.stripInvisible(text))) {
      throw createError(key + " starts or ends with a space or an invisible character");
    } else if (UNUSUAL_SPACE.matcher(text).find()) {
      throw createError(key + " contains a no-break or zero-width space; type the value again");
    } else if (OUTER_QUOTE.matcher(text).find()) {
      throw createError(key + " starts or ends with a quotation mark; remove it");
    } else if (text.startsWith("~")) {
      throw createError(key + " starts with ~, which is not expanded; give the full path");
    } else if (!isDelimited && COMMENT.matcher(text).find()) {
      throw createError(key + " contains ' #', but a variable cannot have a comment");
    }
  }

  BadInputException createError(String problem) {
    return new BadInputException(source + ": " + problem);
  }
}
