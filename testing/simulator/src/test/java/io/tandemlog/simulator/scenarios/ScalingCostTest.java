package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.PeerTraffic.measureTraffic;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Counts the work that must not grow with the numbers of nodes and partitions. */
class ScalingCostTest {
  @Test
  void idlePacketsPerNodeDoNotGrowWithTheNodeCount() {
    assertThat(countIdlePacketsPerNode(64)).isLessThan(1.1 * countIdlePacketsPerNode(16));
  }

  /** A small cluster keeps its latency, and takes about 11 packets. */
  @ParameterizedTest
  @CsvSource({"8, 12, 10", "64, 7.5, 100"})
  void singleCoreNodesOfALargeClusterSharePackets(
      int nodeCount, double maxPacketsPerExchange, int maxMedianMillis) {
    Scenario scenario = startSingleCoreNodes(nodeCount, nodeCount);
    FleetLoad load = new FleetLoad(scenario);
    load.startLoad(150);
    scenario.runFor(200 * MILLISECOND);
    int warmUpCount = load.getCommittedCount();

    PeerTraffic traffic = measureTraffic(scenario, () -> scenario.runFor(200 * MILLISECOND));

    assertThat((double) traffic.packetCount / (load.getCommittedCount() - warmUpCount))
        .isLessThan(maxPacketsPerExchange);
    assertThat(load.getLatencyMillis(warmUpCount, 50)).isLessThan(maxMedianMillis);
    load.drainExchanges();
  }

