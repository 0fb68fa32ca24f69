package io.tandemlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import io.tandemlog.storage.disk.ContinuityFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ExtensionContext.Namespace;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/** Three real nodes for all test classes. Each test uses streams of its own. */
public final class SharedCluster implements AutoCloseable {
  private final Path directory;
  private final LocalCluster cluster;

  private SharedCluster() {
    try {
      directory = Files.createTempDirectory("tandem-cli-test");
      cluster =
          new LocalCluster(
              new LocalClusterOptions(directory, 3)
                  .partitionCount(6)
                  // Retention trims only checkpointed records.
                  .serverArguments(List.of("--checkpoint-interval=2s"))
                  .jvmOptions(
                      List.of(
                          "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1", "-Xmx512m")));
      cluster.start();
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("cannot start the shared cluster", e);
    }
  }

  public LocalCluster getLocalCluster() {
    return cluster;
  }

  /** Returns {@code arguments} with the cluster's address. */
  String[] addServers(String... arguments) {
    return Stream.concat(Stream.of(arguments), Stream.of("--servers", cluster.getAddress(0)))
        .toArray(String[]::new);
  }

  CommandResult runCommand(String... arguments) {
    return CommandResult.runCommand(addServers(arguments));
  }

  public CommandResult runSuccessfully(String... arguments) {
    return runCommand(arguments).assertExitCode(0);
  }

  /** Commits {@code lines}, in which single quotes stand for double quotes. */
  CommandResult commitLines(String... lines) {
    byte[] input = String.join("\n", lines).replace('\'', '"').getBytes(UTF_8);
    return CommandResult.runWithInput(input, addServers("commit"));
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    ContinuityFile.deleteFilesOfTree(directory);
    LocalCluster.deleteRecursively(directory);
  }

  /** Starts the cluster on first use, and closes it after the last test. */
  public static final class Resolver implements ParameterResolver {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == SharedCluster.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(Namespace.GLOBAL)
          .computeIfAbsent(SharedCluster.class, _ -> new SharedCluster());
    }
  }
}
