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
    Scenario scenario = new Scenario(1, createSettings(PARTITION_COUNT));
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

  @Test
  void followerWithAnApplyBacklogDoesNotWaitForItsSyncs() {
    Scenario scenario = new Scenario(1, createSettings(1));
    SimulatedNode leader = scenario.cluster.findLeader(0);
    SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
    TandemClient client = scenario.connectClient(leader);
    follower.getDisk().setExtraSyncDelayNanos(100 * MILLISECOND);

    appendRecords(scenario, client, 1500);

    ReplicaStatus status = follower.getReplicaStatuses().getFirst();
    assertThat(status.commitIndex() - status.appliedIndex()).isLessThan(100);
  }

  @Test
  void checkpointWithoutASyncSurvivesAPowerLoss() {
    Scenario scenario = new Scenario(1, createSettings(1));
    SimulatedNode leader = scenario.cluster.findLeader(0);
    SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
    TandemClient client = scenario.connectClient(leader);
    follower.getDisk().setExtraSyncDelayNanos(40 * MILLISECOND);

    for (int round = 0; round < 6; round++) {
      long skipCount = scenario.getCount("replication.checkpoint_skipped_sync");
      appendRecords(scenario, client, 200 + round);
      assertThat(scenario.getCount("replication.checkpoint_skipped_sync")).isGreaterThan(skipCount);
      follower.getDisk().getStorage().getStore().flush();
      follower.powerOff();
      follower.start();
      scenario.cluster.waitUntilReplicated();
    }

    // This compares the states of all replicas.
    scenario.cluster.waitUntilQuiescent();
  }

  private static void appendRecords(Scenario scenario, TandemClient client, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      var _ = client.commit(appendToAll("text", "stream-" + i % 100).build());
      scenario.runFor(5 * MILLISECOND);
    }
  }

  private static ClusterSettings createSettings(int partitionCount) {
    ClusterSettings settings = ClusterSettings.createDefault(3, partitionCount).withLoopCount(1);
    DataSettings data = settings.data();
    MemorySettings memory = data.memory();
    return settings.withData(
        data.withMemory(
            new MemorySettings(
                memory.streamCacheBytes(), 1024, 2048, memory.transactionBytes(), 0)));
  }
}
