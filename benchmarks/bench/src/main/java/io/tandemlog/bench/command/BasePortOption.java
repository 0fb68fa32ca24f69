package io.tandemlog.bench.command;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.localcluster.LocalClusterOptions;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that fixes the ports of a temporary cluster. */
final class BasePortOption {
  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Node i serves on PORT + i. Default: free ports.")
  private int basePort;

  /** Returns the port, which is valid for {@code nodeCount} nodes, or 0 for free ports. */
  int getBasePort(int nodeCount) {
    if (basePort != 0) {
      BadInputException.checkInput(
          () -> new LocalClusterOptions(Path.of(""), nodeCount).basePort(basePort));
    }
    return basePort;
  }
}
