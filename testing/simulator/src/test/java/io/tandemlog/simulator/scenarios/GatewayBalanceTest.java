package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Clients spread over the gateways again after a node has returned. */
class GatewayBalanceTest {
  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedNode restarted = scenario.cluster.getNode(2);

  private static long countClients(List<TandemClient> clients, SimulatedNode node) {
    return clients.stream()
        .filter(client -> node.getAddress().equals(client.getGatewayAddress()))
        .count();
  }

  @Test
  void clientsReturnOneAtATimeAndThenStay() {
    scenario.cluster.getNode(2).kill();
    scenario.runFor(SECOND);
    // With 6 clients per node, every uneven spread exceeds the imbalance at which moves start.
    List<TandemClient> clients =
        IntStream.range(0, 18).mapToObj(_ -> scenario.connectClient()).toList();
    List<FollowEvents> follows =
        clients.stream()
            .map(client -> FollowEvents.followStream(client, "inbox", Position.earliest()))
            .toList();
    restarted.start();
    scenario.runFor(4 * SECOND);
    assertThat(countClients(clients, restarted)).isZero();

    List<String> texts = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      long countBefore = countClients(clients, restarted);
      texts.add("record " + step);
      scenario.commit(clients.get(step % clients.size()), appendToAll(texts.getLast(), "inbox"));
      scenario.runFor(SECOND / 4);
      assertThat(countClients(clients, restarted)).isBetween(countBefore, countBefore + 1);
    }
    assertThat(scenario.cluster.getNodes()).allMatch(node -> countClients(clients, node) == 6);
    follows.forEach(follow -> follow.awaitTexts(scenario, texts));

    long moveCount = scenario.getCount("connection.moved");
    scenario.runFor(30 * SECOND);
    assertThat(scenario.getCount("connection.moved")).isEqualTo(moveCount);
  }

  @Test
  void imbalanceThatNoMoveCanReduceLetsLoopsShareThreads() {
    for (int i = 0; i < 4; i++) {
      FollowEvents.followStream(scenario.connectClient(), "inbox", Position.earliest());
    }
    scenario.runFor(20 * SECOND);

    for (int step = 0; step < 10; step++) {
      scenario.runFor(SECOND);
      assertThat(scenario.cluster.getNodes())
          .map(node -> node.getProcess().getLoop(0))
          .noneMatch(loop -> loop.getCycle().isLoadExpected(loop.getNanos()));
    }
  }

  @Test
  void lightClientsLeaveTheGatewayOfAHeavyOne() {
    SimulatedNode crowded = scenario.cluster.getNode(0);
    TandemClient heavy = scenario.connectClient(crowded);
    List<TandemClient> others =
        IntStream.range(0, 9).mapToObj(_ -> scenario.connectClient()).toList();
    others.forEach(client -> scenario.commit(client, appendToAll("b", "inbox")));
    assertThat(countClients(others, crowded)).isPositive();

    for (int step = 0; step < 80; step++) {
      scenario.commit(heavy, appendToAll("x".repeat(50_000), "inbox"));
      scenario.runFor(SECOND / 4);
    }
    assertThat(countClients(others, crowded)).isZero();
  }

  @Test
  void fullGatewaysTakeNoClients() {
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLoopUtilization(0.85));
    scenario.runFor(3 * SECOND);
    for (int i = 0; i < 8; i++) {
      scenario.commit(scenario.connectClient(restarted), appendToAll("a", "inbox"));
      scenario.commit(scenario.connectClient(), appendToAll("b", "inbox"));
    }
    scenario.runFor(15 * SECOND);
    assertThat(scenario.getCount("connection.moved")).isZero();

    scenario.cluster.getNode(0).getHost().setLoopUtilization(0.5);
    scenario.runFor(15 * SECOND);
    assertThat(scenario.getCount("connection.moved")).isPositive();
  }

  @Test
  void pinnedClientsCountButStay() {
    SimulatedNode crowded = scenario.cluster.getNode(0);
    List<TandemClient> pinned =
        IntStream.range(0, 8).mapToObj(_ -> scenario.connectClient(crowded)).toList();
    List<TandemClient> others =
        IntStream.range(0, 9).mapToObj(_ -> scenario.connectClient()).toList();
    pinned.forEach(client -> scenario.commit(client, appendToAll("a", "inbox")));
    others.forEach(client -> scenario.commit(client, appendToAll("b", "inbox")));
    assertThat(countClients(others, crowded)).isPositive();

    scenario.runFor(30 * SECOND);
    assertThat(countClients(pinned, crowded)).isEqualTo(8);
    assertThat(countClients(others, crowded)).isZero();
  }
}
