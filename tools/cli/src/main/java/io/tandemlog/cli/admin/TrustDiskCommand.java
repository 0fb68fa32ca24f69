package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The {@code node trust-disk} command. */
@Command(
    name = "trust-disk",
    description = {
      "Vouch for a rebooted node's disk, so that its partitions stop waiting for a node that is down.",
      "If the disk is an earlier copy, acknowledged records can be lost. Starting the awaited node is always safe.",
      "It also gives up damaged entries that no replica can supply, with all later records of their partitions.",
      "If damaged records keep a replica from catching up, it copies all others, and those offsets stay unreadable.",
      "If status reports a forked log, NODE names the side to keep; --all keeps the most recent log. The other side is given up.",
      "If status keeps reporting inconsistent replicas, it replaces them by their leader's state, which may be the wrong one.",
      "Except after damaged records or inconsistent replicas alone, follows of the affected partitions end with HISTORY_CHANGED."
    })
final class TrustDiskCommand implements Callable<Integer> {
  private final Console console;

  @Parameters(
      paramLabel = "NODE",
      arity = "0..1",
      description = "The node's id or address, as in status.")
  private @Nullable String node;

  @Option(names = "--all", description = "Vouch for every running node instead.")
  private boolean isAll;

  @Option(names = "--accept-data-loss", required = true, description = "Confirm the risk.")
  private boolean acceptsDataLoss;

  @Option(names = "--json", description = "Print the result as one JSON object.")
  private boolean isJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  TrustDiskCommand(Console console) {
    this.console = console;
  }

  @Override
  public Integer call() {
    if (isAll == (node != null)) {
      throw new BadInputException("give either NODE or --all");
    }
    JsonNode result =
        AdminClient.executeOnce(
            clientOptions,
            "trust-disk",
            AdminClient.createArguments()
                .put("node", node)
                .put("all", isAll)
                .put("accept_data_loss", acceptsDataLoss));
    String outcome =
        result.path("trusted").asBoolean(false)
            ? "The waiting replicas now count in elections."
            : "No replica was waiting; nothing has changed.";
    console.printResult(isJson ? result.toString() : outcome);
    return ExitCode.OK;
  }
}
