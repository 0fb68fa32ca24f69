package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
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

  @Test
  void copyOfTheClusterCannotReleaseTheData() {
    Scenario scenario = Scenario.startCluster(3, 3);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    // A copy takes over all addresses, and then one disk of the original returns.
    SimulatedNode damagedNode = scenario.cluster.getNode(2);
    MemoryStorage originalDisk = damagedNode.getDisk().getStorage().copy();
    scenario.cluster.setIdentity(scenario.cluster.createCopyIdentity());
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.cluster.waitUntilReplicated();
    scenario.runFor(5 * SECOND);
    damagedNode.kill();
    damagedNode.getDisk().getStorage().restore(originalDisk);
    damagedNode.getDisk().getStorage().deleteLogManifest();
    damagedNode.allowQuarantine();

    damagedNode.start();
    scenario.runFor(20 * SECOND);

    assertThat(damagedNode.getDiskGeneration()).isZero();
  }

  @Test
  void commandMovesFromANodeWithAnUnusableDiskToAMember() {
    Scenario scenario = Scenario.startCluster(3, 3);
    SimulatedNode damagedNode = scenario.cluster.getNode(2);
    scenario.cluster.getNodes().forEach(SimulatedNode::kill);
    damagedNode.getDisk().getStorage().deleteLogManifest();
    damagedNode.start();
    scenario.cluster.getNode(0).start();
    scenario.runFor(5 * SECOND);
    TandemClient client;
    do {
      client = scenario.cluster.addClient().client();
      scenario.runFor(Scenario.STEP_NANOS);
    } while (!damagedNode.getAddress().equals(client.getGatewayAddress()));

    assertThat(scenario.cluster.waitFor(client.admin("status", "{}"))).contains("no leader");
  }
}
