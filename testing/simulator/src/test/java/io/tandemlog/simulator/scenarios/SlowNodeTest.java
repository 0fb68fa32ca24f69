package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.SteadyLoad.countLeaderships;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.Headroom;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose delay is far above the median sheds its work, whatever the cause. */
class SlowNodeTest {
  private static final String SLOW_COUNTER = "cluster.node_became_slow";
  private static final String TRANSFER_COUNTER = "cluster.leader_transfer_started";
  private static final int PARTITIONS_PER_NODE = 4;

  private Scenario scenario;
  private SteadyLoad load;
  private List<SimulatedNode> nodes;
  private long initialTransferCount;

  enum Cause {
    LINK,
    CPU,
    DISK
  }

  @ParameterizedTest
  @CsvSource({"3, LINK", "3, CPU", "3, DISK", "9, LINK", "9, CPU"})
  void slowNodeShedsItsWorkAndGetsItBack(int nodeCount, Cause cause) {
    startCluster(nodeCount, 0);
    SimulatedNode node = nodes.get(1);
    assertThat(load.countClients(node)).isPositive();

    setSlow(node, cause, true);
    load.runFor(4 * SECOND);
    assertThat(countLeaderships(node)).isZero();
    assertThat(load.countClients(node)).isZero();
    assertThat(getStatus()).contains("\"healthy\":true", "far above the median", "\"slow\":true");

    long transferCount = scenario.getCount(TRANSFER_COUNTER);
    load.takeMaxLatencyNanos();
    load.runFor(15 * SECOND);
    assertThat(load.takeMaxLatencyNanos()).isLessThan(40 * MILLISECOND);
    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
    assertThat(scenario.findGateway(scenario.connectClient())).isNotEqualTo(node);

    setSlow(node, cause, false);
    load.runUntil(() -> countLeaderships(node) > 0, 8 * SECOND);
    assertThat(countLeaderships(node)).as("the first step").isEqualTo(1);
    load.runUntil(() -> countLeaderships(node) == PARTITIONS_PER_NODE, 12 * SECOND);
    load.runUntil(() -> load.countClients(node) > 0, 30 * SECOND);
    assertThat(scenario.getCount(SLOW_COUNTER)).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void keyedClientLeavesWithItsPartitionAndReturnsWithIt(Cause cause) {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    String key = scenario.findStream(node, "key");
    TandemClient client = scenario.cluster.addClient(builder -> builder.placementKey(key)).client();
    load.runFor(SECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(node);

    setSlow(node, cause, true);
    load.runUntil(
        () -> scenario.listOtherNodes(node).contains(scenario.findLeader(key)), 4 * SECOND);
    load.runFor(500 * MILLISECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(scenario.findLeader(key));

    load.runFor(10 * SECOND);
    setSlow(node, cause, false);
    load.runUntil(() -> node.getAddress().equals(client.getGatewayAddress()), 15 * SECOND);
    assertThat(scenario.findLeader(key)).isEqualTo(node);
    assertThat(client.getStatistics().getCount(Counter.RECONNECTS)).isEqualTo(2);
  }

  @Test
  void severalSlowNodesShedTheirWorkOnlyToFastOnes() {
    startCluster(12, 0);
    List<SimulatedNode> slowNodes = List.of(nodes.get(0), nodes.get(1), nodes.get(5), nodes.get(8));
    slowNodes.forEach(node -> setSlow(node, Cause.LINK, true));
    load.runFor(5 * SECOND);
    long transferCount = scenario.getCount(TRANSFER_COUNTER);
    for (int step = 0; step < 500; step++) {
      load.runFor(20 * MILLISECOND);
      assertThat(slowNodes).allMatch(node -> countLeaderships(node) == 0);
    }

    assertThat(slowNodes).allMatch(node -> load.countClients(node) == 0);
    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
    assertThat(scenario.getCount(SLOW_COUNTER)).isEqualTo(slowNodes.size());
  }

  @Test
  void replicaSetOfSlowNodesIsLedByOneWithALowDelay() {
    startCluster(9, 0);
    nodes.subList(1, 3).forEach(node -> node.getHost().setCpuWaitShare(0.6));
    load.runUntil(() -> countLeaderships(nodes.get(1)) == 0, 5 * SECOND);
    load.runFor(SECOND);

    setSlow(nodes.get(3), Cause.LINK, true);

    load.runUntil(() -> countLeaderships(nodes.get(3)) == 0, 4 * SECOND);
    load.runUntil(() -> load.countClients(nodes.get(3)) == 0, 6 * SECOND);
    load.takeMaxLatencyNanos();
    long transferCount = scenario.getCount(TRANSFER_COUNTER);
    load.runFor(3 * SECOND);
    assertThat(load.takeMaxLatencyNanos()).isLessThan(40 * MILLISECOND);
    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
  }

  @Test
  void slowNodesWhoseDelayComesFromLeadingDoNotAlternate() {
    startCluster(9, 0);
    List<SimulatedNode> replicaSet = nodes.subList(1, 4);
    replicaSet.forEach(node -> node.getHost().setCpuWaitShare(0.6));
    scenario.runFor(5 * SECOND);

    long transferCount = 0;
    for (int second = 0; second < 30; second++) {
      transferCount = second == 20 ? scenario.getCount(TRANSFER_COUNTER) : transferCount;
      replicaSet.forEach(node -> setSlow(node, Cause.LINK, countLeaderships(node) > 0));
      scenario.runFor(SECOND);
    }

    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
  }

  @ParameterizedTest
  @EnumSource
  void equallySlowNodesMoveNothing(Cause cause) {
    startCluster(6, 0);
    nodes.forEach(node -> setSlow(node, cause, true));
    load.runFor(15 * SECOND);
    nodes.forEach(node -> setSlow(node, cause, false));
    load.runFor(5 * SECOND);

    assertNothingMoved();
  }

  @Test
  void transferFromASlowNodeWaitsForItsLinkOnlyOnce() {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    String stream = scenario.findStream(node, "stream");
    TandemClient client = scenario.connectClient(nodes.get(0));
    setSlow(node, Cause.LINK, true);
    while (scenario.getCount(TRANSFER_COUNTER) < initialTransferCount + PARTITIONS_PER_NODE) {
      var _ = client.commit(Scenario.appendToAll("x", stream).build());
      scenario.runFor(2 * MILLISECOND);
    }
    scenario.runFor(70 * MILLISECOND);

    assertThat(scenario.findLeader(stream)).isIn(scenario.listOtherNodes(node));
  }

  @Test
  void bottleneckOfABusyClusterKeepsItsWork() {
    startCluster(3, 0);
    setUtilization(0.9);
    load.runFor(3 * SECOND);
    setSlow(nodes.get(1), Cause.CPU, true);
    load.runFor(10 * SECOND);

    assertNothingMoved();
  }

  /** The full windows of an overload turn a stall of one node into idle time on all nodes. */
  @Test
  void stallsInAnOverloadMoveNothingButALastingFaultDoes() {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    for (int round = 0; round < 3; round++) {
      setSlow(node, Cause.LINK, false);
      setUtilization(0.72);
      load.runFor(4 * SECOND);
      setSlow(node, Cause.LINK, true);
      setUtilization(0.5);
      load.runFor(2500 * MILLISECOND);
    }
    assertNothingMoved();

    load.runUntil(() -> countLeaderships(node) == 0, 4 * SECOND);
  }

  @Test
  void utilizationThatOnlyShortensTheCycleIsNoOverload() {
    startCluster(3, 0);
    nodes.forEach(node -> node.getProcess().getLoop(0).getCycle().setHeadroom(Headroom.LOW));
    setUtilization(0.7);
    load.runFor(3 * SECOND);
    setSlow(nodes.get(1), Cause.LINK, true);

    load.runUntil(() -> countLeaderships(nodes.get(1)) == 0, 4 * SECOND);
  }

  @Test
  void moderateCpuWaitInAnOverloadMovesNothing() {
    startCluster(3, 0);
    setUtilization(0.8);
    load.runFor(3 * SECOND);
    nodes.get(1).getHost().setCpuWaitShare(0.3);
    setSlow(nodes.get(1), Cause.LINK, true);
    load.runFor(6 * SECOND);

    assertNothingMoved();
  }

  @Test
  void nodeReturnsEarlyIfTheOthersAreFull() {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    setSlow(node, Cause.LINK, true);
    load.runUntil(() -> countLeaderships(node) == 0, 4 * SECOND);
    setSlow(node, Cause.LINK, false);
    scenario.listOtherNodes(node).forEach(other -> other.getHost().setLoopUtilization(0.85));

    load.runUntil(() -> countLeaderships(node) > 0, 8 * SECOND);
  }

  @Test
  void slowNodeKeepsItsWorkIfOnlyOneOfThreeNodesWouldRemain() {
    startCluster(3, 0);
    nodes.get(2).kill();
    load.runFor(3 * SECOND);
    setSlow(nodes.get(1), Cause.DISK, true);
    load.runFor(10 * SECOND);

    assertNothingMoved();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 75})
  void cpuQuotaWithThePeriodOfTheHeartbeatsIsDetectedInAnyPhase(int phaseMillis) {
    scenario = Scenario.startCluster(3, 3);
    scenario.runFor(6 * SECOND + phaseMillis * MILLISECOND);

    for (int period = 0; period < 30; period++) {
      scenario.cluster.getNode(1).getProcess().pause();
      scenario.runFor(70 * MILLISECOND);
      scenario.cluster.getNode(1).getProcess().resume();
      scenario.runFor(30 * MILLISECOND);
    }

    assertThat(countLeaderships(scenario.cluster.getNode(1))).isZero();
  }

  @Test
  void shortPausesMoveNothing() {
    startCluster(3, 0);
    for (int count = 0; count < 4; count++) {
      nodes.get(1).getProcess().pause();
      load.runFor(250 * MILLISECOND);
      nodes.get(1).getProcess().resume();
      load.runFor(3 * SECOND);
    }

    assertNothingMoved();
  }

  @Test
  void distantZoneKeepsItsWorkButItsSlowNodeDoesNot() {
    startCluster(9, 3);
    List<SimulatedNode> zone =
        nodes.stream().filter(node -> node.getZone().equals(nodes.get(1).getZone())).toList();
    zone.forEach(node -> scenario.network.setExtraDelay(node.getHost(), 10 * MILLISECOND));
    load.runFor(10 * SECOND);
    assertNothingMoved();

    setSlow(zone.getFirst(), Cause.LINK, true);
    load.runFor(4 * SECOND);
    assertThat(countLeaderships(zone.getFirst())).isZero();
    assertThat(scenario.getCount(SLOW_COUNTER)).isEqualTo(1);
  }

  @Test
  void nodeThatIsSlowOnlyAsALeaderTriesLessAndLessOften() {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    List<Long> idleNanos = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      setSlow(node, Cause.LINK, true);
      load.runUntil(() -> countLeaderships(node) == 0, 5 * SECOND);
      setSlow(node, Cause.LINK, false);
      long startNanos = scenario.getNanos();
      scenario.cluster.waitUntil("a leadership", () -> countLeaderships(node) > 0);
      idleNanos.add(scenario.getNanos() - startNanos);
    }

    assertThat(idleNanos.getFirst()).isBetween(15 * SECOND, 20 * SECOND);
    assertThat(idleNanos.getLast()).isBetween(60 * SECOND, 65 * SECOND);
  }

  @Test
  void starvedNodeThatIsFastWithoutWorkGetsNoneUntilItHasProcessors() {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);
    node.getHost().setCpuWaitShare(0.6);
    setSlow(node, Cause.LINK, true);
    load.runUntil(() -> countLeaderships(node) == 0, 1400 * MILLISECOND);
    setSlow(node, Cause.LINK, false);

    scenario.runFor(25 * SECOND);
    assertThat(countLeaderships(node) + load.countClients(node)).isZero();
    assertThat(getStatus()).contains("\"cpu_wait_percent\":60");

    node.getHost().setCpuWaitShare(0);
    scenario.runFor(45 * SECOND);
    assertThat(countLeaderships(node)).isZero();
    load.runUntil(() -> countLeaderships(node) > 0, 8 * SECOND);
    assertThat(scenario.getCount(SLOW_COUNTER)).isEqualTo(1);
  }

