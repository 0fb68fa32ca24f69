package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.TerminalText;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code node} commands. */
@Command(
    name = "node",
    description = "Drain or remove a node, check that it can be stopped, or vouch for its disk.",
    subcommands = {
      NodeCommand.DrainCommand.class,
      NodeCommand.RemoveCommand.class,
      NodeCommand.SafeToStopCommand.class,
      TrustDiskCommand.class
    })
public final class NodeCommand {

  private NodeCommand() {}

  /** A command about one node. */
  abstract static class NodeOperation implements Callable<Integer> {
    final Console console;

    @Parameters(paramLabel = "NODE", description = "The node's id or address, as in status.")
    String node = "";

    @Option(names = "--json", description = "Print the result as one JSON object.")
    boolean isJson;

    @Mixin final ClientOptions clientOptions = new ClientOptions();

    NodeOperation(Console console) {
      this.console = console;
    }

    ObjectNode createArguments() {
      ObjectNode arguments = AdminClient.createArguments();
      return node.matches("[0-9]{1,9}")
          ? arguments.put("node", Integer.parseInt(node))
          : arguments.put("node", node);
    }

    /** Runs {@code command}, and polls its progress until the cluster reports it done. */
    JsonNode pollUntilDone(String command, ObjectNode arguments) throws InterruptedException {
      boolean movesReplicas = !arguments.path("leaders_only").asBoolean(false);
      try (AdminClient admin = new AdminClient(clientOptions);
          ProgressBar bar = new ProgressBar(console)) {
        while (true) {
          JsonNode progress = admin.execute(command, arguments);
          long leaderCount = progress.path("remaining_leaders").asLong(0);
          long replicaCount = movesReplicas ? progress.path("remaining_replicas").asLong(0) : 0;
          bar.showProgress(
              leaderCount + replicaCount,
              leaderCount + " leaders and " + replicaCount + " replicas to move");
          if (progress.path("done").asBoolean(false)) {
            return progress;
          }
          // The address of a removed node no longer identifies it.
          arguments.set("node", progress.path("node"));
          arguments.put("progress_only", true);
          Thread.sleep(AdminClient.POLL_MILLIS);
        }
      }
    }

    void printResult(JsonNode result, String outcome) {
      console.printResult(
          isJson ? result.toString() : TerminalText.escapeMessage("Node " + node + " " + outcome));
    }
  }

  @Command(
      name = "drain",
      description = {
        "Move a node's leaders and replicas to other nodes, and wait until that is done.",
        "Interrupting the command does not stop the drain; --cancel does."
      })
  static final class DrainCommand extends NodeOperation {
    @Option(names = "--leaders-only", description = "Keep the replicas, as before a restart.")
    private boolean isLeadersOnly;

    @Option(names = "--cancel", description = "End the drain, so the node gets its share again.")
    private boolean isCancel;

    DrainCommand(Console console) {
      super(console);
    }

    @Override
    public Integer call() throws InterruptedException {
      ObjectNode arguments = createArguments().put("leaders_only", isLeadersOnly);
      if (isCancel) {
        arguments.put("cancel", true);
        printResult(AdminClient.executeOnce(clientOptions, "drain", arguments), "is not draining.");
      } else {
        printResult(pollUntilDone("drain", arguments), "is drained.");
      }
      return ExitCode.OK;
    }
  }

  @Command(
      name = "remove",
      description = "Rebuild a live or dead node's replicas elsewhere, then remove it for good.")
  static final class RemoveCommand extends NodeOperation {
    RemoveCommand(Console console) {
      super(console);
    }

    @Override
    public Integer call() throws InterruptedException {
      printResult(pollUntilDone("remove", createArguments()), "is removed.");
      return ExitCode.OK;
    }
  }

  @Command(
      name = "safe-to-stop",
      description =
          "Exit 0 if every partition and the cluster keep a working majority without the node, and 1 otherwise.")
  static final class SafeToStopCommand extends NodeOperation {
    SafeToStopCommand(Console console) {
      super(console);
    }

    @Override
    public Integer call() {
      JsonNode result = AdminClient.executeOnce(clientOptions, "safe-to-stop", createArguments());
      boolean isSafe = result.path("safe").asBoolean(false);
      StringBuilder outcome =
          new StringBuilder(isSafe ? "is safe to stop." : "is NOT safe to stop.");
      result.path("reasons").forEach(reason -> outcome.append("\n  ").append(reason.asString()));
      printResult(result, outcome.toString());
      return isSafe ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }
}
