package io.tandemlog.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.TerminalText;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a file of {@code KEY = VALUE} lines, with optional quotes and comments. */
final class ConfigFile {
  private static final int MAX_FILE_BYTES = 1 << 20;
  private static final Pattern QUOTED_VALUE =
      Pattern.compile("(?:\"([^\"]*)\"|'([^']*)')\\h*(?:#.*)?");
  private static final Pattern COMMENT = Pattern.compile("(?:^|\\h)#.*");

  /** Other formats give these a meaning: a comment, a variable, an operator or a terminator. */
  private static final Pattern FOREIGN_SYNTAX =
      Pattern.compile("[#;$]|\\h(?://|--|/\\*)|^[=>]|[,\\\\]$");

  /** Other text is not printed, because the file may be the secret, given by mistake. */
  private static final Pattern PRINTABLE_KEY = Pattern.compile("[a-z_. -]{1,40}|[A-Z_-]{1,40}");

  private ConfigFile() {}

  static Map<String, SettingValue> readValues(Path file, Set<String> keys) {
    List<String> lines = readText(file).lines().toList();
    Map<String, SettingValue> values = new TreeMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      String visibleText = TerminalText.stripInvisible(line);
      if (visibleText.isEmpty() || visibleText.startsWith("#")) {
        continue;
      }
      String source = file + " line " + (index + 1);
      int separatorIndex = line.indexOf('=');
      if (line.contains("\uFFFD") || line.contains("\0")) {
        throw new BadInputException(source + ": the line is not UTF-8 text");
      } else if (separatorIndex < 0) {
        throw new BadInputException(source + ": expected KEY = VALUE");
      }
      String key = TerminalText.stripInvisible(line.substring(0, separatorIndex));
      if (!keys.contains(key)) {
        String name = PRINTABLE_KEY.matcher(key).matches() ? " '" + key + "'" : "";
        throw new BadInputException(
            source + ": unknown key" + name + "; the keys are " + String.join(", ", keys));
      }
      String literalText = line.substring(separatorIndex + 1).strip();
      SettingValue value = parseValue(key, TerminalText.stripInvisible(literalText), source);
      if (key.equals("data-dir")) {
        checkNoDataAtLiteralPath(literalText, value);
      }
      if (values.put(key, value) != null) {
        throw new BadInputException(source + ": key '" + key + "' is set twice");
      }
    }
    return values;
  }

  private static SettingValue parseValue(String key, String text, String source) {
    Matcher quoted = QUOTED_VALUE.matcher(text);
    if (quoted.matches()) {
      return new SettingValue(quoted.group(quoted.start(1) >= 0 ? 1 : 2), source, true);
    }
    String value = TerminalText.stripInvisible(COMMENT.matcher(text).replaceFirst(""));
    Matcher foreign = FOREIGN_SYNTAX.matcher(value);
    if (foreign.find()) {
      throw new BadInputException(
          "%s: the value of %s contains '%s'; quote the value if that is part of it, and start a comment with ' #'"
              .formatted(source, key, foreign.group().strip()));
    }
    return new SettingValue(value, source, false);
  }

  /** Release 0.1.0 took quotes and comments as part of the path, and may have stored data there. */
  private static void checkNoDataAtLiteralPath(String literalText, SettingValue value) {
    if (!literalText.equals(value.text()) && Files.isDirectory(Path.of(literalText))) {
      throw new BadInputException(
          "%s: data-dir is [%s], but the directory [%s] exists and may hold this node's data; rename or remove it"
              .formatted(value.source(), value.text(), literalText));
    }
  }

  private static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
      if (content.length > MAX_FILE_BYTES) {
        throw new BadInputException("--config " + file + " exceeds " + MAX_FILE_BYTES + " bytes");
      }
      return new String(content, UTF_8);
    } catch (IOException e) {
      throw new BadInputException("cannot read --config: " + Console.describeFailure(e));
    }
  }
}