  @Test
  void cpuWaitAloneMovesWorkOnlyIfItLastsAndTheOthersHaveAReserve() {
    startCluster(9, 0);
    nodes.forEach(node -> node.getHost().setCpuWaitShare(0.3));
    scenario.runFor(4 * SECOND);
    nodes.get(1).getHost().setCpuWaitShare(0.6);
    scenario.runFor(2 * SECOND);
    nodes.get(1).getHost().setCpuWaitShare(0.3);
    // With a quarter of a node's load on top, the others would be just above their limit of 75%.
    setUtilization(0.61);
    scenario.runFor(3 * SECOND);
    for (int index = 0; index < 8; index += 2) {
      nodes.get(index).getHost().setCpuWaitShare(0.6);
    }
    scenario.runFor(5 * SECOND);
    assertNothingMoved();

    nodes.forEach(node -> node.getHost().setCpuWaitShare(0.3));
    setUtilization(0.3);
    scenario.runFor(3 * SECOND);
    for (int index = 0; index < 8; index += 2) {
      nodes.get(index).getHost().setCpuWaitShare(0.6);
      scenario.runFor(4 * SECOND);
    }

    assertThat(scenario.getCount(SLOW_COUNTER)).as("the limit grows with each node").isEqualTo(3);
  }

  /** A documented limit: until the median rises, the first queue looks like a faulty link. */
  @Test
  void onlyTheNodeWhoseLinkSaturatesFirstShedsItsWorkAndItReturns() {
    startCluster(6, 0);
    SimulatedNode first = nodes.get(1);
    setSlow(first, Cause.LINK, true);
    load.runUntil(() -> countLeaderships(first) == 0, 4 * SECOND);
    nodes.forEach(node -> setSlow(node, Cause.LINK, true));

    load.runUntil(() -> countLeaderships(first) > 0, 10 * SECOND);

    assertThat(scenario.getCount(SLOW_COUNTER)).isOne();
  }

