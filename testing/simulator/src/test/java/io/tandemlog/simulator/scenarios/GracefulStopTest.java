package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A stop takes as long as its work, and only the host's stop timeout ends it earlier. */
class GracefulStopTest {
  private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(3, 6));
  private final SimulatedNode node = scenario.cluster.getNode(0);

  @BeforeEach
  void commitRecord() {
    scenario.commit(scenario.connectClient(), appendToAll("x", scenario.findStream(node, "s")));
  }

  @Test
  void stopWaitsForASlowFinalCheckpoint() {
    node.getDisk().setHung(true);
    node.stop();
    scenario.runFor(15 * SECOND);
    assertThat(node.isRunning()).isTrue();

    node.getDisk().setHung(false);
    scenario.runFor(2 * SECOND);
    assertThat(node.isRunning()).isFalse();
  }

  @Test
  void stopDoesNotWaitForSuccessorsThatAreStoppingOrDown() {
    scenario.cluster.getNode(2).powerOff();
    scenario.cluster.getNode(1).stop();
    node.stop();
    scenario.runFor(4 * SECOND);
    assertThat(scenario.cluster.getNodes()).noneMatch(SimulatedNode::isRunning);
  }
}
