package io.tandemlog.cli.server;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Merges the server's settings. A flag overrides a variable, which overrides the config file. */
final class SettingSources {
  private static final String CONFIG_KEY = "config";

  private SettingSources() {}

  static ServerOptions merge(ParseResult flags, Map<String, String> environment) {
    ServerOptions options = new ServerOptions();
    CommandLine parser =
        new CommandLine(options).setExpandAtFiles(false).setCaseInsensitiveEnumValuesAllowed(true);
    Set<String> keys = new TreeSet<>();
    parser
        .getCommandSpec()
        .options()
        .forEach(option -> keys.add(option.longestName().substring(2)));

    Map<String, SettingValue> values = new TreeMap<>();
    for (String key : keys) {
      String variable = "TANDEM_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
      OptionSpec flag = flags.matchedOption("--" + key);
      if (flag != null) {
        String text =
            flag.type() == boolean.class
                ? flag.getValue().toString()
                : String.join(",", flag.stringValues());
        values.put(key, new SettingValue(text, "command line", true));
      } else if (environment.containsKey(variable)) {
        String text = environment.getOrDefault(variable, "");
        if (!text.isEmpty() || isPath(parser, key)) {
          values.put(key, new SettingValue(text, variable, false));
        }
      }
    }
    keys.remove(CONFIG_KEY);
    SettingValue config = values.remove(CONFIG_KEY);
    if (config != null) {
      checkValue(parser, CONFIG_KEY, config);
      ConfigFile.readValues(Path.of(config.text()), keys).forEach(values::putIfAbsent);
    }

    values.forEach((key, value) -> checkValue(parser, key, value));
    values.values().removeIf(value -> value.text().isEmpty());
    List<String> arguments = new ArrayList<>();
    values.forEach(
        (key, value) -> {
          arguments.add("--" + key + "=" + value.text());
          try {
            // Parsing after each addition attributes an error to its source.
            parser.parseArgs(arguments.toArray(String[]::new));
          } catch (ParameterException e) {
            throw value.createError(String.valueOf(e.getMessage()));
          }
        });
    return options;
  }

  /** An unset shell variable gives an empty path, which must not turn the secret or TLS off. */
  private static void checkValue(CommandLine parser, String key, SettingValue value) {
    if (value.text().isEmpty() && isPath(parser, key)) {
      throw value.createError(key + " is empty; expected a path");
    }
    value.checkLiteral(key);
  }

  private static boolean isPath(CommandLine parser, String key) {
    return parser.getCommandSpec().findOption("--" + key).type() == Path.class;
  }
}
