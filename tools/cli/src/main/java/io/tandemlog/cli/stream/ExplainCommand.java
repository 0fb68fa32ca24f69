package io.tandemlog.cli.stream;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.ResultWriter;
import io.tandemlog.cli.io.StreamNames;
import io.tandemlog.cli.io.TerminalText;
import io.tandemlog.client.TandemClient;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The {@code explain} command. */
@Command(
    name = "explain",
    description = "Show a stream's partition, leader, pending transactions and followers.")
public final class ExplainCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(paramLabel = "STREAM", description = "The stream's name.")
  private String stream = "";

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  ExplainCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    StreamNames.checkName(stream);
    try (TandemClient client = clientOptions.connect();
        ResultWriter writer = new ResultWriter(console)) {
      JsonNode explanation = JsonMapper.shared().readTree(client.explain(stream).join());
      if (isJson) {
        writer.writeLine(explanation.toString());
      } else {
        explanation.forEachEntry((name, value) -> writeField(writer, name, value));
      }
    }
    return ExitCode.OK;
  }

  /** Writes any field, so that a newer server can explain more. */
  private static void writeField(ResultWriter writer, String name, JsonNode value) {
    String label = TerminalText.escape(name.replace('_', ' ')) + ":";
    if (value.path(0).isObject()) {
      writer.writeLine(label);
      value.forEach(element -> writer.writeLine("  " + TerminalText.escape(formatValue(element))));
    } else {
      writer.writeLine(label + " " + TerminalText.escape(formatValue(value)));
    }
  }

  private static String formatValue(JsonNode value) {
    if (value.isNull() || (value.isContainer() && value.isEmpty())) {
      return "none";
    } else if (value.isObject()) {
      return value
          .propertyStream()
          .map(field -> field.getKey() + "=" + formatValue(field.getValue()))
          .collect(Collectors.joining("  "));
    } else if (value.isArray()) {
      return value.valueStream().map(ExplainCommand::formatValue).collect(Collectors.joining(","));
    }
    return value.asString();
  }
}
