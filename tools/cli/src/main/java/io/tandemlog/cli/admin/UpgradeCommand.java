package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;

/** The {@code cluster upgrade} command. */
@Command(
    name = "upgrade",
    description = {
      "Raise the format level to the highest that every node supports.",
      "Builds that lack that level can no longer run in the cluster."
    })
final class UpgradeCommand implements Callable<Integer> {
  private final Console console;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  UpgradeCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() throws InterruptedException {
    try (AdminClient admin = new AdminClient(clientOptions)) {
      JsonNode result = admin.pollUntilDone("upgrade", AdminClient.createArguments());
      console.printResult("The format level is " + result.path("format_level").asInt(0) + ".");
    }
    return ExitCode.OK;
  }
}