  @ParameterizedTest
  @CsvSource({"48, true", "1000, false"})
  void leaderAmongManyPartitionsWaitsForItsPeersNextWatermark(
      int partitionCount, boolean isQueryExpected) {
    Scenario scenario = Scenario.startUnreplicated(3, partitionCount);
    TandemClient client = scenario.connectClient();
    String sender = scenario.findStream(scenario.cluster.getNode(0), "sender");
    String receiver = scenario.findStream(scenario.cluster.getNode(1), "receiver");

    for (int i = 0; i < 4; i++) {
      scenario.commit(client, Scenario.appendToAll("text", sender, receiver));
      scenario.runFor(2500 * MILLISECOND);
    }

    assertThat(scenario.getCount("commit.durability_queried") > 0).isEqualTo(isQueryExpected);
    scenario.runFor(10 * SECOND);
    assertThat(scenario.getCount("commit.durability_queried")).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"48, 32", "400, 0"})
  void idleClientSendsItsPromiseToFewPartitionsOrNone(int partitionCount, int expectedCount) {
    Scenario scenario = Scenario.startUnreplicated(3, partitionCount);
    TandemClient client = scenario.connectClient();
    for (int i = 0; i < 2 * partitionCount; i++) {
      scenario.commit(client, Scenario.appendToAll("text", "a-" + i, "b-" + i, "c-" + i));
    }

    PeerTraffic traffic = measureTraffic(scenario, () -> scenario.runFor(3 * SECOND));

    assertThat(traffic.getMessageCount(MessageId.FINISH)).isEqualTo(expectedCount);
  }

  @Test
  void listingTakesTheSameRoundTripsAtAnyPartitionCount() {
    assertThat(measureListingNanos(400)).isLessThan(2 * measureListingNanos(8));
  }

  @Test
  void statusOfALargeClusterCostsNoNodeAPacketPerMember() {
    Scenario scenario = startSingleCoreNodes(96, 4);
    SimulatedNode asked = scenario.cluster.getNode(0);
    TandemClient client = scenario.connectClient(asked);

    PeerTraffic traffic =
        measureTraffic(scenario, () -> assertThat(findDownIds(scenario, client)).isEmpty());

    // Asking each node directly takes 190. One node can be asked and be a relay.
    assertThat(traffic.packetCountsByHost.values()).allMatch(count -> count < 96);
  }

  @Test
  void statusBypassesSilentRelaysWithinASecond() {
    Scenario scenario = startSingleCoreNodes(40, 4);
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(0));
    List<Integer> expectedIds = IntStream.rangeClosed(22, 39).boxed().toList();
    // Most members of the second group are paused, and so most likely its relay.
    scenario.cluster.getNodes().stream()
        .filter(node -> expectedIds.contains(node.readNodeId()))
        .forEach(node -> node.getProcess().pause());
    long startNanos = scenario.getNanos();

    assertThat(findDownIds(scenario, client)).isEqualTo(expectedIds);
    assertThat(scenario.getNanos() - startNanos).isLessThan(SECOND);
    assertThat(scenario.getCount("cluster.status_relay_bypassed")).isPositive();
  }

  @Test
  void statusNamesTheNodeThatHasTheBrokenLinks() {
    Scenario scenario = startSingleCoreNodes(9, 9);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes
        .subList(0, 4)
        .forEach(peer -> scenario.network.cutLink(peer.getHost(), nodes.get(6).getHost()));
    scenario.runFor(8 * SECOND);

    JsonNode status = getStatus(scenario, scenario.connectClient(nodes.getLast()));

    assertThat(status.path("warnings").toString()).contains("relays its traffic: node 7;");
    assertThat(status.path("nodes").valueStream().map(node -> node.path("broken_links").asInt()))
        .containsExactly(1, 1, 1, 1, 0, 0, 4, 0, 0);
  }

  @Test
  void timelineVerificationDoesNotTimeOutWhileAnswersArrive() {
    Scenario scenario = Scenario.startUnreplicated(5, 5);
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(SimulatedNode::powerOff);
    nodes.subList(0, 3).forEach(SimulatedNode::start);
    scenario.runFor(8 * SECOND);
    nodes.get(3).start();
    scenario.runFor(8 * SECOND);

    nodes.get(4).start();
    scenario.runFor(5 * SECOND);

    assertThat(scenario.getCount("partition.timeline_verified")).isEqualTo(5);
    // A leader that had timed out would have resigned, and so have a higher term.
    assertThat(
            getStatus(scenario, scenario.connectClient())
                .path("partitions")
                .valueStream()
                .map(partition -> partition.path("term").asLong())
                .distinct())
        .hasSize(1);
  }

  @Test
  void repairVisitsOnlyThePartitionsInTheStore() {
    assertThat(measureRepairNanos(30_000)).isLessThan(measureRepairNanos(0) + SECOND);
  }

  private static long measureRepairNanos(int partitionId) {
    SimulatedCluster cluster =
        new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(3, 1));
    cluster.setPartitions(
        new PartitionMap(Map.of(partitionId, new HashRange(0, HashRange.HASH_COUNT))));
    cluster.initialize();
    Scenario scenario = new Scenario(cluster);
    TandemClient client = scenario.connectClient();
    for (int i = 0; i < 50; i++) {
      scenario.commit(client, Scenario.appendToAll(".".repeat(10_000), "stream"));
    }
    scenario.runFor(40 * SECOND);
    MemoryStorage storage = cluster.getNode(0).getDisk().getStorage();
    storage.commitAll();
    IntStream.range(0, 100).forEach(_ -> storage.flipBits());
    long startNanos = scenario.getNanos();
    cluster.waitUntil("a repair", () -> scenario.getCount("record.repaired") > 0);
    return scenario.getNanos() - startNanos;
  }

  private static Scenario startSingleCoreNodes(int nodeCount, int partitionCount) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Scheduler(1), ClusterSettings.createDefault(nodeCount, partitionCount));
    cluster
        .getNodes()
        .forEach(node -> node.getHost().setCycleSettings(CycleSettings.createDefault(1)));
    cluster.initialize();
    cluster.waitUntilReplicated();
    cluster.getScheduler().runFor(SECOND);
    return new Scenario(cluster);
  }

  private static double countIdlePacketsPerNode(int nodeCount) {
    Scenario scenario = startSingleCoreNodes(nodeCount, nodeCount);
    PeerTraffic traffic = measureTraffic(scenario, () -> scenario.runFor(900 * MILLISECOND));
    return (double) traffic.packetCount / nodeCount;
  }

  private static long measureListingNanos(int partitionCount) {
    Scenario scenario = Scenario.startUnreplicated(4, partitionCount);
    scenario
        .cluster
        .getNodes()
        .forEach(node -> scenario.network.setExtraDelay(node.getHost(), 20 * MILLISECOND));
    TandemClient client = scenario.connectClient();
    long startNanos = scenario.getNanos();
    scenario.cluster.waitFor(client.listStreams("", "", 1000));
    return scenario.getNanos() - startNanos;
  }

  private static JsonNode getStatus(Scenario scenario, TandemClient client) {
    return JsonMapper.shared().readTree(scenario.cluster.waitFor(client.admin("status", "{}")));
  }

  private static List<Integer> findDownIds(Scenario scenario, TandemClient client) {
    return getStatus(scenario, client)
        .path("nodes")
        .valueStream()
        .filter(node -> !node.path("state").asString().equals("up"))
        .map(node -> node.path("id").asInt())
        .toList();
  }
}
