package io.tandemlog.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import java.nio.file.Path;
import java.util.List;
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
  void rejectsAnInvalidNodeCount() {
    assertThatThrownBy(() -> EmbeddedCluster.start(directory, 0))
        .hasMessage("nodeCount is 0, expected 1 to 16");
  }
}
