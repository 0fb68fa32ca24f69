package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The syncs of several nodes take longer than {@code disk-timeout}, as on one shared disk. */
class SharedDiskStallTest {
  private static final String ELECTION_COUNTER = "raft.election_started";
  private static final List<String> STREAMS =
      IntStream.range(0, 200).mapToObj(index -> "stream-" + index).toList();

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "7, 7", "3, 2"})
  void slowSyncsOfAMajorityCauseNoElection(int nodeCount, int slowCount) {
    Scenario scenario = Scenario.startCluster(nodeCount, 2 * nodeCount);
    ExchangeLoad load = startLoad(scenario);
    long electionCount = scenario.getCount(ELECTION_COUNTER);
    for (int index = 0; index < slowCount; index++) {
      // Unequal delays shift the nodes' syncs against each other.
      scenario.cluster.getNode(index).getDisk().setExtraSyncDelayNanos((12 + index) * SECOND / 4);
    }
    scenario.runFor(20 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(20 * SECOND);

    assertThat(scenario.getCount(ELECTION_COUNTER)).isEqualTo(electionCount);
    assertThat(load.countCommitsSince(startNanos)).isPositive();
    scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(0));
    load.drainExchanges();
  }

  @Test
  void hungDiskAmongSlowOnesLosesItsLeaderships() {
    Scenario scenario = Scenario.startCluster(3, 6);
    startLoad(scenario);
    scenario.cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(3 * SECOND));
    SimulatedNode hung = scenario.cluster.findLeader(0);
    hung.getDisk().setHung(true);

    scenario.runFor(50 * SECOND);

    assertThat(scenario.cluster.findLeader(0)).isNotNull().isNotEqualTo(hung);
  }

  @Test
  void statusReportsDisksThatStallTogether() {
    Scenario scenario = Scenario.startCluster(3, 6);
    TandemClient client = scenario.connectClient();
    startLoad(scenario);
    scenario.cluster.getNodes().forEach(node -> node.getDisk().setHung(true));

    scenario.runFor(5 * SECOND);

    assertThat(scenario.cluster.waitFor(client.admin("status", "{}")))
        .contains("\"healthy\":false", "a stalled disk");
  }

  private static ExchangeLoad startLoad(Scenario scenario) {
    ExchangeLoad load =
        new ExchangeLoad(
                scenario,
                scenario.connectClient(),
                STREAMS,
                STREAMS.stream().map(name -> "inbox-" + name).toList())
            .setResultBytes(32)
            .setRate(10);
    scenario.runFor(5 * SECOND);
    return load;
  }
}
