package io.tandemlog.bench.command;

import io.tandemlog.bench.fault.DisposableCluster;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that starts its own cluster of three nodes. */
final class ThreeNodeOptions {
  private static final int NODE_COUNT = 3;

  @Option(
      names = "--server-cpus",
      paramLabel = "LIST",
      description = "CPUs to split among the nodes, such as 0-11.")
  private @Nullable String serverCpus;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "Where to create the cluster's directory. Default: the temporary directory.")
  private @Nullable Path directory;

  @Option(names = "--keep-files", description = "Leave the nodes' data and logs.")
  private boolean keepsFiles;

  @Mixin private final BasePortOption portOption = new BasePortOption();

  DisposableCluster.Settings createSettings() {
    return new DisposableCluster.Settings(
        NODE_COUNT,
        directory,
        BenchCommand.parseCpus(serverCpus),
        0,
        portOption.getBasePort(NODE_COUNT),
        keepsFiles,
        false);
  }
}
