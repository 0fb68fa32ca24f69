package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that was given one address finds a node that can serve it. */
class GatewayDiscoveryTest {
  private static List<TandemClient> connectClients(Scenario scenario, SimulatedNode seed) {
    List<TandemClient> clients =
        IntStream.range(0, 12)
            .mapToObj(
                _ -> scenario.cluster.addClient(builder -> builder.servers(seed.getAddress())))
            .map(simulated -> simulated.client())
            .toList();
    clients.forEach(client -> scenario.cluster.waitFor(client.whenConnected()));
    return clients;
  }

  @ParameterizedTest
  @ValueSource(strings = {"before the cut", "after the cut", "before a restart"})
  void clientLeavesTwoNodesThatAreCutOff(String connectTime) {
    Scenario scenario = Scenario.startCluster(5, 12);
    SimulatedCluster cluster = scenario.cluster;
    List<SimulatedNode> minority = List.of(cluster.getNode(0), cluster.getNode(1));
    boolean connectsEarly = !connectTime.equals("after the cut");
    List<TandemClient> earlyClients =
        connectsEarly ? connectClients(scenario, cluster.getNode(0)) : List.of();
    cluster.partition(minority);
    if (connectTime.equals("before a restart")) {
      minority.forEach(scenario::restartNode);
    }
    scenario.runFor(10 * SECOND);
    String stream =
        IntStream.range(0, 100)
            .mapToObj(index -> "stream-" + index)
            .filter(name -> cluster.getNodes().subList(2, 5).contains(scenario.findLeader(name)))
            .findFirst()
            .orElseThrow();

    for (TandemClient client :
        connectsEarly ? earlyClients : connectClients(scenario, cluster.getNode(0))) {
      scenario.commit(client, appendToAll("text", stream));
    }
  }

  @Test
  void clientLearnsOfNodesThatJoinLater() {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(1, 3));
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode second = cluster.addSecondNode();
    List<TandemClient> clients = connectClients(scenario, cluster.getNode(0));
    second.start();
    cluster.addNode().start();
    scenario.runFor(30 * SECOND);

    cluster.getNode(0).kill();
    scenario.runFor(3 * SECOND);

    assertThat(clients).allMatch(client -> client.getGatewayAddress() != null);
  }

  @ParameterizedTest
  @ValueSource(strings = {"list", "explain", "admin"})
  void requestLeavesANodeThatIsCutOff(String request) {
    Scenario scenario = Scenario.startWithSecret(1, ClusterSettings.createDefault(3, 3));
    SimulatedCluster cluster = scenario.cluster;
    cluster.partition(List.of(cluster.getNode(0)));
    scenario.runFor(10 * SECOND);
    String servers =
        cluster.getNodes().stream().map(SimulatedNode::getAddress).collect(Collectors.joining(","));

    for (int i = 0; i < 12; i++) {
      TandemClient client =
          cluster.addClient(builder -> builder.servers(servers).pinGateway(true)).client();
      CompletableFuture<?> call =
          switch (request) {
            case "list" -> client.listStreams("", "", 10);
            case "explain" -> client.explain("stream");
            default ->
                client.admin(
                    "token.create",
                    "{\"name\":\"t%d\",\"sha256\":\"%064x\",\"grants\":[\"admin\"]}"
                        .formatted(i, i));
          };
      cluster.waitFor(call);
    }
  }
}
