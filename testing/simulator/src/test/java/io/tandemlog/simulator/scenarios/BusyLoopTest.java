package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Three nodes whose loops take time, and carry at most about 8,000 exchanges a second. */
class BusyLoopTest {
  private static final int CLIENT_COUNT = 6;
  private static final int RATE_PER_CLIENT = 850;

  private final Scenario scenario =
      new Scenario(
          1,
          Scenario.changeSettings(
                  ClusterSettings.createDefault(3, 12).withLoopCount(1),
                  3,
                  StorageSettings.forSimulation().withSizes(8 << 20, 1 << 20))
              .withData(DataSettings.createDefault(/* heapBytes= */ 52 << 20)));
  private final List<SimulatedNode> nodes = scenario.cluster.getNodes();
  private final List<ExchangeLoad> loads;

  BusyLoopTest() {
    nodes.forEach(node -> node.getHost().setInputCost(/* nanosPerByte= */ 300));
    loads =
        IntStream.range(0, CLIENT_COUNT)
            .mapToObj(index -> startLoad("load" + index, nodes.get(index % 2), RATE_PER_CLIENT))
            .toList();
    scenario.runFor(SECOND);
  }

  @Test
  void oldestTransactionsFinishFirstAfterAPause() {
    long startNanos = scenario.getNanos();
    nodes.get(2).getProcess().pause();
    scenario.runFor(2 * SECOND);

    assertThat(loads)
        .map(load -> getMaxLatencyMillis(load, startNanos - 100 * MILLISECOND))
        .allMatch(latencyMillis -> latencyMillis < 950);
  }

  @Test
  void lightClientPassesAnOverloadFromItsStart() {
    ExchangeLoad light = startLoad("light", nodes.getFirst(), 100);
    long startNanos = scenario.getNanos();
    loads.forEach(load -> load.setRate(5 * RATE_PER_CLIENT));
    scenario.runFor(SECOND);

    assertThat(getMaxLatencyMillis(light, startNanos)).isLessThan(100);
  }

  @Test
  void overloadKeepsItsRateWithoutRetriesAndEndsWithTheLoad() {
    List<ExchangeLoad> all = new ArrayList<>(loads);
    all.add(startLoad("third", nodes.get(2), RATE_PER_CLIENT));
    all.forEach(load -> load.setRate(4 * RATE_PER_CLIENT));
    long firstCount = countCommitsDuring(all, SECOND);
    scenario.runFor(SECOND);
    all.forEach(load -> load.setRate(RATE_PER_CLIENT / 10));

    for (int second = 0; second < 2; second++) {
      assertThat(countCommitsDuring(all, SECOND)).isGreaterThan(firstCount * 95 / 100);
    }
    assertThat(all).allMatch(load -> load.getCount(Counter.ABORTS) == 0);
    assertThat(all).allMatch(load -> load.getCount(Counter.REFUSALS) == 0);
    scenario.runFor(2 * SECOND);
    long startNanos = scenario.getNanos();
    scenario.runFor(SECOND / 2);
    assertThat(all).allMatch(load -> getMaxLatencyMillis(load, startNanos) < 50);
  }

  @Test
  void overloadWithSlowSyncsKeepsItsRateWithFewAborts() {
    loads.forEach(load -> load.setRate(4 * RATE_PER_CLIENT));
    long firstCount = countCommitsDuring(loads, SECOND);
    nodes.forEach(node -> node.getDisk().setExtraSyncDelayNanos(50 * MILLISECOND));
    scenario.runFor(SECOND);

    assertThat(countCommitsDuring(loads, SECOND)).isGreaterThan(firstCount * 3 / 4);
    assertThat(scenario.getCount("commit.aborted")).isLessThan(firstCount / 100);
  }

  @Test
  void overloadKeepsItsRateAfterAKill() {
    loads.forEach(load -> load.setRate(4 * RATE_PER_CLIENT));
    long firstCount = countCommitsDuring(loads, SECOND);
    nodes.get(2).kill();
    scenario.runFor(SECOND);
    ExchangeLoad light = startLoad("light", nodes.getFirst(), 100);
    long startNanos = scenario.getNanos();

    assertThat(countCommitsDuring(loads, SECOND)).isGreaterThan(firstCount * 3 / 4);
    assertThat(getMaxLatencyMillis(light, startNanos)).isLessThan(100);
  }

  private long countCommitsDuring(List<ExchangeLoad> counted, long durationNanos) {
    long startNanos = scenario.getNanos();
    scenario.runFor(durationNanos);
    return counted.stream().mapToLong(load -> load.countCommitsSince(startNanos)).sum();
  }

  private ExchangeLoad startLoad(String prefix, SimulatedNode gateway, int rate) {
    List<String> streams = IntStream.range(0, 500).mapToObj(index -> prefix + "-" + index).toList();
    return new ExchangeLoad(
            scenario,
            scenario.connectClient(gateway),
            streams.subList(0, 250),
            streams.subList(250, 500))
        .setResultBytes(32)
        .setRate(rate);
  }

  private long getMaxLatencyMillis(ExchangeLoad load, long startNanos) {
    return load.getLatencyMillis(startNanos, scenario.getNanos(), 100);
  }
}
