package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.partition.MemorySettings;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A node has so little memory for unstored changes that applying waits for checkpoints. */
class CheckpointBatchTest {
  private static final int PARTITION_COUNT = 12;

  @Test
  void followerWithASlowDiskKeepsUpInAllPartitions() {
    Scenario scenario = new Scenario(1, createSettings());
    SimulatedNode follower = scenario.cluster.getNode(0);
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(1));
    follower.getDisk().setExtraSyncDelayNanos(10 * MILLISECOND);
    follower.getProcess().setWorkDelayNanos(10 * MILLISECOND);

    long maxBacklog = 0;
    for (int i = 0; i < 1000; i++) {
      var _ = client.commit(appendToAll("text", "stream-" + i % 100).build());
      scenario.runFor(5 * MILLISECOND);
      for (ReplicaStatus status : follower.getReplicaStatuses()) {
        maxBacklog = Math.max(maxBacklog, status.commitIndex() - status.appliedIndex());
      }
    }

    assertThat(scenario.getCount("partition.apply_waited_for_checkpoint")).isPositive();
    assertThat(maxBacklog).isLessThan(60);
    scenario.cluster.waitUntilQuiescent();
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, PARTITION_COUNT).withLoopCount(1);
    DataSettings data = settings.data();
    MemorySettings memory = data.memory();
    return settings.withData(
        data.withMemory(
            new MemorySettings(
                memory.streamCacheBytes(), 1024, 2048, memory.transactionBytes(), 0)));
  }
}
