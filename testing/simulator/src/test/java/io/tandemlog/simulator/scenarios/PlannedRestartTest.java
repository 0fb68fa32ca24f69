package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.SteadyLoad.countLeaderships;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Stops and starts under load abort nothing, and keep the leaderships even. */
class PlannedRestartTest {
  private final Scenario scenario = new Scenario(1, ClusterSettings.createDefault(3, 24));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();
  private final SteadyLoad load = new SteadyLoad(scenario, 6, 1000);

  @Test
  void rollingRestartAbortsNothing() {
    load.runFor(6 * SECOND);
    load.takeMaxLatencyNanos();
    for (SimulatedNode node : nodes) {
      node.stop();
      load.runUntil(() -> !node.isRunning(), 3 * SECOND);
      assertThat(scenario.listOtherNodes(node)).allMatch(each -> countLeaderships(each) == 12);

      node.start();
      load.runUntil(() -> node.getNode().hasRejoined(), 15 * SECOND);
      assertThat(nodes).allMatch(each -> countLeaderships(each) == 8);
    }

    assertThat(load.takeMaxLatencyNanos()).isLessThan(50 * MILLISECOND);
    assertThat(load.countAborts()).isZero();
    assertThat(scenario.getCount("commit.fence_deferred")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void busyNodeStopsInSteps(int busyNodeCount) {
    nodes.subList(0, busyNodeCount).forEach(node -> node.getHost().setLoopUtilization(0.5));
    load.runFor(6 * SECOND);
    SimulatedNode node = nodes.get(0);
    node.stop();
    load.runFor(900 * MILLISECOND);
    assertThat(countLeaderships(node)).isBetween(5L, 7L);

    load.runUntil(() -> !node.isRunning(), 8 * SECOND);
    assertThat(load.countAborts()).isZero();
  }

  @Test
  void healthyAndSafeToStopWaitForTheLeadershipsOfARestartedNode() {
    SimulatedNode node = nodes.get(0);
    node.kill();
    scenario.runFor(SECOND);
    node.start();
    scenario.cluster.waitUntil("a leadership", () -> countLeaderships(node) > 0);
    scenario.cluster.waitUntilReplicated();

    assertThat(node.getNode().hasRejoined()).isFalse();
    assertThat(runCommand("status", "{}")).contains("\"healthy\":false", "have not returned");
    assertThat(runCommand("safe-to-stop", "{\"node\":2}")).contains("taken its leaderships back");

    scenario.cluster.waitUntil("the rejoin", () -> node.getNode().hasRejoined());
    assertThat(countLeaderships(node)).isEqualTo(8);
    assertThat(runCommand("status", "{}")).contains("\"healthy\":true");
    assertThat(runCommand("safe-to-stop", "{\"node\":2}")).contains("\"safe\":true");
  }

  @ParameterizedTest
  @CsvSource({"0.2, 0", "0, 8"})
  void onlyABusyClusterWaitsForTheWarmUp(double utilization, int expectedLeaderCount) {
    nodes.forEach(node -> node.getHost().setLoopUtilization(utilization));
    scenario.runFor(3 * SECOND);
    SimulatedNode node = nodes.get(0);
    node.kill();
    // A node that returns during the elections can win them.
    scenario.runFor(SECOND);
    node.start();
    node.getNode().setWarmingUp(true);
    scenario.runFor(10 * SECOND);
    assertThat(countLeaderships(node)).isEqualTo(expectedLeaderCount);

    node.getNode().setWarmingUp(false);
    scenario.runFor(5 * SECOND);
    assertThat(countLeaderships(node)).isEqualTo(8);
  }

  /** A node that returns during the elections can win them, but no leader hands over to it. */
  @Test
  void nodeThatRestartsAtOnceGetsNoTransferDuringItsWarmUp() {
    nodes.forEach(node -> node.getHost().setLoopUtilization(0.2));
    scenario.runFor(3 * SECOND);
    long transferCount = scenario.getCount("cluster.leader_transfer_started");
    SimulatedNode node = nodes.get(0);
    scenario.restartNode(node);
    node.getNode().setWarmingUp(true);
    scenario.runFor(10 * SECOND);
    assertThat(countLeaderships(node)).isLessThan(8);
    assertThat(scenario.getCount("cluster.leader_transfer_started")).isEqualTo(transferCount);

    node.getNode().setWarmingUp(false);
    scenario.runFor(5 * SECOND);

    assertThat(countLeaderships(node)).isEqualTo(8);
  }

  @Test
  void addedNodeJoinsAfterItsWarmUp() {
    SimulatedNode node = scenario.cluster.addNode();
    node.start();
    node.getNode().setWarmingUp(true);
    scenario.runFor(3 * SECOND);
    assertThat(node.getNode().getNodeId()).isZero();

    node.getNode().setWarmingUp(false);
    scenario.runFor(SECOND);
    assertThat(node.getNode().getNodeId()).isEqualTo(4);
  }

  @Test
  void restartedNodeThatStaysSlowBlocksARolloutOnlyForAWhile() {
    SimulatedNode node = nodes.get(0);
    scenario.network.setExtraDelay(node.getHost(), 30 * MILLISECOND);
    scenario.restartNode(node);
    scenario.runFor(20 * SECOND);
    assertThat(node.getNode().hasRejoined()).isFalse();

    scenario.runFor(20 * SECOND);
    assertThat(node.getNode().hasRejoined()).isTrue();
    assertThat(countLeaderships(node)).isZero();
  }

  @Test
  void followerThatHasNotAppliedItsLogGetsNoLeadership() {
    SimulatedNode follower = nodes.get(1);
    load.runFor(SECOND);
    follower.stop();
    load.runUntil(() -> !follower.isRunning(), 3 * SECOND);
    follower.start();
    scenario.cluster.waitUntilReplicated();
    // Its log stays current, but it cannot load the streams that the entries name.
    follower.getProcess().setWorkersBlocked(true);
    load.runFor(500 * MILLISECOND);
    nodes.get(0).stop();
    load.runUntil(() -> !nodes.get(0).isRunning(), 3 * SECOND);

    assertThat(countLeaderships(nodes.get(2))).isEqualTo(24);
    assertThat(load.takeMaxLatencyNanos()).isLessThan(200 * MILLISECOND);
  }

  private String runCommand(String command, String arguments) {
    return scenario.cluster.waitFor(scenario.connectClient(nodes.get(2)).admin(command, arguments));
  }
}
