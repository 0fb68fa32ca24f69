package io.tandemlog.cli.server;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.disk.DiskMismatchException;
import io.tandemlog.server.node.runtime.OfflineDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** The {@code disk} commands. */
@Command(
    name = "disk",
    description = "Prepare the data directory of a stopped node.",
    subcommands = DiskCommand.SetClusterCommand.class)
public final class DiskCommand {
  private DiskCommand() {}

  @Command(
      name = "set-cluster",
      description =
          "State which cluster a copied, moved or restored data directory belongs to, and print that cluster's id. Run it for each directory before its node starts.")
  static final class SetClusterCommand implements Callable<Integer> {
    private final Console console;

    @Option(
        names = "--data-dir",
        paramLabel = "DIR",
        required = true,
        description = "The data directory of a stopped node.")
    private Path dataDirectory = Path.of("");

    @Option(
        names = "--cluster-id",
        paramLabel = "ID",
        required = true,
        description =
            "For a move or a restore, the cluster's id. For a copy, \"new\" for the first directory, and the printed id for the others.")
    private String clusterId = "";

    @Option(
        names = "--accept-data-loss",
        description =
            "Confirm a directory from before data format 5. Its transactions are whole only if all nodes were stopped during the copy.")
    private boolean acceptsDataLoss;

    SetClusterCommand(Console console) {
      this.console = console;
    }

    @Override
    public Integer call() throws IOException {
      try {
        console.printResult(
            OfflineDisk.setCluster(dataDirectory, createSelector(), acceptsDataLoss).toString());
      } catch (DiskMismatchException e) {
        throw new BadInputException(String.valueOf(e.getMessage()));
      }
      return ExitCode.OK;
    }

    private UnaryOperator<ClusterIdentity> createSelector() {
      if (clusterId.equals("new")) {
        long incarnationId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
        return stored -> new ClusterIdentity(stored.clusterId(), incarnationId);
      }
      ClusterIdentity stated = ServerOptions.parseClusterId(clusterId);
      return _ -> stated;
    }
  }
}
