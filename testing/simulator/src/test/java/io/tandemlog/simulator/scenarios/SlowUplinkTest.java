package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The link of one node carries a fraction of its traffic, so its messages wait for seconds. */
class SlowUplinkTest {
  @ParameterizedTest
  @CsvSource({"3, 120000", "3, 250000", "6, 150000"})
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

    assertThat(load.getLatencyMillis(startNanos, scenario.getNanos(), 100)).isLessThan(5000);
    assertThat(SteadyLoad.countLeaderships(slow)).isZero();
  }

  private static List<String> listStreams(String prefix) {
    return IntStream.range(0, 300).mapToObj(index -> prefix + "-" + index).toList();
  }
}
