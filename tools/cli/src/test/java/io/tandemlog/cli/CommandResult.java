package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.cli.io.Console;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of a command that ran in this JVM. */
public record CommandResult(int exitCode, String output, String error) {
  public static CommandResult runCommand(String... arguments) {
    return runWithInput(new byte[0], arguments);
  }

  static CommandResult runWithInput(byte[] input, String... arguments) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    StringWriter error = new StringWriter();
    Console console =
        new Console(new ByteArrayInputStream(input), output, new PrintWriter(error, true), false);
    int exitCode = TandemCommand.execute(console, arguments);
    return new CommandResult(exitCode, output.toString(UTF_8), error.toString());
  }

  public CommandResult assertExitCode(int expectedExitCode) {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedExitCode);
    return this;
  }

  List<String> getLines() {
    return output.lines().toList();
  }

  public JsonNode parseJson() {
    return JsonMapper.shared().readTree(output);
  }

  public List<JsonNode> parseJsonLines() {
    return output.lines().map(JsonMapper.shared()::readTree).toList();
  }

  /** Returns the results of {@code commit} in the order of its input. */
  List<JsonNode> parseCommitResults() {
    return parseJsonLines().stream()
        .sorted(Comparator.comparingLong(result -> result.get("line").asLong()))
        .toList();
  }
}
