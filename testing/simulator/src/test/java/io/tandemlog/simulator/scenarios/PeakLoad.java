package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.runtime.NetworkSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The agents of the workload {@code peak}, whose senders and receivers have Zipf distributions. */
final class PeakLoad {
  static final int AGENT_COUNT = 300_000;

  private final Scenario scenario;
  private final int seed;
  private final Random random;
  private final double[] senderWeights = sumZipfWeights(0.5);
  private final double[] receiverWeights = sumZipfWeights(0.9);
  private final List<Integer> receiversByRank =
      new ArrayList<>(IntStream.range(0, AGENT_COUNT).boxed().toList());
  private final List<TandemClient> clients;

  /** Submits one exchange. An agent's index is also its rank among the senders. */
  interface Submitter {
    void submitExchange(int sender, int receiver);
  }

  PeakLoad(Scenario scenario, int seed, Random random, int clientCount) {
    this.scenario = scenario;
    this.seed = seed;
    this.random = random;
    clients = IntStream.range(0, clientCount).mapToObj(_ -> scenario.connectClient()).toList();
    Collections.shuffle(receiversByRank, random);
  }

  /** Returns the settings of nodes in three zones, with one loop and two partitions for each. */
  static ClusterSettings createSettings(
      int nodeCount, long syncDelayNanos, long wakeDelayNanos, long networkDelayNanos) {
    ClusterSettings defaults = ClusterSettings.createDefault(nodeCount, 2 * nodeCount);
    return new ClusterSettings(
        nodeCount,
        defaults.replicaCount(),
        defaults.partitionCount(),
        /* loopCount= */ 1,
        /* zoneCount= */ 3,
        syncDelayNanos,
        wakeDelayNanos,
        new NetworkSettings(networkDelayNanos, 1L << 30, 4 << 20, 2 << 20, 0),
        defaults.storage().withSizes(4 << 20, 1 << 20),
        defaults.sessions(),
        defaults.replication(),
        DataSettings.createDefault(1L << 30),
        defaults.control());
  }

  void submitExchanges(int durationMillis, int exchangesPerSecond, Submitter submitter) {
    for (long index = 0;
        index < durationMillis * MILLISECOND * exchangesPerSecond / SECOND;
        index++) {
      int sender = drawRank(senderWeights);
      int receiver = getReceiver(drawRank(receiverWeights));
      if (sender != receiver) {
        submitter.submitExchange(sender, receiver);
      }
      scenario.runFor(SECOND / exchangesPerSecond);
    }
  }

  int getReceiver(int rank) {
    return receiversByRank.get(rank);
  }

  TandemClient getClient(int agent) {
    return clients.get(agent % clients.size());
  }

  String formatStream(int agent) {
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
}
