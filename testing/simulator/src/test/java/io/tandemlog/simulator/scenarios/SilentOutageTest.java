package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Transaction;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The workload {@code peak} on 48 nodes with the latencies of real machines, of which two of one
 * replica set fall silent. It takes five minutes and 20 GB, so it needs {@code -Doutage.seed=N}.
 */
@EnabledIfSystemProperty(named = "outage.seed", matches = "\\d+")
class SilentOutageTest {
  private static final int NODE_COUNT = 48;
  private static final int EXCHANGES_PER_SECOND = 150_000;
  private static final int WARM_UP_MILLIS = 6000;
  private static final int OUTAGE_MILLIS = 4000;

  /** As in the benchmark, an exchange counts as affected from this long before the fault. */
  private static final int NOTICE_MILLIS = 250;

  private final int seed = Integer.getInteger("outage.seed");
  private final Random random = new Random(seed);
  private final Scenario scenario =
      new Scenario(
          seed,
          PeakLoad.createSettings(
              NODE_COUNT,
              /* syncDelayNanos= */ 2 * MILLISECOND,
              /* wakeDelayNanos= */ 700 * MICROSECOND,
              /* networkDelayNanos= */ 1200 * MICROSECOND));
  private final PeakLoad load = new PeakLoad(scenario, seed, random, NODE_COUNT);
  private final BitSet lostAgents = new BitSet();
  private final BitSet affectedSenders = new BitSet();
  private int unaffectedCount;
  private int onTimeCount;

  @Test
  void nineInTenUnaffectedExchangesAreOnTime() {
    int partitionId = scenario.cluster.pickPartitionId(random);
    List<SimulatedNode> silentNodes =
        scenario.cluster.getNodes().stream()
            .filter(node -> hasReplica(node, partitionId))
            .limit(2)
            .toList();
    runLoad(WARM_UP_MILLIS - NOTICE_MILLIS);
    for (int agent = 0; agent < PeakLoad.AGENT_COUNT; agent++) {
      int agentPartitionId = scenario.cluster.getPartitionId(load.formatStream(agent));
      lostAgents.set(
          agent, silentNodes.stream().allMatch(node -> hasReplica(node, agentPartitionId)));
    }
    runLoad(NOTICE_MILLIS);

    silentNodes.forEach(node -> node.getProcess().pause());
    unaffectedCount = 0;
    onTimeCount = 0;
    runLoad(OUTAGE_MILLIS);

    double percent = 100.0 * onTimeCount / unaffectedCount;
    System.out.printf("%.1f%% within 100 ms; %s%n", percent, scenario.cluster.getCounts());
    assertThat(percent).isGreaterThan(90);
  }

  private void runLoad(int durationMillis) {
    load.submitExchanges(durationMillis, EXCHANGES_PER_SECOND, this::submitExchange);
  }

  private void submitExchange(int sender, int receiver) {
    if (lostAgents.get(sender) || lostAgents.get(receiver)) {
      affectedSenders.set(sender);
    }
    boolean isUnaffected = !affectedSenders.get(sender);
    unaffectedCount += isUnaffected ? 1 : 0;
    long dueNanos = scenario.getNanos() + 100 * MILLISECOND;
    Transaction exchange =
        Scenario.appendToAll("x", load.formatStream(sender), load.formatStream(receiver)).build();
    var _ =
        load.getClient(sender)
            .commit(exchange)
            .thenRun(() -> onTimeCount += isUnaffected && scenario.getNanos() <= dueNanos ? 1 : 0);
  }

  private static boolean hasReplica(SimulatedNode node, int partitionId) {
    return node.getReplicaStatuses().stream().anyMatch(status -> status.groupId() == partitionId);
  }
}
