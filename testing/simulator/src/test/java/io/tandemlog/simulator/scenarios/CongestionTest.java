package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The queues of all nodes grow until a commit takes seconds, and no node fails. */
class CongestionTest {
  private static final int STEP_COUNT = 60;
  private static final long MAX_LINK_DELAY_NANOS = 500 * MILLISECOND;
  private static final String TIMEOUT_COUNTER = "cluster.peer_timed_out";

  private final Scenario scenario = Scenario.startCluster(4, 4);
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();

  @Test
  void slowDisksRepeatNoMessage() {
    List<ExchangeLoad> loads = startLoads();
    List<String> counters =
        List.of(
            "commit.recovery_timeout",
            "commit.hold_timed_out",
            "commit.aborted",
            "commit.resend_after_timeout");
    Map<String, Long> expectedCounts = getCounts(counters);

    raiseDelays((node, nanos) -> node.getDisk().setExtraSyncDelayNanos(nanos), 500 * MILLISECOND);
    scenario.runFor(5 * SECOND);

    assertThat(loads.getFirst().getLatencyMillis(0, scenario.getNanos(), 90)).isGreaterThan(1500);
    assertThat(getCounts(counters)).isEqualTo(expectedCounts);
    loads.forEach(ExchangeLoad::drainExchanges);
  }

  @Test
  void congestedLinksCauseNoElectionAndNoRefusal() {
    scenario.runFor(5 * SECOND);
    List<String> counters =
        List.of(
            TIMEOUT_COUNTER, "raft.election_started", "cluster.writes_refused", "session.reset");
    Map<String, Long> expectedCounts = getCounts(counters);

    congestLinks();
    scenario.runFor(20 * SECOND);

    assertThat(getCounts(counters)).isEqualTo(expectedCounts);
  }

  @Test
  void pausedLeaderIsReplacedWhileLinksAreCongested() {
    congestLinks();
    SimulatedNode leader = scenario.cluster.findLeader(0);

    leader.getProcess().pause();
    scenario.runFor(20 * SECOND);

    assertThat(scenario.cluster.findLeader(0)).isNotNull().isNotEqualTo(leader);
  }

  @Test
  void timeoutsAreShortAgainAfterTheCongestion() {
    congestLinks();
    nodes.forEach(node -> scenario.network.setExtraDelay(node.getHost(), 0));
    scenario.runFor(40 * SECOND);
    long timeoutCount = scenario.getCount(TIMEOUT_COUNTER);

    nodes.getFirst().getProcess().pause();
    scenario.runFor(470 * MILLISECOND);

    assertThat(scenario.getCount(TIMEOUT_COUNTER)).isEqualTo(timeoutCount + nodes.size() - 1);
  }

  /** Raises every round trip to 2 s, because both hosts add their delay in each direction. */
  private void congestLinks() {
    raiseDelays(
        (node, nanos) -> scenario.network.setExtraDelay(node.getHost(), nanos),
        MAX_LINK_DELAY_NANOS);
  }

  private void raiseDelays(ObjLongConsumer<SimulatedNode> delaySetter, long maxDelayNanos) {
    for (int step = 1; step <= STEP_COUNT; step++) {
      for (SimulatedNode node : nodes) {
        delaySetter.accept(node, maxDelayNanos * step / STEP_COUNT);
      }
      scenario.runFor(Scenario.STEP_NANOS);
    }
  }

  private List<ExchangeLoad> startLoads() {
    return nodes.stream()
        .map(
            node ->
                new ExchangeLoad(
                        scenario,
                        scenario.connectClient(node),
                        listStreams("sender-" + node.getAddress()),
                        listStreams("receiver"))
                    .setResultBytes(32)
                    .setRate(100))
        .toList();
  }

  private static List<String> listStreams(String prefix) {
    return IntStream.range(0, 300).mapToObj(index -> prefix + "-" + index).toList();
  }

  private Map<String, Long> getCounts(List<String> counters) {
    return counters.stream().collect(Collectors.toMap(name -> name, scenario::getCount));
  }
}
