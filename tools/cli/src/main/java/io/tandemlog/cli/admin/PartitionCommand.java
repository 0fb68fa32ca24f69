package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code partition} commands. */
@Command(
    name = "partition",
    description =
        "Split a partition, or recover those that have lost a majority of their replicas for good.",
    subcommands = {PartitionCommand.SplitCommand.class, PartitionCommand.RecoverCommand.class})
public final class PartitionCommand {
  private PartitionCommand() {}

  @Command(
      name = "split",
      description = {
        "Replace a partition by two new ones on the same nodes, each with half of its hash range.",
        "Its writes pause briefly. The cluster finishes the split even if this command is interrupted."
      })
  static final class SplitCommand implements Callable<Integer> {
    private final Console console;

    @Parameters(paramLabel = "ID", description = "The partition's id.")
    private int partitionId;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    SplitCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() throws InterruptedException {
      JsonNode result;
      try (AdminClient admin = new AdminClient(clientOptions)) {
        result =
            admin.pollUntilTimeout(
                "split",
                AdminClient.createArguments().put("partition", partitionId),
                clientOptions.getTimeout());
      }
      boolean isDone = result.path("done").asBoolean(false);
      if (isJson) {
        console.printResult(result.toString());
      } else if (isDone) {
        console.printResult(
            "Partition %d is split into partitions %s and %s."
                .formatted(
                    partitionId, result.path("children").path(0), result.path("children").path(1)));
      }
      if (!isDone) {
        console.printNotice(
            "the split did not finish within --timeout, and goes on; it waits for "
                + result.path("waits_for").asString(""));
      }
      return isDone ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  @Command(
      name = "recover",
      description = {
        "Restart every partition, and the controller, that can elect no leader without the lost nodes, from its best surviving replica.",
        "Replicas that have halted as inconsistent count as missing. If more have halted at one entry than run with it, the group gives up that entry and all later ones.",
        "Without --accept-data-loss, only report what may be lost."
      })
  static final class RecoverCommand implements Callable<Integer> {
    private final Console console;

    @Option(
        names = "--lost",
        paramLabel = "NODE",
        split = ",",
        description =
            "The ids or addresses of the nodes whose data is gone. Replaced nodes always count.")
    private List<String> lostNodes = List.of();

    @Option(
        names = "--keep",
        paramLabel = "NODE",
        split = ",",
        description =
            "In a group with inconsistent replicas, keep the state of these nodes instead of the larger side's. Required if both sides are equal. After trust-disk on disks from before a split, keep these nodes' replicas from after it.")
    private List<String> keptNodes = List.of();

    @Option(
        names = "--accept-data-loss",
        description = "Do it. The lost nodes can never return with their data.")
    private boolean acceptsDataLoss;

    @Option(names = "--json", description = "Print the report as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    RecoverCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() throws InterruptedException {
      ObjectNode arguments = AdminClient.createArguments();
      lostNodes.forEach(arguments.putArray("lost")::add);
      keptNodes.forEach(arguments.putArray("keep")::add);

      try (AdminClient admin = new AdminClient(clientOptions)) {
        JsonNode plan = admin.execute("recover", arguments);
        console.printResult(isJson ? plan.toString() : formatPlan(plan));
        if (!acceptsDataLoss) {
          console.printNotice("nothing was changed; --accept-data-loss carries this out");
          return ExitCode.OK;
        }
        // The address of a lost node soon identifies its replacement instead.
        ArrayNode lostIds = arguments.put("accept_data_loss", true).putArray("lost");
        plan.path("lost_nodes").forEach(nodeId -> lostIds.add(nodeId.toString()));
        JsonNode result = admin.pollUntilTimeout("recover", arguments, clientOptions.getTimeout());
        if (!result.path("done").asBoolean(false)) {
          console.printNotice(
              "the recovery did not finish within --timeout: %d groups await a restart and %s an election; see \"tandem status\", and repeat the command"
                  .formatted(result.path("groups").size(), result.path("electing_groups")));
          return ExitCode.SOFTWARE;
        }
        console.printNotice(
            "every group with a surviving replica has a leader; a restarted partition accepts writes once enough replicas are rebuilt, see \"tandem status\"");
        return result.path("unrecoverable_partitions").isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
      }
    }

    private static String describeLostCommits(long appliedMicros) {
      return appliedMicros == 0
          ? "all its commits"
          : "commits after " + Instant.EPOCH.plus(appliedMicros, ChronoUnit.MICROS);
    }

    private static String describeRestart(JsonNode group) {
      boolean isHalted = group.path("halted").asBoolean(false);
      String source =
          (isHalted ? "the halted replica on node " : "node ") + group.path("survivor").asInt(0);
      if (group.hasNonNull("ancestor")) {
        source += ", which has partition " + group.path("ancestor") + " from before a split";
      }
      if (group.has("controller")) {
        return "The controller restarts from " + source + ".";
      }
      return "Partition %d restarts from %s: %s may be lost, and %s."
          .formatted(
              group.path("partition").asInt(0),
              source,
              describeLostCommits(group.path("applied_timestamp").asLong(0)),
              isHalted
                  ? "the replicas that have applied them are rebuilt"
                  : group.path("in_doubt").asInt(0) + " transactions are in doubt");
    }

    private static String formatPlan(JsonNode plan) {
      List<String> lines = new ArrayList<>();
      for (JsonNode group : plan.path("groups")) {
        lines.add(describeRestart(group));
      }
      plan.path("unrecoverable_partitions")
          .forEach(
              id ->
                  lines.add(
                      "Partition " + id + " has no surviving replica, and stays unavailable."));
      return lines.isEmpty() ? "Every group can elect a leader." : String.join("\n", lines);
    }
  }
}
