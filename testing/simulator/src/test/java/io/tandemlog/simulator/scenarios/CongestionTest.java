package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Queues grow until an answer takes seconds, and no node fails. */
class CongestionTest {
  private static final int STEP_COUNT = 60;
  private static final long MAX_LINK_DELAY_NANOS = 500 * MILLISECOND;
  private static final long SLOW_BYTES_PER_SECOND = 400_000;
  private static final String TIMEOUT_COUNTER = "cluster.peer_timed_out";

  private final Scenario scenario =
      new Scenario(
          1,
          Scenario.changeSettings(
              ClusterSettings.createDefault(4, 4),
              3,
              StorageSettings.forSimulation().withSizes(4 << 20, 1 << 20)));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();

  @Test
  void slowDisksRepeatAlmostNoMessage() {
    List<ExchangeLoad> loads = startLoads();
    List<String> counters =
        List.of(
            "commit.recovery_timeout",
            "commit.hold_timed_out",
            "commit.aborted",
            "commit.resend_after_timeout");

    raiseDelays((node, nanos) -> node.getDisk().setExtraSyncDelayNanos(nanos), 800 * MILLISECOND);
    scenario.runFor(8 * SECOND);

    assertThat(loads.getFirst().getLatencyMillis(0, scenario.getNanos(), 90)).isGreaterThan(3000);
    assertThat(getCounts(counters)).allSatisfy((_, count) -> assertThat(count).isLessThan(10));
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

  @Test
  void largeRecordThatFillsSlowLinksAtOnceTimesOutNoPeer() {
    scenario.runFor(30 * SECOND);
    TandemClient client = scenario.connectClient(scenario.findLeader("large"));
    nodes.forEach(node -> scenario.network.limitBandwidth(node.getHost(), SLOW_BYTES_PER_SECOND));

    scenario.commit(client, Transaction.builder().append("large", new byte[800_000]));

    assertThat(scenario.getCount(TIMEOUT_COUNTER)).isZero();
  }

  @Test
  void catchUpOverASlowLinkSendsEachEntryOnce() {
    SimulatedNode follower = nodes.getLast();
    TandemClient client = scenario.connectClient(nodes.getFirst());
    List<Integer> groupIds =
        follower.getReplicaStatuses().stream().map(status -> status.groupId()).toList();
    follower.kill();
    long missedBytes = 0;
    for (String stream : listStreams("stream").subList(0, 80)) {
      scenario.commit(client, Transaction.builder().append(stream, new byte[100_000]));
      missedBytes += groupIds.contains(scenario.cluster.getPartitionId(stream)) ? 100_000 : 0;
    }
    AtomicLong receivedBytes = new AtomicLong();
    scenario.network.setFrameObserver(
        (_, destination, _, body) ->
            receivedBytes.addAndGet(
                destination.equals(follower.getHost()) ? body.readableBytes() : 0));
    scenario.network.limitSharedBandwidth(follower.getHost(), SLOW_BYTES_PER_SECOND / 2);

    follower.start();
    scenario.cluster.waitUntilReplicated();

    assertThat(receivedBytes.get()).isBetween(missedBytes, missedBytes * 11 / 10);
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
