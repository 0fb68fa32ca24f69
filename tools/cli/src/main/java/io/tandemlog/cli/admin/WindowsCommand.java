package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.DurationConverter;
import io.tandemlog.server.kernel.Windows;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code cluster windows} command. */
@Command(
    name = "windows",
    description = {
      "Print or change the cluster's key window and retry window.",
      "A change needs every node. A longer window does not restore forgotten keys."
    })
final class WindowsCommand implements Callable<Integer> {
  private final Console console;

  @Option(
      names = "--key-window",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long an idempotency key is remembered.")
  private @Nullable Duration keyWindow;

  @Option(
      names = "--retry-window",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long a transaction can be sent again.")
  private @Nullable Duration retryWindow;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  WindowsCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    ObjectNode arguments = AdminClient.createArguments();
    if (keyWindow != null) {
      arguments.put("key_window_ms", keyWindow.toMillis());
    }
    if (retryWindow != null) {
      arguments.put("retry_window_ms", retryWindow.toMillis());
    }
    JsonNode result = AdminClient.executeOnce(clientOptions, "windows", arguments);
    Windows windows =
        Windows.of(
            Duration.ofMillis(result.path("retry_window_ms").asLong()),
            Duration.ofMillis(result.path("key_window_ms").asLong()));
    console.printResult(isJson ? result.toString() : "The cluster has " + windows + ".");
    return ExitCode.OK;
  }
}
