package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.localcluster.LocalCluster;
import io.tandemlog.localcluster.LocalClusterOptions;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCommandsTest {
  @TempDir Path directory;

  /** Chooses the ports and observes the processes that the commands start. */
  private LocalCluster nodes;

  private int basePort;

  @BeforeEach
  void choosePorts() throws IOException {
    nodes = new LocalCluster(new LocalClusterOptions(directory, 4));
    basePort = Integer.parseInt(nodes.getAddress(0).substring("127.0.0.1:".length()));
  }

  @AfterEach
  void killNodes() {
    nodes.close();
  }

  @Test
  void runningClusterOfOneGrowsAlsoIfAnEarlierReleaseStoredNoId() throws IOException {
    startCluster(1, "--base-port=" + basePort, "--partitions=2").assertExitCode(0);
    Files.writeString(directory.resolve("initialized"), "");

    startCluster(2).assertExitCode(0);

    assertThat(
            CommandResult.runCommand("status", "--json", "--servers", nodes.getAddress(1))
                .parseJson()
                .path("nodes"))
        .hasSize(2);
  }

  @Test
  void clusterIsStartedRepairedGrownShrunkAndStopped() throws Exception {
    String secretFile =
        Files.writeString(directory.resolve("secret"), "0123456789abcdef0123\n").toString();
    CommandResult start =
        startCluster(3, "--base-port=" + basePort, "--partitions=4", "--secret-file", secretFile);
    assertThat(start.assertExitCode(0).output().strip())
        .isEqualTo(String.join(",", nodes.getAddresses().subList(0, 3)));
    assertThat(
            CommandResult.runCommand("status", "--servers", nodes.getAddress(0))
                .assertExitCode(1)
                .error())
        .contains("UNAUTHENTICATED");
    runAuthenticated(0, "append", "a", "kept");

    assertThat(startCluster(3, "--partitions=8").assertExitCode(1).error())
        .contains("already exists with 4");

    long survivorPid = nodes.getPid(0).orElseThrow();
    nodes.wipeNode(1);
    Files.writeString(directory.resolve("node-1/pid"), survivorPid + "\n");
    assertThat(startCluster(4).assertExitCode(0).error()).contains("starting 2 of 4 nodes");
    assertThat(nodes.getPid(0)).hasValue(survivorPid);
    assertThat(runAuthenticated(1, "read", "a").getLines()).containsExactly("a\t0\tkept");

    assertThat(runAuthenticated(3, "node", "remove", nodes.getAddress(0)).output())
        .contains("is removed");
    assertThat(runAuthenticated(3, "status", "--json").parseJson().get("nodes"))
        .extracting(node -> node.get("address").asString())
        .containsExactlyInAnyOrder(nodes.getAddress(1), nodes.getAddress(2), nodes.getAddress(3));
    for (int attempt = 0; attempt < 8; attempt++) {
      String servers = nodes.getAddress(0) + "," + nodes.getAddress(3);
      assertThat(
              CommandResult.runCommand("status", "--servers", servers, "--secret-file", secretFile)
                  .output())
          .doesNotContain("was removed");
    }
    Path settingsFile = directory.resolve("cluster.json");
    Path previousFile = Files.createLink(directory.resolve("previous.json"), settingsFile);
    assertThat(startCluster(4).assertExitCode(0).error()).contains("starting 0 of 4 nodes");
    // A power loss can leave a file empty that was overwritten in place.
    assertThat(Files.isSameFile(settingsFile, previousFile)).isFalse();

    CommandResult.runCommand("cluster", "stop", "--dir", directory.toString()).assertExitCode(0);
    assertThat(IntStream.range(0, 4).filter(nodes::isRunning)).isEmpty();
    assertThat(nodes.getDataDirectory(0)).isNotEmptyDirectory();
  }

  @Test
  void failFastEndsOnlyTheLinesOfAnUnavailablePartition() throws Exception {
    startCluster(3, "--base-port=" + basePort, "--partitions=3", "--replicas=1").assertExitCode(0);
    String lines =
        IntStream.range(0, 30)
            .mapToObj(index -> "{\"appends\":[{\"stream\":\"s" + index + "\",\"data\":\"x\"}]}\n")
            .collect(Collectors.joining());
    String file = Files.writeString(directory.resolve("lines"), lines).toString();
    nodes.killNode(2);

    CommandResult result =
        CommandResult.runCommand(
            "commit", file, "--fail-fast", "--timeout=1h", "--servers", nodes.getAddress(0));

    assertThat(result.assertExitCode(1).getLines())
        .hasSize(30)
        .anyMatch(line -> line.contains("\"committed\""))
        .anyMatch(line -> line.contains("\"error\":\"UNAVAILABLE\",\"retryable\":true"));
  }

  @Test
  void portInUseIsNamedAndLeavesNoNodeRunning() throws IOException {
    try (var _ = new ServerSocket(basePort + 1, 0, InetAddress.ofLiteral("127.0.0.1"))) {
      assertThat(startCluster(3, "--base-port=" + basePort).assertExitCode(1).error())
          .contains("node-1: address " + nodes.getAddress(1) + " is in use");
    }
    assertThat(nodes.isRunning(0)).isFalse();
  }

  @Test
  void nodeThatExitsIsReportedWithItsLog() {
    assertThat(
            startCluster(1, "--base-port=" + basePort, "--", "--no-such-option")
                .assertExitCode(1)
                .error())
        .contains("node-0 exited", "server.log", "--no-such-option");
  }

  @Test
  void stopIgnoresAnotherProcessWithAReusedPid() throws IOException {
    Process unrelated = new ProcessBuilder("sleep", "600").start();
    try {
      Files.writeString(
          Files.createDirectory(directory.resolve("node-0")).resolve("pid"),
          unrelated.pid() + "\n");
      assertThat(
              CommandResult.runCommand("cluster", "stop", "--dir", directory.toString())
                  .assertExitCode(0)
                  .error())
          .contains("stopped 0 nodes");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroyForcibly();
    }
  }

  private CommandResult startCluster(int nodeCount, String... options) {
    return runJoined(
        List.of("cluster", "start", "--nodes=" + nodeCount, "--dir=" + directory),
        List.of(options));
  }

  private CommandResult runAuthenticated(int nodeIndex, String... arguments) {
    List<String> options =
        List.of(
            "--servers=" + nodes.getAddress(nodeIndex),
            "--secret-file=" + directory.resolve("secret"));
    return runJoined(List.of(arguments), options).assertExitCode(0);
  }

  private static CommandResult runJoined(List<String> arguments, List<String> options) {
    return CommandResult.runCommand(
        Stream.concat(arguments.stream(), options.stream()).toArray(String[]::new));
  }
}
