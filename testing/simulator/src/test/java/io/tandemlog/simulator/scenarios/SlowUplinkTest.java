package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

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

/** The link of one node carries a fraction of its traffic, so its messages wait for seconds. */
class SlowUplinkTest {
  @ParameterizedTest
  @CsvSource({"3, 250000", "3, 400000", "6, 150000"})
  void nodeShedsItsWorkEvenIfTheOthersAreBusy(int nodeCount, int bytesPerSecond) {
    Scenario scenario = new Scenario(1, ClusterSettings.createDefault(nodeCount, 3 * nodeCount));
    SimulatedNode slow = scenario.cluster.getNode(0);
    ExchangeLoad load =
        new ExchangeLoad(
                scenario,
                scenario.connectClient(scenario.cluster.getNode(1)),
                listStreams("sender"),
                listStreams("inbox"))
            .setResultBytes(2000)
            .setRate(200);
    scenario.cluster.getNodes().forEach(node -> node.getHost().setLoopUtilization(0.65));
    scenario.runFor(3 * SECOND);
    long startNanos = scenario.getNanos();

    scenario.network.limitSharedBandwidth(slow.getHost(), bytesPerSecond);
    scenario.runFor(7 * SECOND);

    assertThat(load.getLatencyMillis(startNanos, scenario.getNanos(), 100)).isLessThan(3000);
    assertThat(SteadyLoad.countLeaderships(slow)).isZero();
  }

  /** The leader of such a record has the same delay as a node with a faulty link. */
  @Test
  void largeRecordCommitsOnSlowLinks() {
    ClusterSettings defaults = ClusterSettings.createDefault(3, 12);
    StorageSettings storage =
        defaults.storage().withSizes(8 << 20, 1 << 20).withDiskLimits(32 << 20, Long.MAX_VALUE);
    Scenario scenario =
        new Scenario(
            1,
            Scenario.changeSettings(defaults, 3, storage)
                .withData(DataSettings.createDefault(1L << 30)));
    TandemClient client = scenario.connectClient(scenario.cluster.getNode(0));
    TandemClient smallClient = scenario.connectClient(scenario.cluster.getNode(1));
    new ExchangeLoad(scenario, smallClient, listStreams("sender"), listStreams("inbox"))
        .setResultBytes(2000)
        .setRate(20);
    scenario.runFor(3 * SECOND);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.network.limitSharedBandwidth(node.getHost(), 1_200_000);
    }
    byte[] data = new byte[4 << 20];
    new Random(0).nextBytes(data);
    long startNanos = scenario.getNanos();

    scenario.commit(client, Transaction.builder().append("sender-0", "r").append("large-0", data));

    assertThat(scenario.getNanos() - startNanos).isLessThan(25 * SECOND);
  }

  private static List<String> listStreams(String prefix) {
    return IntStream.range(0, 300).mapToObj(index -> prefix + "-" + index).toList();
  }
}