  /** A documented limit: the delays of a congestion vary too much to show a fault. */
  @Test
  void slowNodeKeepsItsWorkForAtMost30SecondsAfterACongestion() {
    startCluster(3, 0);
    nodes.forEach(node -> setSlow(node, Cause.LINK, true));
    load.runFor(10 * SECOND);
    SimulatedNode slow = nodes.get(1);
    scenario.listOtherNodes(slow).forEach(node -> setSlow(node, Cause.LINK, false));
    load.runFor(10 * SECOND);
    assertNothingMoved();

    load.runUntil(() -> countLeaderships(slow) == 0, 24 * SECOND);
  }

  @Test
  void slowNodeShedsItsWorkPastABusyNode() {
    startCluster(6, 0);
    nodes.get(2).getHost().setLoopUtilization(0.7);
    load.runFor(3 * SECOND);

    setSlow(nodes.get(1), Cause.LINK, true);

    load.runUntil(() -> countLeaderships(nodes.get(1)) == 0, 4 * SECOND);
    assertThat(countLeaderships(nodes.get(2))).isEqualTo(PARTITIONS_PER_NODE);
  }

  @Test
  void nodeThatInheritedWorkHasMadeBusyDoesNotPassItAllOn() {
    startCluster(6, 0);
    setSlow(nodes.get(1), Cause.LINK, true);
    load.runUntil(() -> countLeaderships(nodes.get(1)) == 0, 4 * SECOND);
    SimulatedNode successor = nodes.get(2);
    successor.getHost().setLoopUtilization(0.7);
    load.runFor(2 * SECOND);

    setSlow(successor, Cause.CPU, true);
    load.runFor(4 * SECOND);
    assertThat(countLeaderships(successor)).isGreaterThan(PARTITIONS_PER_NODE);

    successor.getHost().setCpuWaitShare(0.6);
    load.runUntil(() -> countLeaderships(successor) == 0, 3 * SECOND);
  }

