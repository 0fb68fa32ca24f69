package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The link of one node carries a fraction of its traffic, so its messages wait for seconds. */
class SlowUplinkTest {
  private static final double BUSY_UTILIZATION = 0.65;
  private static final int SLOW_BYTES_PER_SECOND = 1_200_000;

  @ParameterizedTest
  @CsvSource({"3, 250000", "3, 400000", "6, 150000"})
  void nodeShedsItsWorkEvenIfTheOthersAreBusy(int nodeCount, int bytesPerSecond) {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(nodeCount, 3 * nodeCount));
    SimulatedNode slow = scenario.cluster.getNode(0);
    ExchangeLoad load = startLoad(scenario, 200, BUSY_UTILIZATION);
    long startNanos = scenario.getNanos();

    scenario.network.limitSharedBandwidth(slow.getHost(), bytesPerSecond);
    scenario.runFor(7 * SECOND);

    assertThat(load.getLatencyMillis(startNanos, scenario.getNanos(), 100)).isLessThan(3000);
    assertThat(SteadyLoad.countLeaderships(slow)).isZero();
  }

  @Test
  void nodeShedsItsWorkWhileItSendsLongFetchResults() {
    Scenario scenario = startForLargeRecords();
    SimulatedNode slow = scenario.cluster.getNode(0);
    TandemClient reader = scenario.connectClient(scenario.cluster.getNode(2));
    String stream = scenario.findStream(slow, "history");
    for (int count = 0; count < 120; count++) {
      scenario.commit(reader, Transaction.builder().append(stream, new byte[100_000]));
    }
    startLoad(scenario, 200, BUSY_UTILIZATION);
    FollowEvents events = FollowEvents.followStream(reader, stream, Position.earliest());
    scenario.cluster.waitUntil("fetches have grown", () -> events.texts.size() >= 30);

    scenario.network.limitSharedBandwidth(slow.getHost(), 600_000);
    scenario.runFor(5 * SECOND);

    assertThat(SteadyLoad.countLeaderships(slow)).isZero();
  }

  /** If no node becomes slow, invert this test and remove the known issue. */
  @Test
  void burstMakesANodeShedAlthoughAllLinksAreEquallySlow() {
    Scenario scenario = startForLargeRecords();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    TandemClient client = scenario.connectClient(nodes.get(0));
    String stream = scenario.findStream(nodes.get(0), "large");
    startLoad(scenario, 20, BUSY_UTILIZATION);
    nodes.forEach(
        node -> scenario.network.limitSharedBandwidth(node.getHost(), SLOW_BYTES_PER_SECOND));

    for (int count = 0; count < 10; count++) {
      var _ = client.commit(Transaction.builder().append(stream, new byte[400 << 10]).build());
    }
    scenario.runFor(5 * SECOND);

    assertThat(scenario.getCount("cluster.node_became_slow")).isPositive();
  }

  /** The leader of such a record has the same delay as a node with a faulty link. */
  @ParameterizedTest
  @ValueSource(doubles = {0, BUSY_UTILIZATION})
  void largeRecordCommitsOnSlowLinks(double utilization) {
    Scenario scenario = startForLargeRecords();
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(0));
    startLoad(scenario, 20, utilization);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.network.limitSharedBandwidth(node.getHost(), SLOW_BYTES_PER_SECOND);
    }
    byte[] data = new byte[4 << 20];
    new Random(0).nextBytes(data);
    long startNanos = scenario.getNanos();

    scenario.commit(client, Transaction.builder().append("sender-0", "r").append("large-0", data));

    assertThat(scenario.getNanos() - startNanos).isLessThan(25 * SECOND);
  }

  /** If commits wait for less than 5 s, invert this test and remove the known issue. */
  @Test
  void nodeKeepsItsWorkDuringALargeRecordIfTheOthersAreBusy() {
    Scenario scenario = startForLargeRecords();
    SimulatedNode slow = scenario.cluster.getNode(0);
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(2));
    ExchangeLoad load = startLoad(scenario, 20, BUSY_UTILIZATION);
    String stream = scenario.findStream(slow, "large");
    long startNanos = scenario.getNanos();

    scenario.network.limitSharedBandwidth(slow.getHost(), SLOW_BYTES_PER_SECOND);
    scenario.commit(client, Transaction.builder().append(stream, new byte[4 << 20]));

    assertThat(load.getLatencyMillis(startNanos, scenario.getNanos(), 100)).isGreaterThan(5000);
    assertThat(SteadyLoad.countLeaderships(slow)).isPositive();
  }

  /** It needs 10 s of transfers. If it commits, invert this test and remove the known issue. */
  @Test
  void largeExchangeNeverCommitsBelowOneMegabytePerSecond() {
    Scenario scenario = startForLargeRecords();
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    TandemClient client = scenario.connectClient(nodes.get(0));
    nodes.forEach(node -> node.getHost().setLoopUtilization(BUSY_UTILIZATION));
    scenario.runFor(3 * SECOND);
    nodes.forEach(node -> scenario.network.limitSharedBandwidth(node.getHost(), 600_000));

    var commit =
        client.commit(
            Transaction.builder()
                .append(scenario.findStream(nodes.get(1), "sender"), "r")
                .append(scenario.findStream(nodes.get(2), "large"), new byte[2_000_000])
                .build());
    scenario.runFor(40 * SECOND);

    assertThat(commit).isNotDone();
  }

  private static Scenario startForLargeRecords() {
    ClusterSettings defaults = ClusterSettings.createDefault(3, 12);
    StorageSettings storage =
        defaults.storage().withSizes(8 << 20, 1 << 20).withDiskLimits(32 << 20, Long.MAX_VALUE);
    return new Scenario(
        1,
        Scenario.changeSettings(defaults, 3, storage)
            .withData(DataSettings.createDefault(1L << 30)));
  }

  /** Runs exchanges through the second node for 3 s, with each loop at {@code utilization}. */
  private static ExchangeLoad startLoad(
      Scenario scenario, int exchangesPerSecond, double utilization) {
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(1));
    ExchangeLoad load =
        new ExchangeLoad(scenario, client, listStreams("sender"), listStreams("inbox"))
            .setResultBytes(2000)
            .setRate(exchangesPerSecond);
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLoopUtilization(utilization));
    scenario.runFor(3 * SECOND);
    return load;
  }

  private static List<String> listStreams(String prefix) {
    return IntStream.range(0, 300).mapToObj(index -> prefix + "-" + index).toList();
  }
}
