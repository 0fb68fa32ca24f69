package io.tandemlog.cli.admin;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.ClientOptions;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.TerminalText;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The {@code cluster} commands. */
@Command(
    name = "cluster",
    description =
        "Initialize, configure or upgrade a cluster, or start and stop one on this machine.",
    subcommands = {
      ClusterCommand.InitCommand.class,
      ClusterStartCommand.class,
      ClusterCommand.StopCommand.class,
      UpgradeCommand.class,
      WindowsCommand.class
    })
public final class ClusterCommand {
  private ClusterCommand() {}

  @Command(
      name = "init",
      description =
          "Form a new cluster from the joined nodes. A repeat changes nothing, and fails if its counts differ.")
  static final class InitCommand implements Callable<Integer> {
    private static final String STARTING_NODES = "starting_nodes";

    private final Console console;

    @Option(
        names = "--partitions",
        paramLabel = "P",
        description =
            "At the start; they split as nodes are added. Default: 2 per node, or more if the nodes have many cores.")
    private @Nullable Integer partitionCount;

    @Option(names = "--replicas", paramLabel = "R", description = "Per partition. Default: 3.")
    private @Nullable Integer replicaCount;

    @Option(
        names = "--expected-nodes",
        paramLabel = "N",
        description =
            "Wait, for up to --timeout, until this many nodes have joined. Default: --replicas.")
    private @Nullable Integer expectedNodeCount;

    @Option(names = "--json", description = "Print the result as one JSON object.")
    private boolean isJson;

    @Mixin private final ClientOptions clientOptions = new ClientOptions();

    InitCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() {
      ObjectNode arguments = AdminClient.createArguments();
      putCount(arguments, "partitions", partitionCount);
      putCount(arguments, "replicas", replicaCount);
      putCount(arguments, "expected_nodes", expectedNodeCount);
      // The client retransmits the command if the answer is lost.
      arguments.put("init_id", ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
      JsonNode result = initializeCluster(arguments);
      String summary =
          "Cluster %s %s: %s nodes, %s partitions, %s replicas"
              .formatted(
                  result.path("cluster_id").asString(),
                  result.path("created").asBoolean(false) ? "is created" : "already exists",
                  result.path("nodes"),
                  result.path("partitions"),
                  result.path("replicas"));
      console.printResult(isJson ? result.toString() : TerminalText.escape(summary));
      int actualCount = result.path("replicas").asInt(0);
      if (actualCount < result.path("replication_factor").asInt(0)) {
        console.printNotice(
            "warning: too few nodes have joined, so the replica count is "
                + actualCount
                + " until more do; losing a disk can lose acknowledged records");
      }
      if (!result.path(STARTING_NODES).isEmpty()) {
        console.printNotice(
            "warning: the nodes " + result.path(STARTING_NODES) + " are down or still starting");
      }
      return ExitCode.OK;
    }

    /** A node waits a few seconds for the others to start, and a large cluster takes longer. */
    private JsonNode initializeCluster(ObjectNode arguments) {
      long deadlineNanos = System.nanoTime() + clientOptions.getTimeout().toNanos();
      // The nodes may still be starting, so the first connection gets the whole timeout.
      try (AdminClient admin =
          new AdminClient(
              clientOptions.createBuilder().connectTimeout(clientOptions.getTimeout()))) {
        ObjectNode result = (ObjectNode) admin.execute("init", arguments);
        while (result.path("created").asBoolean(false)
            && !result.path(STARTING_NODES).isEmpty()
            && System.nanoTime() - deadlineNanos < 0) {
          result.set(STARTING_NODES, admin.execute("init", arguments).path(STARTING_NODES));
        }
        return result;
      }
    }

    private static void putCount(ObjectNode arguments, String name, @Nullable Integer count) {
      if (count != null) {
        arguments.put(name, checkCount("--" + name.replace('_', '-'), count));
      }
    }
  }

  /** Returns {@code count} if it is null or positive. */
  static @Nullable Integer checkCount(String option, @Nullable Integer count) {
    if (count != null && count < 1) {
      throw new BadInputException(option + " is " + count + "; expected at least 1");
    }
    return count;
  }

  @Command(name = "stop", description = "Stop the nodes of a local cluster. Their data stays.")
  static final class StopCommand implements Callable<Integer> {
    private final Console console;

    @Option(
        names = "--dir",
        paramLabel = "DIR",
        required = true,
        description = "The directory given to cluster start.")
    private Path directory = Path.of("");

    StopCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (!Files.isDirectory(directory.resolve("node-0"))) {
        throw new BadInputException("--dir " + directory + " has no local cluster");
      }
      console.printNotice("stopped " + LocalCluster.stopAll(directory) + " nodes");
      return ExitCode.OK;
    }
  }
}
