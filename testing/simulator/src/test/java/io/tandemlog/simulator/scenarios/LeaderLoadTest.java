package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Leaderships pass along the ring until the nodes' loads are about even, and then stay. */
class LeaderLoadTest {
  private static final String TRANSFER_COUNTER = "cluster.leader_transfer_started";
  private static final String LOAD_COUNTER = "cluster.leader_moved_for_load";
  private static final int NODE_COUNT = 9;
  private static final int RECORDS_PER_WEIGHT = 40;
  private static final long INTERVAL_NANOS = 200 * MILLISECOND;

  private final Scenario scenario =
      new Scenario(1, ClusterSettings.createDefault(NODE_COUNT, 2 * NODE_COUNT));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();
  private final TandemClient client = scenario.connectClient(nodes.getFirst());

  /** One stream of each partition. A weight of 1 is 200 records per second. */
  private final Map<String, Integer> weightsByStream = createEqualWeights();

  /** The records of any other stream have one byte. */
  private final Map<String, String> dataByStream = new HashMap<>();

  @Test
  void loadOfTwoSlowNeighborsPassesOnAndReturns() {
    setUtilization(0.3);
    runLoad(4);
    Map<String, SimulatedNode> initialLeaders = findLeaders();

    nodes.subList(1, 3).forEach(node -> setDelay(node, 50 * MILLISECOND));
    runLoad(4);
    assertThat(listLoads()).containsExactly(2, 0, 0, 5, 3, 2, 2, 2, 2);
    runLoad(14);
    assertThat(listLoads()).containsExactlyInAnyOrder(2, 0, 0, 3, 3, 3, 3, 2, 2);
    assertNoTransferFor(10);
    long moveCount = scenario.getCount(LOAD_COUNTER);
    assertThat(moveCount).isBetween(3L, 4L);

    nodes.subList(1, 3).forEach(node -> setDelay(node, 0));
    runLoad(12);
    assertThat(findLeaders()).isEqualTo(initialLeaders);
    assertThat(scenario.getCount(LOAD_COUNTER)).isEqualTo(moveCount);
  }

  @Test
  void leaderOfABusyPartitionPassesItsOtherOneOnWhileTheLoadLasts() {
    setUtilization(0.3);
    SimulatedNode node = nodes.get(1);
    String busyStream = makeOnePartitionBusy(node);

    runLoad(10);
    assertThat(scenario.findLeader(busyStream)).isEqualTo(node);
    assertThat(SteadyLoad.countLeaderships(node)).isEqualTo(1);
    assertNoTransferFor(10);

    weightsByStream.put(busyStream, 1);
    runLoad(12);
    assertThat(listLoads()).containsOnly(2);
  }

  @Test
  void restartedNodeRejoinsWithoutThePartitionThatItWouldPassOn() {
    setUtilization(0.3);
    SimulatedNode node = nodes.get(1);
    makeOnePartitionBusy(node);
    runLoad(4);

    scenario.restartNode(node);
    runLoad(16);

    assertThat(node.getNode().hasRejoined()).isTrue();
    assertThat(listLoads().get(1)).isEqualTo(4);
    assertNoTransferFor(6);
  }

  /** If the node passes its other partition on, invert this test and remove the known issue. */
  @Test
  void largeRecordsCountNoMoreThanSmallOnes() {
    setUtilization(0.3);
    dataByStream.put(findStream(nodes.get(1)), "x".repeat(1000));

    assertNoTransferFor(10);
  }

  @Test
  void nearlyIdleNodesMoveNothing() {
    setUtilization(0.05);
    makeOnePartitionBusy(nodes.get(1));

    assertNoTransferFor(10);
  }

  @Test
  void equallyOverloadedNodesMoveNothing() {
    setUtilization(0.95);

    assertNoTransferFor(10);
  }

  private Map<String, Integer> createEqualWeights() {
    Map<Integer, String> streamsByPartition = new HashMap<>();
    IntStream.range(0, 1000)
        .mapToObj(index -> "stream-" + index)
        .forEach(name -> streamsByPartition.put(scenario.cluster.getPartitionId(name), name));
    Map<String, Integer> weights = new TreeMap<>();
    streamsByPartition.values().forEach(stream -> weights.put(stream, 1));
    return weights;
  }

  private String makeOnePartitionBusy(SimulatedNode node) {
    String busyStream = findStream(node);
    weightsByStream.put(busyStream, 4);
    return busyStream;
  }

  private String findStream(SimulatedNode leader) {
    return weightsByStream.keySet().stream()
        .filter(stream -> leader.equals(scenario.findLeader(stream)))
        .findFirst()
        .orElseThrow();
  }

  private void runLoad(int seconds) {
    for (long index = 0; index < seconds * SECOND / INTERVAL_NANOS; index++) {
      weightsByStream.forEach(
          (stream, weight) -> {
            Transaction.Builder builder = Transaction.builder();
            IntStream.range(0, weight * RECORDS_PER_WEIGHT)
                .forEach(_ -> builder.append(stream, dataByStream.getOrDefault(stream, "x")));
            var _ = client.commit(builder.build());
          });
      scenario.runFor(INTERVAL_NANOS);
    }
  }

  private void assertNoTransferFor(int seconds) {
    long transferCount = scenario.getCount(TRANSFER_COUNTER);
    runLoad(seconds);
    assertThat(scenario.getCount(TRANSFER_COUNTER)).isEqualTo(transferCount);
  }

  private Map<String, SimulatedNode> findLeaders() {
    Map<String, SimulatedNode> leaders = new TreeMap<>();
    weightsByStream.keySet().forEach(stream -> leaders.put(stream, scenario.findLeader(stream)));
    return leaders;
  }

  private List<Integer> listLoads() {
    return nodes.stream()
        .map(
            node ->
                weightsByStream.keySet().stream()
                    .filter(stream -> node.equals(scenario.findLeader(stream)))
                    .mapToInt(weightsByStream::get)
                    .sum())
        .toList();
  }

  private void setUtilization(double utilization) {
    nodes.forEach(node -> node.getHost().setLoopUtilization(utilization));
  }

  private void setDelay(SimulatedNode node, long delayNanos) {
    scenario.network.setExtraDelay(node.getHost(), delayNanos);
  }
}
