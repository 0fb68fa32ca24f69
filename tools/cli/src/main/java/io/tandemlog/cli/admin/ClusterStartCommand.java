package io.tandemlog.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.cli.io.BadInputException;
import io.tandemlog.cli.io.Console;
import io.tandemlog.cli.io.SecretOption;
import io.tandemlog.cli.tls.LocalCertificateIssuer;
import io.tandemlog.localcluster.CpuList;
import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import io.tandemlog.storage.disk.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The {@code cluster start} command. */
@Command(
    name = "start",
    description = {
      "Start node processes on loopback, and return when they accept writes.",
      "Prints their addresses. Run again on the same directory, it starts the nodes that are not"
          + " running, with the earlier port, CPUs, secret file, TLS and server options."
    },
    footer = "%nExample:%n  tandem cluster start --nodes 3 --dir /tmp/tandem")
final class ClusterStartCommand implements Callable<Integer> {
  private static final int DEFAULT_BASE_PORT = 7400;

  private final Console console;

  @Option(names = "--nodes", paramLabel = "N", required = true, description = "The node count.")
  private int nodeCount;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      required = true,
      description = "Node i has node-i/data, node-i/pid and node-i/server.log in it.")
  private Path directory = Path.of("");

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Node i serves on PORT + i, and HTTP on PORT + 1000 + i. Default: 7400.")
  private @Nullable Integer basePort;

  @Option(
      names = "--cpus",
      paramLabel = "LIST",
      description = "CPUs to split among the nodes, such as 0-11. Default: no pinning.")
  private @Nullable String cpus;

  @Option(names = "--partitions", paramLabel = "P", description = "As for cluster init.")
  private @Nullable Integer partitionCount;

  @Option(
      names = "--replicas",
      paramLabel = "R",
      description = "As for cluster init. Default: 3, once there are that many nodes.")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--tls",
      description =
          "Use TLS, with new certificates in DIR/tls. Clients need --tls-ca DIR/tls/ca.pem.")
  private boolean usesTls;

  @Mixin private final SecretOption secretOption = new SecretOption();

  @Parameters(paramLabel = "SERVER_OPTION", description = "Options for every server, after --.")
  private List<String> serverArguments = List.of();

  ClusterStartCommand(Console console) {
    this.console = console;
  }

  /** What a later start on the same directory repeats, unless its options say otherwise. */
  record SavedSettings(
      int basePort,
      @Nullable String cpus,
      @Nullable String secretFile,
      @Nullable Boolean usesTls,
      List<String> serverArguments) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path settingsFile = directory.resolve("cluster.json");
    SavedSettings settings = mergeSettings(settingsFile);
    LocalCluster cluster =
        new LocalCluster(BadInputException.checkInput(() -> createOptions(settings)));
    cluster.start();
    FileTrees.replaceFile(
        settingsFile,
        directory.toAbsolutePath().resolve("cluster.json.tmp"),
        (JsonMapper.shared().writeValueAsString(settings) + "\n").getBytes(UTF_8));
    console.printNotice("the cluster accepts writes");
    console.printResult(String.join(",", cluster.getAddresses()));
    return ExitCode.OK;
  }

  private SavedSettings mergeSettings(Path settingsFile) throws IOException {
    SavedSettings saved = new SavedSettings(DEFAULT_BASE_PORT, null, null, false, List.of());
    if (Files.exists(settingsFile)) {
      try {
        saved = JsonMapper.shared().readValue(Files.readString(settingsFile), SavedSettings.class);
      } catch (JacksonException e) {
        throw new BadInputException(settingsFile + " is invalid: " + e.getOriginalMessage());
      }
      if (basePort != null && basePort != saved.basePort()) {
        throw new BadInputException(
            "--base-port is %d, but the cluster in %s uses %d"
                .formatted(basePort, directory, saved.basePort()));
      }
    }
    Path secretFile = secretOption.getFile();
    if (secretFile != null) {
      // An error would show the absolute path, even if the value is the secret itself.
      SecretOption.readSecretFile(secretFile);
    }
    return new SavedSettings(
        Objects.requireNonNullElse(basePort, saved.basePort()),
        cpus != null ? cpus : saved.cpus(),
        secretFile != null ? secretFile.toAbsolutePath().toString() : saved.secretFile(),
        usesTls || Boolean.TRUE.equals(saved.usesTls()),
        serverArguments.isEmpty() ? saved.serverArguments() : serverArguments);
  }

  private LocalClusterOptions createOptions(SavedSettings settings) {
    LocalClusterOptions options =
        new LocalClusterOptions(directory, nodeCount)
            .basePort(settings.basePort())
            .cpus(settings.cpus() == null ? null : CpuList.parse(settings.cpus()))
            .partitionCount(ClusterCommand.checkCount("--partitions", partitionCount))
            .replicaCount(ClusterCommand.checkCount("--replicas", replicaCount))
            .tls(Boolean.TRUE.equals(settings.usesTls()) ? new LocalCertificateIssuer() : null)
            .keepRunningOnExit()
            .progressListener(console::printNotice);
    if (replicaCount != null && replicaCount > nodeCount) {
      throw new BadInputException("--replicas is " + replicaCount + ", which exceeds --nodes");
    }
    List<String> arguments = new ArrayList<>(settings.serverArguments());
    if (settings.secretFile() != null) {
      options.secret(SecretOption.readSecretFile(Path.of(settings.secretFile())));
      arguments.addAll(List.of("--secret-file", settings.secretFile()));
    }
    return options.serverArguments(arguments);
  }
}
