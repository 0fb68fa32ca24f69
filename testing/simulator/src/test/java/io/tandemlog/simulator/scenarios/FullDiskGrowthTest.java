package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four of twelve partitions have filled all three disks, and the operator adds one node. */
class FullDiskGrowthTest {
  private static final long RESERVE_BYTES = 1 << 20;

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 8})
  void addedNodeTakesALargeReplicaFromEachFullNode(int firstLargeId) {
    ClusterSettings settings =
        ClusterSettings.createDefault(3, 12).withReplication(ReplicationSettings.createTiny());
    Scenario scenario =
        new Scenario(
            1,
            Scenario.changeSettings(
                settings,
                3,
                settings.storage().withDiskLimits(RESERVE_BYTES, StorageSettings.UNLIMITED)));
    SimulatedCluster cluster = scenario.cluster;
    List<SimulatedNode> oldNodes = List.copyOf(cluster.getNodes());
    TandemClient client = scenario.connectClient();
    List<String> streams =
        IntStream.range(firstLargeId, firstLargeId + 4)
            .mapToObj(partitionId -> findStream(cluster, partitionId))
            .toList();
    for (int index = 0; index < 160; index++) {
      scenario.commit(client, appendToAll(".".repeat(20_000), streams.get(index % 4)));
    }
    // The cleaner first frees the padding of the batches.
    for (int round = 0; round < 3; round++) {
      oldNodes.forEach(node -> node.getDisk().limitFreeBytes(RESERVE_BYTES * 3 / 4));
      scenario.runFor(4 * SECOND);
    }
    assertThat(oldNodes).allMatch(FullDiskGrowthTest::isNearlyFull);

    cluster.addNode().start();
    scenario.runFor(25 * SECOND);

    assertThat(cluster.getNodes()).noneMatch(FullDiskGrowthTest::isNearlyFull);
    streams.forEach(stream -> scenario.commit(client, appendToAll("", stream)));
  }

  private static boolean isNearlyFull(SimulatedNode node) {
    return node.getDisk().getStorage().getLog().isNearlyFull();
  }

  private static String findStream(SimulatedCluster cluster, int partitionId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "stream-" + index)
        .filter(stream -> cluster.getPartitionId(stream) == partitionId)
        .findFirst()
        .orElseThrow();
  }
}
