package io.tandemlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.cli.io.Console;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import tools.jackson.databind.JsonNode;

@ExtendWith(SharedCluster.Resolver.class)
class AdminCommandsTest {
  private final SharedCluster cluster;

  AdminCommandsTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void statusShowsEveryNode() throws InterruptedException {
    JsonNode nodes = awaitHealthyStatus().get("nodes");
    assertThat(nodes)
        .extracting(node -> node.get("state").asString())
        .containsExactly("up", "up", "up");
    assertThat(nodes).extracting(node -> node.get("replica_count").asInt()).containsOnly(6);
    assertThat(nodes.valueStream().mapToInt(node -> node.get("leader_count").asInt()).sum())
        .isEqualTo(6);
    assertThat(cluster.runSuccessfully("status", "--partitions").output())
        .contains("3 nodes, 6 partitions, 3 replicas", "PARTITION")
        .contains(cluster.getLocalCluster().getAddresses());
  }

  @Test
  void secondInitChangesNothing() {
    JsonNode result = cluster.runSuccessfully("cluster", "init", "--json").parseJson();
    assertThat(result.get("created").booleanValue()).isFalse();
    assertThat(result.get("partitions").asInt()).isEqualTo(6);
  }

  @Test
  void drainMovesLeadersAndCanBeCancelled() throws InterruptedException {
    String address = cluster.getLocalCluster().getAddress(2);
    CommandResult drain =
        cluster.runSuccessfully("node", "drain", address, "--leaders-only", "--json");
    assertThat(drain.parseJson().get("remaining_leaders").asInt()).isZero();
    assertThat(drain.error()).contains("] 0 leaders and 0 replicas to move");

    cluster.runSuccessfully("node", "drain", address, "--cancel");
    awaitHealthyStatus();
  }

  @Test
  void nodeIsSafeToStopOnlyWhileTheOthersRun() throws Exception {
    LocalCluster nodes = cluster.getLocalCluster();
    awaitExitCode(0, "node", "safe-to-stop", nodes.getAddress(1));
    nodes.pauseNode(2);
    try {
      assertThat(awaitExitCode(1, "node", "safe-to-stop", nodes.getAddress(1)).output())
          .contains("NOT safe");
      OutputStream closedPipe =
          new OutputStream() {
            @Override
            public void write(int value) throws IOException {
              throw new IOException("Broken pipe");
            }
          };
      Console console =
          new Console(
              InputStream.nullInputStream(),
              closedPipe,
              new PrintWriter(Writer.nullWriter()),
              false);
      assertThat(
              TandemCommand.execute(
                  console,
                  "node",
                  "safe-to-stop",
                  nodes.getAddress(1),
                  "--servers",
                  nodes.getAddress(0)))
          .isEqualTo(1);
    } finally {
      nodes.resumeNode(2);
    }
    awaitHealthyStatus();
  }

  @Test
  void unknownNodeIsBadInput() {
    assertThat(cluster.runCommand("node", "remove", "99").assertExitCode(2).error()).contains("99");
  }

  private CommandResult awaitExitCode(int exitCode, String... arguments)
      throws InterruptedException {
    while (true) {
      CommandResult result = cluster.runCommand(arguments);
      if (result.exitCode() == exitCode) {
        return result;
      }
      Thread.sleep(100);
    }
  }

  private JsonNode awaitHealthyStatus() throws InterruptedException {
    while (true) {
      JsonNode status = cluster.runSuccessfully("status", "--json").parseJson();
      if (status.get("healthy").booleanValue()) {
        return status;
      }
      Thread.sleep(100);
    }
  }
}
