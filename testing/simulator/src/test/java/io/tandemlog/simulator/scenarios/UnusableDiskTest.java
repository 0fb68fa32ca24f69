package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

class UnusableDiskTest {
  @Test
  void dataIsSetAsideOnlyOnceTheOtherNodesHaveAMajority() {
    Scenario scenario = Scenario.startCluster(3, 3);
    SimulatedNode absentNode = scenario.cluster.getNode(1);
    SimulatedNode damagedNode = scenario.cluster.getNode(2);
    scenario.commit(scenario.connectClient(), appendToAll("text", "stream"));
    absentNode.kill();
    damagedNode.kill();
    damagedNode.getDisk().getStorage().deleteLogManifest();
    damagedNode.start();
    scenario.runFor(30 * SECOND);
    assertThat(damagedNode.isRunning()).isTrue();
    assertThat(damagedNode.getDiskGeneration()).isZero();

    damagedNode.allowQuarantine();
    absentNode.start();
    scenario.cluster.waitUntil("the quarantine", () -> damagedNode.getDiskGeneration() > 0);
    scenario.cluster.waitUntilReplicated();
    assertThat(scenario.readTexts("stream")).containsExactly("text");
  }
}
