package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.NodeRecord;
import io.tandemlog.server.control.placement.InitialPlacement;
import io.tandemlog.server.control.routing.LoopView;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashRangeTest {
  private static final long HALF = HashRange.HASH_COUNT / 2;

  @Test
  void unequalRangesWithSparseIdsSurviveRestartsAndReachANewNode() {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(3, 3));
    cluster.setPartitions(
        new PartitionMap(
            Map.of(
                300,
                new HashRange(0, HALF),
                7,
                new HashRange(HALF, HALF + 1),
                12,
                new HashRange(HALF + 1, 2 * HALF))));
    cluster.initialize();
    cluster.waitUntilReplicated();
    String[] streams = IntStream.range(0, 20).mapToObj(i -> "stream-" + i).toArray(String[]::new);
    cluster.waitFor(
        cluster.addClient().client().commit(Scenario.appendToAll("x", streams).build()));
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    SimulatedNode added = cluster.addNode();
    added.start();
    cluster.waitUntil("a replica on the new node", () -> !added.getReplicaStatuses().isEmpty());

    TandemClient client =
        cluster.addClient(builder -> builder.servers(added.getAddress()).pinGateway(true)).client();
    assertThat(cluster.waitFor(client.readAll(List.of(streams), Position.earliest()))).hasSize(20);
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains(
            "\"partition_count\":3",
            "\"id\":300,\"hash_start\":0,\"hash_end\":2147483648,",
            "\"id\":7,\"hash_start\":2147483648,\"hash_end\":2147483649,",
            "\"id\":12,\"hash_start\":2147483649,\"hash_end\":4294967296,");
  }

  @Test
  void leaderRefusesAStreamOutsideItsRange() {
    Scenario scenario = Scenario.startCluster(3, 2);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode gateway =
        scenario.listOtherNodes(cluster.findLeader(0)).stream()
            .filter(node -> !node.equals(cluster.findLeader(1)))
            .findFirst()
            .orElseThrow();
    TandemClient client = scenario.connectClient(gateway);
    scenario.commit(client, Scenario.appendToAll("first", "a"));
    scenario.runFor(5 * SECOND);
    for (int loop = 0; loop < cluster.getSettings().loopCount(); loop++) {
      swapRanges((LoopView) gateway.getNode().getClusterView(loop));
    }

    assertThat(scenario.awaitError(client.commit(Scenario.appendToAll("second", "a").build())))
        .hasMessageContaining("it belongs to partition " + cluster.getPartitionId("a"));
    scenario.awaitError(client.readAll(List.of("a"), Position.earliest()));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1:0-5", "1:5-5", "32768:0-4294967296", "1:0-4294967297", "-1:0-4294967296", ""})
  void initRefusesInvalidRanges(String range) {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(1, 1));
    cluster.getNode(0).start();
    String arguments = "{\"replicas\":1,\"partitions\":1,\"hash_ranges\":[\"" + range + "\"]}";
    assertThatThrownBy(() -> cluster.waitFor(cluster.addClient().client().admin("init", arguments)))
        .hasMessageContaining("\"hash_ranges\" is invalid");
  }

  private static void swapRanges(LoopView view) {
    ClusterMetadata metadata = view.getMetadata();
    PartitionMap swapped =
        new PartitionMap(Map.of(1, new HashRange(0, HALF), 0, new HashRange(HALF, 2 * HALF)));
    view.setMetadata(
        InitialPlacement.createMetadata(
            metadata.clusterId(),
            metadata.nodes().values().stream().map(NodeRecord::description).toList(),
            swapped,
            3,
            1,
            FormatLevel.RELEASE_0_3_1));
  }
}
