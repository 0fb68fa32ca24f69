package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.SteadyLoad.countLeaderships;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Closes the loop of shedding and balancing: each node's delay and utilization are noisy, and grow
 * with its leaderships, as on virtual machines whose packets cost much CPU.
 */
class BalanceStabilityTest {
  private static final int PARTITIONS_PER_NODE = 2;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<TandemClient, List<String>> gatewaysByClient = new HashMap<>();
  private Scenario scenario;
  private SteadyLoad load;
  private List<SimulatedNode> starvedNodes = List.of();

  @ParameterizedTest
  @CsvSource({"3, 0, false", "3, 0, true", "48, 4, false"})
  void onlyStarvedNodesShedAndNothingMovesBack(
      int nodeCount, int starvedCount, boolean isOverloaded) {
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Scheduler(1),
            ClusterSettings.createDefault(nodeCount, PARTITIONS_PER_NODE * nodeCount));
    cluster.getNodes().forEach(node -> node.getHost().setCycleSettings(CycleSettings.DEFAULT));
    cluster.initialize();
    cluster.waitUntilReplicated();
    scenario = new Scenario(cluster);
    load = new SteadyLoad(scenario, 2 * nodeCount, 50);
    runLoad(2, false);

    // The first two are neighbors, so the next node inherits from both.
    starvedNodes =
        Stream.of(1, 2, 20, 30).limit(starvedCount).map(scenario.cluster::getNode).toList();
    runLoad(14, isOverloaded);
    long transferCount = scenario.getCount("cluster.leader_transfer_started");
    runLoad(6, isOverloaded);

    assertThat(scenario.getCount("cluster.node_became_slow")).isEqualTo(starvedCount);
    assertThat(starvedNodes).allMatch(node -> countLeaderships(node) == 0);
    assertThat(scenario.getCount("cluster.leader_transfer_started")).isEqualTo(transferCount);
    assertThat(gatewaysByClient.values())
        .allSatisfy(gateways -> assertThat(gateways).doesNotHaveDuplicates());
  }

  /** In an overload, one node stalls in every third step, which leaves all nodes partly idle. */
  private void runLoad(int seconds, boolean isOverloaded) {
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    for (int step = 0; step < seconds / 2; step++) {
      boolean hasStall = isOverloaded && step % 3 == 2;
      int stalledIndex = hasStall ? random.nextInt(nodes.size()) : -1;
      double baseUtilization = isOverloaded ? (hasStall ? 0.35 : 0.6) : 0.1;
      for (int index = 0; index < nodes.size(); index++) {
        SimulatedNode node = nodes.get(index);
        double nodeLoad =
            random.nextDouble(0.7, 1.3) * countLeaderships(node) / PARTITIONS_PER_NODE;
        node.getHost().setLoopUtilization(baseUtilization + 0.15 * nodeLoad);
        node.getHost()
            .setCpuWaitShare(random.nextDouble(0.08) + (starvedNodes.contains(node) ? 0.35 : 0));
        double delayMillis = index == stalledIndex ? 40 : 0.2 + 1.6 * nodeLoad * nodeLoad;
        scenario.network.setExtraDelay(node.getHost(), (long) (delayMillis * MILLISECOND));
      }
      load.runFor(2 * SECOND);
      load.getClients().forEach(this::recordGateway);
    }
  }

  private void recordGateway(TandemClient client) {
    List<String> gateways = gatewaysByClient.computeIfAbsent(client, _ -> new ArrayList<>());
    String address = client.getGatewayAddress();
    if (address != null && (gateways.isEmpty() || !gateways.getLast().equals(address))) {
      gateways.add(address);
    }
  }
}
