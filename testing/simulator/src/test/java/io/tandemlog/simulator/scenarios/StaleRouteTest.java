package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader's query can reach a partition before the route to that leader does. */
class StaleRouteTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newLeaderLearnsOfAnAbortBeforeTheRecoveryTimeout(long seed) {
    Scenario scenario = new Scenario(seed, ClusterSettings.createDefault(3, 3));
    scenario.runFor(3 * SECOND);
    SimulatedNode coordinator = scenario.cluster.getNode(0);
    SimulatedNode participant = scenario.cluster.getNode(1);
    String sender = scenario.findStream(coordinator, "sender");
    String receiver = scenario.findStream(participant, "receiver");
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(2));
    scenario.commit(client, appendToAll("first", sender, receiver));

    // The client has its answer, so it does not send the transaction again.
    scenario.holdMessages(coordinator, participant);
    var aborted =
        client.commit(appendToAll("aborted", sender).expectOffset(0).append(receiver, "").build());
    assertThat(scenario.awaitError(aborted).getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    scenario.runFor(20 * MILLISECOND);
    participant.kill();
    scenario.network.heal();

    long startNanos = scenario.getNanos();
    assertThat(scenario.commit(client, appendToAll("next", receiver)).getOffsets())
        .containsExactly(1);
    assertThat(scenario.getNanos() - startNanos).isLessThan(250 * MILLISECOND);
    assertThat(scenario.getCount("commit.inherited")).isPositive();
  }
}