  @Test
  void starvedNodeOfABusyClusterShedsItsWorkToNodesWithProcessors() {
    startCluster(6, 0);
    setUtilization(0.9);
    nodes.subList(1, 3).forEach(node -> node.getHost().setCpuWaitShare(0.6));
    load.runFor(3 * SECOND);
    setSlow(nodes.get(1), Cause.CPU, true);

    load.runUntil(() -> countLeaderships(nodes.get(1)) == 0, 4 * SECOND);

    assertThat(countLeaderships(nodes.get(2))).isEqualTo(PARTITIONS_PER_NODE);
  }

  @ParameterizedTest
  @CsvSource({"0.03, 0", "0, 0.03"})
  void nodeThatLosesPacketsShedsItsWorkUntilTheLossEnds(double outboundShare, double inboundShare) {
    startCluster(3, 0);
    SimulatedNode node = nodes.get(1);

    node.getHost().setPacketLoss(outboundShare, inboundShare);

    load.runUntil(() -> countLeaderships(node) + load.countClients(node) == 0, 6 * SECOND);
    load.runFor(20 * SECOND);
    assertThat(countLeaderships(node)).isZero();
    node.getHost().setPacketLoss(0, 0);
    load.runUntil(() -> countLeaderships(node) > 0, 20 * SECOND);
    assertThat(scenario.getCount(SLOW_COUNTER)).isEqualTo(1);
  }

