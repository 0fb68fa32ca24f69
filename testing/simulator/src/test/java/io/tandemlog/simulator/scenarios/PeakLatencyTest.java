package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.StreamRecord;
import io.tandemlog.simulator.cluster.SimulatedNode;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.BitSet;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Measures the waits for other transactions in the workload {@code peak}. Simulated computing takes
 * no time, so 12 nodes carry the full rate of the busiest senders and inboxes. It takes minutes, so
 * it needs {@code -Dpeak.rate=N}.
 */
@EnabledIfSystemProperty(named = "peak.rate", matches = "\\d+")
class PeakLatencyTest {
  private static final int NODE_COUNT = 12;
  private static final int WARM_UP_EXCHANGE_COUNT = 250_000;
  private static final int MEASURED_EXCHANGE_COUNT = 300_000;

  /** All inboxes below this rank have a follow, and one in {@code SAMPLE_FACTOR} of the others. */
  private static final int FOLLOWED_RANK_COUNT = 1000;

  private static final int SAMPLE_FACTOR = 8;
  private static final String UNMEASURED = "x";

  private final int seed = Integer.getInteger("peak.seed", 1);
  private final int rate = Integer.getInteger("peak.rate");

  /** With {@code -Dpeak.slowWakeMicros=N}, one node reacts this late, and sometimes far later. */
  private final int slowWakeMicros = Integer.getInteger("peak.slowWakeMicros", 0);

  /** Their leader or their gateway is the slow node, so their own exchanges are not measured. */
  private final BitSet slowAgents = new BitSet();

  private final Scenario scenario =
      new Scenario(
          seed,
          PeakLoad.createSettings(
              NODE_COUNT,
              /* syncDelayNanos= */ 800 * MICROSECOND,
              /* wakeDelayNanos= */ 300 * MICROSECOND,
              /* networkDelayNanos= */ 600 * MICROSECOND));
  private final PeakLoad load = new PeakLoad(scenario, seed, new Random(seed), NODE_COUNT);
  private final Map<String, LongArrayList> latenciesByGroup = new TreeMap<>();

  @Test
  void slowestPercentTakesUnderThreeTimesTheMedian() {
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.network.setExtraDelay(node.getHost(), 900 * MICROSECOND);
    }
    for (int rank = 0; rank < PeakLoad.AGENT_COUNT; rank += getWeight(rank)) {
      int agent = load.getReceiver(rank);
      int receiverRank = rank;
      load.getClient(agent)
          .follow(load.formatStream(agent), 0, record -> onRecord(record, receiverRank));
    }
    scenario.runFor(SECOND);

    submitExchanges(WARM_UP_EXCHANGE_COUNT, /* isMeasured= */ false);
    if (slowWakeMicros > 0) {
      slowDownNode(scenario.cluster.getNode(NODE_COUNT - 1));
    }
    submitExchanges(MEASURED_EXCHANGE_COUNT, /* isMeasured= */ true);
    submitExchanges(rate / 10, /* isMeasured= */ false);
    scenario.runFor(SECOND);

    latenciesByGroup.forEach(
        (group, latencies) ->
            System.out.printf(
                "%-22s %7d exchanges: p50 %5.1f, p90 %5.1f, p99 %5.1f, p99.9 %5.1f ms%n",
                group,
                latencies.size(),
                getQuantileMillis(group, 0.5),
                getQuantileMillis(group, 0.9),
                getQuantileMillis(group, 0.99),
                getQuantileMillis(group, 0.999)));
    System.out.println(scenario.cluster.getCounts());
    assertThat(getQuantileMillis("all", 0.99)).isLessThan(3 * getQuantileMillis("all", 0.5));
  }

  private void slowDownNode(SimulatedNode node) {
    node.getProcess().setWakeDelayNanos(slowWakeMicros * MICROSECOND);
    for (int agent = 0; agent < PeakLoad.AGENT_COUNT; agent++) {
      slowAgents.set(
          agent,
          node.equals(scenario.findLeader(load.formatStream(agent)))
              || node.equals(scenario.findGateway(load.getClient(agent))));
    }
  }

  private void submitExchanges(int count, boolean isMeasured) {
    load.submitExchanges(
        (int) (1000L * count / rate),
        rate,
        (sender, receiver) -> {
          String text =
              isMeasured && !slowAgents.get(sender) && !slowAgents.get(receiver)
                  ? sender + " " + scenario.getNanos()
                  : UNMEASURED;
          var _ =
              load.getClient(sender)
                  .commit(
                      Scenario.appendToAll(UNMEASURED, load.formatStream(sender))
                          .append(load.formatStream(receiver), text)
                          .build());
        });
  }

  private void onRecord(StreamRecord record, int receiverRank) {
    if (record.getText().equals(UNMEASURED)) {
      return;
    }
    String[] fields = record.getText().split(" ", -1);
    long latencyNanos = scenario.getNanos() - Long.parseLong(fields[1]);
    String[] groups = {
      "all", formatGroup("sender", Integer.parseInt(fields[0])), formatGroup("inbox", receiverRank)
    };
    for (String group : groups) {
      for (int count = 0; count < getWeight(receiverRank); count++) {
        latenciesByGroup.computeIfAbsent(group, _ -> new LongArrayList()).add(latencyNanos);
      }
    }
  }

  private double getQuantileMillis(String group, double quantile) {
    LongArrayList latencies = latenciesByGroup.getOrDefault(group, new LongArrayList());
    latencies.sort(null);
    return (double) latencies.getLong((int) (quantile * latencies.size())) / MILLISECOND;
  }

  private static int getWeight(int receiverRank) {
    return receiverRank < FOLLOWED_RANK_COUNT ? 1 : SAMPLE_FACTOR;
  }

  private static String formatGroup(String role, int rank) {
    return role
        + " rank "
        + (rank < 10
            ? "0 to 9"
            : rank < 100 ? "10 to 99" : rank < 1000 ? "100 to 999" : "from 1000");
  }
}
