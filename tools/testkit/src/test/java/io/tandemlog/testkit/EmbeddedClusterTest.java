package io.tandemlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.storage.disk.ContinuityFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class EmbeddedClusterTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void keepsRecordsWhenEachNodeIsKilledInTurn(int nodeCount) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, nodeCount);
        TandemClient client = cluster.connectClient()) {
      for (int index = 0; index < nodeCount; index++) {
        client.commit(Transaction.builder().append("a", "x").append("b", "y").build()).join();
        cluster.killNode(index);
        cluster.startNode(index);
        cluster.waitUntilHealthy();
      }
      assertThat(client.readAll(List.of("b"), Position.earliest()).join())
          .hasSize(nodeCount)
          .map(StreamRecord::getText)
          .containsOnly("y");
    }
  }

  @Test
  void nodeRejoinsWithAnEmptyDirectory() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3)) {
      cluster.killNode(2);
      ContinuityFile.deleteFilesOfTree(directory.resolve("node-2"));
      Files.move(directory.resolve("node-2"), directory.resolve("lost"));

      cluster.startNode(2);

      cluster.waitUntilHealthy();
      assertThat(directory.resolve("node-2/tandem/label"))
          .hasSameTextualContentAs(directory.resolve("lost/tandem/label"));
    } finally {
      ContinuityFile.deleteFilesOfTree(directory);
    }
  }

  @Test
  void continuityFilesOutliveKilledNodesUntilClose() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3)) {
      cluster.killNode(0);
      cluster.killNode(1);
      for (int index = 0; index < 3; index++) {
        assertThat(findContinuityFiles(index)).hasSize(1);
      }
      cluster.startNode(1);
    }
    for (int index = 0; index < 3; index++) {
      assertThat(findContinuityFiles(index)).isEmpty();
    }
  }

  @Test
  void rejectsAnInvalidNodeCount() {
    assertThatThrownBy(() -> EmbeddedCluster.start(directory, 0))
        .hasMessage("nodeCount is 0, expected 1 to 16");
  }

  private List<Path> findContinuityFiles(int nodeIndex) throws IOException {
    String dataDirectory = directory.resolve("node-" + nodeIndex).toRealPath().toString();
    String pathHash =
        UUID.nameUUIDFromBytes(dataDirectory.getBytes(StandardCharsets.UTF_8)).toString();
    try (Stream<Path> files = Files.list(Path.of("/dev/shm"))) {
      return files.filter(file -> file.toString().endsWith(pathHash)).toList();
    }
  }
}
