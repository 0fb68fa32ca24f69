package io.tandemlog.cli;

import static io.tandemlog.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.node.runtime.Server;
import io.tandemlog.server.node.runtime.ServerSettings;
import io.tandemlog.storage.disk.ContinuityFile;
import io.tandemlog.testkit.LoopbackAddresses;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskCommandTest {
  @TempDir Path directory;
  private String address;
  private Server server;
  private String clusterId;

  @BeforeEach
  void formCluster() throws IOException {
    address = LoopbackAddresses.findFreeAddress();
    startServer();
    clusterId =
        getClusterId(
            runCommand(
                "cluster",
                "init",
                "--replicas=1",
                "--partitions=2",
                "--json",
                "--servers",
                address));
  }

  @AfterEach
  void stopServer() throws IOException {
    server.kill();
    ContinuityFile.deleteFilesOfTree(directory);
  }

  @Test
  void copyReportsTheIdThatTheCommandPrinted() throws IOException {
    server.close();

    assertThat(setCluster(clusterId).assertExitCode(0).getLines()).containsExactly(clusterId);
    String copyId = setCluster("new").assertExitCode(0).output().strip();

    assertThat(copyId).matches(clusterId + "-[0-9a-f]{16}");
    assertThat(setCluster(clusterId).assertExitCode(2).error()).contains("cluster " + copyId);
    startServer();
    assertThat(getClusterId(runCommand("status", "--json", "--servers", address)))
        .isEqualTo(copyId);
  }

  @Test
  void refusesBadInputAndARunningNode(@TempDir Path emptyDirectory) {
    assertThat(setCluster("new").assertExitCode(1).error()).contains("in use");
    server.close();

    assertThat(setCluster("old").assertExitCode(2).error()).contains("is not a cluster id");
    assertThat(setCluster("f".repeat(16)).assertExitCode(2).error())
        .contains("belongs to cluster " + clusterId);
    assertThat(
            runCommand("disk", "set-cluster", "--cluster-id=new", "--data-dir=" + emptyDirectory)
                .assertExitCode(2)
                .error())
        .contains("has no data of a cluster");
    assertThat(emptyDirectory).isEmptyDirectory();
  }

  @Test
  void serverExitsWithCode2ForTheIdOfAnotherCluster() throws Exception {
    server.close();

    Process process =
        CommandProcess.startCommand(
            "server",
            "--data-dir=" + directory,
            "--listen=" + address,
            "--http-listen=" + LoopbackAddresses.findFreeAddress(),
            "--cluster-id=" + "f".repeat(16));

    try {
      assertThat(new String(process.getErrorStream().readAllBytes(), UTF_8))
          .contains("belongs to cluster " + clusterId)
          .doesNotContain("Exception");
      assertThat(process.waitFor()).isEqualTo(2);
    } finally {
      process.destroyForcibly();
    }
  }

  private CommandResult setCluster(String id) {
    return runCommand("disk", "set-cluster", "--data-dir=" + directory, "--cluster-id=" + id);
  }

  private void startServer() throws IOException {
    server = Server.start(ServerSettings.createEmbedded(directory, address, List.of()), _ -> {});
  }

  private static String getClusterId(CommandResult result) {
    return result.assertExitCode(0).parseJson().path("cluster_id").asString();
  }
}
