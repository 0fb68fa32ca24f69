package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterInitTest {
  @ParameterizedTest
  @CsvSource({"--partitions=2, true", "--replicas=1, false"})
  void warnsIfThereAreFewerNodesThanReplicas(
      String option, boolean isWarningExpected, @TempDir Path directory) throws IOException {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    String address = LoopbackAddresses.findFreeAddress();
    try (Server _ =
        Server.start(ServerSettings.createEmbedded(directory, address, List.of()), failures::add)) {
      CommandResult result =
          CommandResult.runCommand(
                  "cluster", "init", option, "--expected-nodes=1", "--servers", address)
              .assertExitCode(0);
      assertThat(result.output()).contains("is created");
      assertThat(result.error().contains("the replica count is 1")).isEqualTo(isWarningExpected);
    }
    assertThat(failures).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"--replicas=3, already exists with 1", "--partitions=5, already exists with 2"})
  void failsIfTheClusterExistsWithOtherCounts(
      String option, String expectedError, @TempDir Path directory) throws IOException {
    String address = LoopbackAddresses.findFreeAddress();
    try (Server _ =
        Server.start(ServerSettings.createEmbedded(directory, address, List.of()), _ -> {})) {
      CommandResult.runCommand(
              "cluster", "init", "--replicas=1", "--partitions=2", "--servers", address)
          .assertExitCode(0);

      CommandResult result =
          CommandResult.runCommand("cluster", "init", option, "--servers", address);

      assertThat(result.exitCode()).isNotZero();
      assertThat(result.error()).contains(expectedError);
    }
  }
}
