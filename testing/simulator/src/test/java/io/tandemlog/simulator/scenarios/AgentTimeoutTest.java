package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.examples.Agent;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** The example agent, on a host whose commit timeout is shorter than any commit. */
class AgentTimeoutTest {
  private final Scenario scenario = Scenario.startCluster(3, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  @Test
  void positionMovesPastTheInputOfADeletedSender() {
    scenario.commit(client, appendToAll("input", "sender", "inbox").sender("sender"));
    cluster.waitFor(client.delete("sender"));
    cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(30 * MILLISECOND));
    TandemClient host =
        cluster.addClient(builder -> builder.commitTimeout(Duration.ofMillis(20))).client();

    cluster.waitFor(Agent.start(host, "inbox", UnaryOperator.identity()));
    scenario.runFor(5 * SECOND);

    assertThat(cluster.waitFor(client.stat("inbox")).cursors())
        .containsEntry(Agent.POSITION_CURSOR, 1L);
  }
}
