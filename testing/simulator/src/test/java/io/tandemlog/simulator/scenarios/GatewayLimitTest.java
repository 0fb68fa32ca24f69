package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Load on four nodes without replicas, so that no leadership leaves a slow node. */
class GatewayLimitTest {
  /** Each link of the slow node carries about 800 exchanges a second. */
  private static final long LINK_BYTES_PER_SECOND = 1_000_000;

  private final Scenario scenario = Scenario.startUnreplicated(4, 4, /* heapBytes= */ 64 << 20);
  private final SimulatedNode gateway = scenario.cluster.getNode(0);
  private final SimulatedNode senderLeader = scenario.cluster.getNode(1);
  private final SimulatedNode healthy = scenario.cluster.getNode(2);
  private final SimulatedNode slow = scenario.cluster.getNode(3);
  private final TandemClient client = scenario.connectClient(gateway);
  private int loadCount;

  @Test
  void delayOnEveryPathCostsNoThroughput() {
    ExchangeLoad load = startLoad(client, 1000, gateway, healthy, slow);
    scenario.runFor(SECOND);
    scenario.network.setExtraDelay(gateway.getHost(), 90 * MILLISECOND);
    assertKeepsUp(load, /* maxP99Millis= */ 700);
  }

  @Test
  void slowSyncsOnEveryDiskCostNoThroughput() {
    ExchangeLoad load = startLoad(client, 2000, healthy, slow);
    scenario.runFor(SECOND);
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getDisk().setExtraSyncDelayNanos(100 * MILLISECOND));
    assertKeepsUp(load, /* maxP99Millis= */ 500);
  }

  @Test
  void slowSyncsAbortNoSuccessorAtABusyInbox() {
    List<String> senders = ExchangeLoad.findStreams(scenario, "sender", 200, senderLeader);
    List<String> inbox = List.of(scenario.findStream(healthy, "inbox"));
    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getDisk().setExtraSyncDelayNanos(100 * MILLISECOND));
    ExchangeLoad load = new ExchangeLoad(scenario, client, senders, inbox).setRate(500);
    scenario.runFor(4 * SECOND);
    load.drainExchanges();

    assertNoRetries(load);
  }

  /** The more transactions are in flight, the more of them wait for a slow one in the inbox. */
  @Test
  void waitForTimestampOrderCostsNoLastingThroughput() {
    List<String> senders = findStreams("sender", gateway, senderLeader, slow);
    List<String> inbox = List.of(scenario.findStream(healthy, "inbox"));
    ExchangeLoad load = new ExchangeLoad(scenario, client, senders, inbox).setRate(2000);
    scenario.runFor(SECOND);
    scenario.network.setExtraDelay(slow.getHost(), 30 * MILLISECOND);
    scenario.runFor(8 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(2 * SECOND);

    assertThat(getP99Millis(load, startNanos)).isLessThan(250);
  }

  @Test
  void lightConnectionPassesAFloodToTheSamePartition() {
    scenario.network.limitBandwidth(slow.getHost(), LINK_BYTES_PER_SECOND);
    ExchangeLoad light = startLoad(scenario.connectClient(gateway), 20, slow);
    ExchangeLoad flood = startLoad(client, 400, slow);
    scenario.runFor(SECOND);
    flood.setRate(2400);
    scenario.runFor(4 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(2 * SECOND);

    assertThat(getP99Millis(light, startNanos)).isLessThan(80);
    assertThat(flood.countCommitsSince(startNanos) / 2).isGreaterThan(750);
    flood.drainExchanges();
    assertThat(flood.getCount(Counter.RESENDS)).isZero();
  }

  @Test
  void busyGatewayKeepsABacklogInTheClient() {
    gateway.getHost().setLoopUtilization(0.9);
    ExchangeLoad load = startLoad(client, 100, healthy);
    scenario.runFor(2 * SECOND);
    scenario.holdMessages(senderLeader, gateway);
    load.setRate(4000);
    scenario.runFor(300 * MILLISECOND);
    scenario.network.heal();
    load.drainExchanges();

    assertThat(scenario.getCount("commit.held_by_gateway")).isLessThan(300);
    assertNoRetries(load);
  }

  @Test
  void overloadedPartitionDelaysNoOtherSenderOfTheConnection() {
    scenario.network.limitBandwidth(slow.getHost(), LINK_BYTES_PER_SECOND);
    ExchangeLoad unaffected = startLoad(client, 2000, healthy);
    ExchangeLoad flood = startLoad(client, 400, slow);
    scenario.runFor(SECOND);
    long startNanos = scenario.getNanos();
    flood.setRate(1600);
    scenario.runFor(6 * SECOND);

    assertThat(getP99Millis(unaffected, startNanos)).isLessThan(40);
    assertThat(flood.countCommitsSince(startNanos) / 6).isGreaterThan(700);
    flood.drainExchanges();
    assertThat(flood.getCount(Counter.ABORTS)).isZero();
  }

  @Test
  void backlogOfAnOutageDelaysNoOtherSender() {
    ExchangeLoad unaffected = startLoad(client, 100, healthy);
    ExchangeLoad affected = startLoad(client, 600, healthy, slow);
    scenario.network.limitBandwidth(healthy.getHost(), LINK_BYTES_PER_SECOND);
    scenario.runFor(SECOND);
    slow.kill();
    scenario.runFor(2 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(8 * SECOND);
    slow.start();
    affected.drainExchanges();

    assertThat(getP99Millis(unaffected, startNanos)).isLessThan(100);
  }

  @Test
  void stalledPartitionIsSentNoMoreTransactions() {
    ExchangeLoad load =
        new ExchangeLoad(
                scenario, client, findStreams("stalled", slow), findStreams("inbox", healthy))
            .setRate(500);
    ExchangeLoad others =
        new ExchangeLoad(
                scenario, client, findStreams("other", senderLeader), findStreams("inbox", healthy))
            .setRate(2000);
    scenario.runFor(SECOND);
    slow.getProcess().pause();
    scenario.runFor(600 * MILLISECOND);
    slow.getProcess().resume();
    load.drainExchanges();
    others.drainExchanges();

    assertThat(load.getCount(Counter.ABORTS)).isLessThan(50);
  }

  @Test
  void successorsOfARefusedTransactionReachNoLeader() {
    String sender = scenario.findStream(senderLeader, "sender");
    String inbox = scenario.findStream(healthy, "inbox");
    String unavailable = scenario.findStream(slow, "inbox");
    slow.kill();
    scenario.runFor(3 * SECOND);

    var _ = client.commit(appendToAll("first", sender, unavailable).build());
    var _ = client.commit(appendToAll("second", sender, inbox).build());
    var last = client.commit(appendToAll("third", sender, inbox).build());
    scenario.runFor(SECOND);
    assertThat(scenario.getCount("commit.aborted")).isZero();

    slow.start();
    scenario.cluster.waitFor(last);
    assertThat(scenario.readTexts(sender)).containsExactly("first", "second", "third");
  }

  @Test
  void heldSuccessorCommitsAfterItsPredecessorHasFinished() {
    String sender = scenario.findStream(senderLeader, "sender");
    scenario.network.limitBandwidth(slow.getHost(), LINK_BYTES_PER_SECOND / 10);
    startLoad(client, 500, healthy);
    ExchangeLoad flood = startLoad(client, 40, slow);
    scenario.runFor(2 * SECOND);
    flood.setRate(200);
    scenario.runFor(3 * SECOND / 2);
    flood.setRate(0);

    var first =
        client.commit(appendToAll("first", sender, scenario.findStream(healthy, "inbox")).build());
    var second =
        client.commit(appendToAll("second", sender, scenario.findStream(slow, "inbox")).build());
    scenario.runFor(Scenario.STEP_NANOS);
    assertThat(first).isCompleted();
    assertThat(second).isNotDone();
    long abortCount = flood.getCount(Counter.ABORTS);

    assertThat(scenario.cluster.waitFor(second).getTimestamp())
        .isGreaterThan(first.join().getTimestamp());
    assertThat(flood.getCount(Counter.ABORTS)).isEqualTo(abortCount);
  }

  private ExchangeLoad startLoad(TandemClient submitter, int rate, SimulatedNode... receivers) {
    String prefix = "load" + loadCount++;
    List<String> senders = findStreams(prefix + "-sender", senderLeader);
    return new ExchangeLoad(scenario, submitter, senders, findStreams(prefix + "-inbox", receivers))
        .setRate(rate);
  }

  private List<String> findStreams(String prefix, SimulatedNode... leaders) {
    return ExchangeLoad.findStreams(scenario, prefix, 1000, leaders);
  }

  private long getP99Millis(ExchangeLoad load, long startNanos) {
    return load.getLatencyMillis(startNanos, scenario.getNanos(), 99);
  }

  private void assertKeepsUp(ExchangeLoad load, long maxP99Millis) {
    scenario.runFor(3 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(2 * SECOND);

    assertThat(getP99Millis(load, startNanos)).isLessThan(maxP99Millis);
    load.drainExchanges();
    assertNoRetries(load);
  }

  private static void assertNoRetries(ExchangeLoad load) {
    assertThat(List.of(Counter.ABORTS, Counter.RESENDS, Counter.REFUSALS))
        .allSatisfy(counter -> assertThat(load.getCount(counter)).as("%s", counter).isZero());
  }
}
