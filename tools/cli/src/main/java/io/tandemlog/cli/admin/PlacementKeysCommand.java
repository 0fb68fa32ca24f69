package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** The {@code placement-keys} command. */
@Command(
    name = "placement-keys",
    description = {
      "Print placement keys, one per line, spread evenly over the current leaders.",
      "Streams whose names contain the same {KEY} share a partition, and a client with that key connects to its leader."
    })
public final class PlacementKeysCommand implements Callable<Integer> {
  private final Console console;

  @Option(
      names = "--count",
      paramLabel = "N",
      required = true,
      description = "How many keys to print, usually one for each client.")
  private int count;

  @Option(names = "--json", description = "Print one JSON object.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  PlacementKeysCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    JsonNode result =
        AdminClient.executeOnce(
            clientOptions, "placement-keys", AdminClient.createArguments().put("count", count));
    console.printResult(
        isJson
            ? result.toString()
            : result
                .path("keys")
                .valueStream()
                .map(JsonNode::asString)
                .collect(Collectors.joining("\n")));
    return ExitCode.OK;
  }
}
