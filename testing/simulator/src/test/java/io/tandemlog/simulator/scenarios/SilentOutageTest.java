package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.NetworkSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * The workload {@code peak} on 48 nodes with the latencies of real machines, of which two of one
 * replica set fall silent. It takes five minutes and 20 GB, so it needs {@code -Doutage.seed=N}.
 */
@EnabledIfSystemProperty(named = "outage.seed", matches = "\\d+")
class SilentOutageTest {
  private static final int NODE_COUNT = 48;
  private static final int AGENT_COUNT = 300_000;
  private static final int EXCHANGES_PER_MILLISECOND = 150;
  private static final int WARM_UP_MILLIS = 6000;
  private static final int OUTAGE_MILLIS = 4000;

  /** As in the benchmark, an exchange counts as affected from this long before the fault. */
  private static final int NOTICE_MILLIS = 250;

  private final int seed = Integer.getInteger("outage.seed");
  private final Random random = new Random(seed);
  private final Scenario scenario = new Scenario(seed, createSettings());
  private final double[] senderWeights = sumZipfWeights(0.5);
  private final double[] receiverWeights = sumZipfWeights(0.9);
  private final List<Integer> receiversByRank =
      new ArrayList<>(IntStream.range(0, AGENT_COUNT).boxed().toList());
  private final List<TandemClient> clients =
      IntStream.range(0, NODE_COUNT).mapToObj(_ -> scenario.connectClient()).toList();
  private final BitSet lostAgents = new BitSet();
  private final BitSet affectedSenders = new BitSet();
  private int unaffectedCount;
  private int onTimeCount;

  @Test
  void nineInTenUnaffectedExchangesAreOnTime() {
    Collections.shuffle(receiversByRank, random);
    int partitionId = scenario.cluster.pickPartitionId(random);
    List<SimulatedNode> silentNodes =
        scenario.cluster.getNodes().stream()
            .filter(node -> hasReplica(node, partitionId))
            .limit(2)
            .toList();
    runLoad(WARM_UP_MILLIS - NOTICE_MILLIS);
    for (int agent = 0; agent < AGENT_COUNT; agent++) {
      int agentPartitionId = scenario.cluster.getPartitionId(formatStream(agent));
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
    for (int index = 0; index < durationMillis * EXCHANGES_PER_MILLISECOND; index++) {
      int sender = drawRank(senderWeights);
      int receiver = receiversByRank.get(drawRank(receiverWeights));
      if (sender != receiver) {
        submitExchange(sender, receiver);
      }
      scenario.runFor(MILLISECOND / EXCHANGES_PER_MILLISECOND);
    }
  }

  private void submitExchange(int sender, int receiver) {
    if (lostAgents.get(sender) || lostAgents.get(receiver)) {
      affectedSenders.set(sender);
    }
    boolean isUnaffected = !affectedSenders.get(sender);
    unaffectedCount += isUnaffected ? 1 : 0;
    long dueNanos = scenario.getNanos() + 100 * MILLISECOND;
    Transaction exchange =
        Scenario.appendToAll("x", formatStream(sender), formatStream(receiver)).build();
    var _ =
        clients
            .get(sender % clients.size())
            .commit(exchange)
            .thenRun(() -> onTimeCount += isUnaffected && scenario.getNanos() <= dueNanos ? 1 : 0);
  }

  private String formatStream(int agent) {
    return "agent-" + seed + "-" + agent;
  }

  private int drawRank(double[] weightSums) {
    int index = Arrays.binarySearch(weightSums, random.nextDouble(weightSums[AGENT_COUNT - 1]));
    return index < 0 ? -1 - index : index;
  }

  private static double[] sumZipfWeights(double exponent) {
    double[] sums = new double[AGENT_COUNT];
    Arrays.setAll(sums, index -> Math.pow(index + 1, -exponent));
    for (int index = 1; index < AGENT_COUNT; index++) {
      sums[index] += sums[index - 1];
    }
    return sums;
  }

  private static boolean hasReplica(SimulatedNode node, int partitionId) {
    return node.getReplicaStatuses().stream().anyMatch(status -> status.groupId() == partitionId);
  }

  private static ClusterSettings createSettings() {
    ClusterSettings defaults = ClusterSettings.createDefault(NODE_COUNT, 2 * NODE_COUNT);
    return new ClusterSettings(
        NODE_COUNT,
        defaults.replicaCount(),
        defaults.partitionCount(),
        /* loopCount= */ 1,
        /* zoneCount= */ 3,
        /* syncDelayNanos= */ 2 * MILLISECOND,
        /* wakeDelayNanos= */ 700 * MICROSECOND,
        new NetworkSettings(1200 * MICROSECOND, 1L << 30, 4 << 20, 2 << 20, 0),
        defaults.storage().withSizes(4 << 20, 1 << 20),
        defaults.sessions(),
        defaults.replication(),
        DataSettings.createDefault(1L << 30),
        defaults.control());
  }
}
