package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.getView;
import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that exchange heartbeats, while one of their loops or their disk makes no progress. */
class StalledNodeTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void nodeWithABlockedLoopLosesItsLeadershipsAndClients(int nodeIndex) {
    ControlFixture fixture = startCluster(1, 3, 12);
    SimulatedNode blocked = fixture.cluster.getNode(nodeIndex);
    blocked.getProcess().setLoopBlocked(1, true);
    fixture.runFor(4 * SECOND);

    for (SimulatedNode node : fixture.cluster.getNodes()) {
      for (int partitionId = 0; partitionId < 12 && !node.equals(blocked); partitionId++) {
        assertThat(getView(node).getLeader(partitionId)).isNotIn(0, nodeIndex + 1);
      }
    }
    assertThat(blocked.getNode().getClusterView(0).isAcceptingWrites()).isFalse();
    blocked.getProcess().setLoopBlocked(1, false);
    fixture.waitUntilHealthy();
  }

  @Test
  void pauseOfTheProcessDoesNotCountAsABlockedLoop() {
    ControlFixture fixture = startCluster(1, 3, 6);
    fixture.cluster.getNode(2).getProcess().pause();
    fixture.runFor(5 * SECOND);
    fixture.cluster.getNode(2).getProcess().resume();
    fixture.waitUntilHealthy();
    assertThat(fixture.getCount("cluster.loop_blocked")).isZero();
  }

  @Test
  void nodeWithHungReadsHandsOverItsLeaderships() {
    ControlFixture fixture = startCluster(1, 3, 6);
    fixture.commitRecords();
    setStoreHung(fixture.cluster.getNode(2), true);
    fixture.runFor(SECOND);

    assertThat(fixture.getNodeFields("leader_count").get(2)).isZero();
    assertThat(fixture.getStatus().path("summary").asString()).contains("a stalled disk: node 3");
    fixture.runFor(20 * SECOND);
    assertThat(fixture.getNodeFields("leader_count").get(2)).isZero();
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();

    setStoreHung(fixture.cluster.getNode(2), false);
    fixture.runFor(20 * SECOND);
    assertThat(fixture.getNodeFields("leader_count")).containsExactly(2, 2, 2);
  }

  @Test
  void slowStoresOnAllNodesMoveNoLeadership() {
    ControlFixture fixture = startCluster(1, 3, 6);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    nodes.forEach(node -> node.getDisk().getStorage().setOperationDelayNanos(60 * SECOND));
    fixture.runFor(5 * SECOND);

    assertThat(fixture.findLeaderlessPartitions()).isEmpty();
    long transferCount = fixture.getCount("cluster.leader_transfer_started");
    fixture.commitRecords();
    fixture.runFor(20 * SECOND);
    assertThat(fixture.getCount("cluster.leader_transfer_started")).isEqualTo(transferCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "store", "full"})
  void replicasDoNotMoveToAFaultyDisk(String fault) {
    ControlFixture fixture = startCluster(1, 7, 14);
    SimulatedNode faulty = fixture.cluster.getNode(5);
    switch (fault) {
      case "log" -> faulty.getDisk().setHung(true);
      case "store" -> setStoreHung(faulty, true);
      default -> faulty.getDisk().setNearlyFull(true);
    }
    if (fault.equals("log")) {
      fixture.commitRecords();
    }
    fixture.runFor(5 * SECOND);
    int replicaCount = fixture.getNodeFields("replica_count").get(5);

    SimulatedNode gateway = fixture.cluster.getNode(0);
    TandemClient client =
        fixture
            .cluster
            .addClient(builder -> builder.servers(gateway.getAddress()).pinGateway(true))
            .client();
    fixture.cluster.waitFor(client.admin("drain", "{\"node\":3}"));
    fixture.pollCommand(gateway, "drain", "{\"node\":3,\"progress_only\":true}", "done");
    assertThat(fixture.getNodeFields("replica_count").get(5)).isEqualTo(replicaCount);
  }

  @Test
  void replicasOfAHungDiskAreRebuiltAfterTheDelay() {
    ControlFixture fixture =
        startCluster(
            1, ClusterSettings.createDefault(4, 8).withPlacement(0, Duration.ofSeconds(10)));
    fixture.cluster.getNode(3).getDisk().setHung(true);
    fixture.commitRecords();
    fixture.runFor(30 * SECOND);

    fixture.cluster.getNode(2).kill();
    fixture.commitRecords();
    fixture.assertAllRecordsRemain();
  }

  private static void setStoreHung(SimulatedNode node, boolean isHung) {
    node.getProcess().setWorkersBlocked(isHung);
    node.getDisk().getStorage().setOperationDelayNanos(isHung ? 60 * SECOND : 0);
  }
}