  @Test
  void equalPacketLossMovesNothing() {
    startCluster(3, 0);

    nodes.forEach(node -> node.getHost().setPacketLoss(0.03, 0));
    load.runFor(15 * SECOND);

    assertNothingMoved();
  }

  private void startCluster(int nodeCount, int zoneCount) {
    ClusterSettings settings =
        ClusterSettings.createDefault(nodeCount, PARTITIONS_PER_NODE * nodeCount);
    scenario = new Scenario(1, settings.withPlacement(zoneCount, Duration.ofMinutes(10)));
    nodes = scenario.cluster.getNodes();
    setUtilization(0.3);
    load = new SteadyLoad(scenario, 3 * nodeCount, 100);
    load.runFor(6 * SECOND);
    initialTransferCount = scenario.getCount(TRANSFER_COUNTER);
  }

  private void setUtilization(double utilization) {
    nodes.forEach(node -> node.getHost().setLoopUtilization(utilization));
  }

  private void setSlow(SimulatedNode node, Cause cause, boolean isSlow) {
    switch (cause) {
      case LINK -> scenario.network.setExtraDelay(node.getHost(), isSlow ? 50 * MILLISECOND : 0);
      case CPU -> node.getProcess().setStoppedShare(isSlow ? 0.7 : 0);
      case DISK -> node.getDisk().setExtraSyncDelayNanos(isSlow ? 400 * MILLISECOND : 0);
    }
  }

  private String getStatus() {
    return scenario.cluster.waitFor(scenario.connectClient(nodes.get(0)).admin("status", "{}"));
  }

  private void assertNothingMoved() {
    assertThat(scenario.getCount(SLOW_COUNTER)).isZero();
    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(initialTransferCount);
  }
}
