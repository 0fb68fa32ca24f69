package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost of planned moves for pipelining senders, and for clients with thousands of follows. */
class HandoverTest {
  private final Scenario scenario =
      new Scenario(
          1, ClusterSettings.createDefault(3, 3).withData(DataSettings.createDefault(1 << 30)));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopCostsAFewRoundTripsAndNoAbort(boolean hasKeys) {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.network.setExtraDelay(node.getHost(), 2 * MILLISECOND);
    }
    AgentLoad load = new AgentLoad(scenario, 3, 36_000, hasKeys, 3000);
    scenario.runFor(6 * SECOND);
    load.runFor(200 * MILLISECOND);

    scenario.findGateway(load.clients.getFirst()).stop();
    load.runFor(500 * MILLISECOND);

    assertThat(load.takeMaxDeliveryNanos()).isLessThan(130 * MILLISECOND);
    assertThat(load.sumCounts(Counter.ABORTS)).isZero();
    assertThat(scenario.getCount("commit.resend_after_timeout")).isZero();
    assertThat(scenario.getCount("follow.fetch_from_disk")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clientsWithManyFollowsLeaveABusyNodeOneAfterAnother(boolean hasKeys) {
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLoopUtilization(0.5));
    AgentLoad load = new AgentLoad(scenario, 9, 27_000, hasKeys, 100);
    load.runFor(6 * SECOND);
    SimulatedNode node =
        scenario.cluster.getNodes().stream()
            .max(Comparator.comparingLong(load::countClients))
            .orElseThrow();
    assertThat(load.countClients(node)).isGreaterThanOrEqualTo(3);

    node.stop();

    while (load.countClients(node) > 0) {
      long clientCount = load.countClients(node);
      load.runFor(100 * MILLISECOND);
      assertThat(load.countClients(node)).isBetween(clientCount - 1, clientCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newLeaderHoldsASuccessorWhileItsPredecessorMayBeResent(boolean isPredecessorResent) {
    SimulatedNode oldLeader = scenario.cluster.getNode(0);
    String sender = scenario.findStream(oldLeader, "sender");
    RawClient client = new RawClient(scenario, scenario.cluster.getNode(1));
    oldLeader.stop();
    scenario.runFor(200 * MILLISECOND);
    Commit successor = Commit.of(2, "second", sender).withPredecessor();

    client.sendCommit(successor);
    scenario.runFor(20 * MILLISECOND);
    if (isPredecessorResent) {
      client.sendCommit(Commit.of(1, "first", sender));
    }

    assertThat(client.awaitOutcome(successor).status())
        .isEqualTo(isPredecessorResent ? CommitStatus.COMMITTED : CommitStatus.ABORTED);
    assertThat(scenario.getCount("commit.held_for_resend")).isEqualTo(1);
    assertThat(scenario.readTexts(sender))
        .isEqualTo(isPredecessorResent ? List.of("first", "second") : List.of());
  }
}
