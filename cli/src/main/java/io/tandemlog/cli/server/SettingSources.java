package io.tandemlog.cli.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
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
  private static final int MAX_CONFIG_BYTES = 1 << 20;

  private SettingSources() {}

  static ServerOptions merge(ParseResult flags, Map<String, String> environment) {
    ServerOptions options = new ServerOptions();
    CommandLine parser = new CommandLine(options).setExpandAtFiles(false);
    Set<String> keys = new TreeSet<>();
    parser
        .getCommandSpec()
        .options()
        .forEach(option -> keys.add(option.longestName().substring(2)));

    Map<String, Value> values = new TreeMap<>();
    for (String key : keys) {
      String variable = "TANDEM_" + key.toUpperCase(Locale.ROOT).replace('-', '_');
      OptionSpec flag = flags.matchedOption("--" + key);
      if (flag != null) {
        String text =
            flag.type() == boolean.class
                ? flag.getValue().toString()
                : String.join(",", flag.stringValues());
        values.put(key, new Value(text, "command line"));
      } else if (!environment.getOrDefault(variable, "").isEmpty()) {
        values.put(key, new Value(environment.getOrDefault(variable, ""), variable));
      }
    }
    keys.remove(CONFIG_KEY);
    Value config = values.remove(CONFIG_KEY);
    if (config != null) {
      readConfigFile(Path.of(config.text), keys).forEach(values::putIfAbsent);
    }

    values.values().removeIf(value -> value.text.isEmpty());
    List<String> arguments = new ArrayList<>();
    values.forEach(
        (key, value) -> {
          arguments.add("--" + key + "=" + value.text);
          try {
            // Parsing after each addition attributes an error to its source.
            parser.parseArgs(arguments.toArray(String[]::new));
          } catch (ParameterException e) {
            throw new BadInputException(value.source + ": " + e.getMessage());
          }
        });
    return options;
  }

  private static Map<String, Value> readConfigFile(Path file, Set<String> keys) {
    List<String> lines = readText(file).replace("\uFEFF", "").lines().map(String::strip).toList();
    Map<String, Value> values = new TreeMap<>();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String source = file + " line " + (index + 1);
      int separatorIndex = line.indexOf('=');
      if (separatorIndex < 0) {
        throw new BadInputException(source + ": expected KEY = VALUE");
      }
      String key = line.substring(0, separatorIndex).strip();
      if (!keys.contains(key)) {
        throw new BadInputException(
            source + ": unknown key '" + key + "'; the keys are " + String.join(", ", keys));
      }
      if (values.put(key, new Value(line.substring(separatorIndex + 1).strip(), source)) != null) {
        throw new BadInputException(source + ": key '" + key + "' is set twice");
      }
    }
    return values;
  }

  private static String readText(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_CONFIG_BYTES + 1);
      if (content.length > MAX_CONFIG_BYTES) {
        throw new BadInputException("--config " + file + " exceeds " + MAX_CONFIG_BYTES + " bytes");
      }
      return new String(content, UTF_8);
    } catch (IOException e) {
      throw new BadInputException("cannot read --config: " + Console.describeFailure(e));
    }
  }

  private record Value(String text, String source) {}
}
