package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MICROSECOND;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.runtime.NetworkSettings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code -Dsize.nodeCount=1000} runs the largest size, which takes minutes and several GB. */
class ClusterSizeTest {
  private static final int NODE_COUNT = Integer.getInteger("size.nodeCount", 24);
  private static final int IDLE_SECONDS = 3;

  @Test
  void idleTrafficIsBoundedAndExchangesSurviveAKill() {
    ControlFixture fixture = startCluster(1, NODE_COUNT, 4 * NODE_COUNT);
    SimulatedCluster cluster = fixture.cluster;
    fixture.runFor(3 * SECOND);
    long[] frameCount = {0};
    cluster.getNetwork().setFrameObserver((_, _, _, _) -> frameCount[0]++);
    fixture.runFor(IDLE_SECONDS * SECOND);
    long frameRate = frameCount[0] / NODE_COUNT / IDLE_SECONDS;
    System.out.println(NODE_COUNT + " idle nodes: " + frameRate + " frames per node and second");
    assertThat(frameRate).isLessThan(250);

    List<TandemClient> clients =
        IntStream.range(0, 20).mapToObj(_ -> cluster.addClient().client()).toList();
    Map<String, List<String>> expectedTexts = new TreeMap<>();
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    Random random = new Random(1);
    int exchangeCount = 4 * NODE_COUNT;
    for (int index = 0; index < exchangeCount; index++) {
      if (index == exchangeCount / 2) {
        requireNonNull(cluster.findLeader(MessageTargets.CONTROLLER_GROUP)).kill();
      }
      String text = "exchange-" + index;
      Transaction.Builder exchange = Transaction.builder();
      for (String stream :
          List.of(
              "sender-" + random.nextInt(NODE_COUNT), "receiver-" + random.nextInt(NODE_COUNT))) {
        exchange.append(stream, text);
        expectedTexts.computeIfAbsent(stream, _ -> new ArrayList<>()).add(text);
      }
      results.add(clients.get(index % clients.size()).commit(exchange.build()));
      fixture.runFor(SECOND / exchangeCount);
    }
    results.forEach(cluster::waitFor);

    Map<String, List<StreamRecord>> stored =
        cluster
            .waitFor(
                clients
                    .getFirst()
                    .readAll(List.copyOf(expectedTexts.keySet()), Position.earliest()))
            .stream()
            .collect(Collectors.groupingBy(StreamRecord::getStream));
    expectedTexts.forEach(
        (stream, texts) ->
            assertThat(stored.get(stream))
                .isSortedAccordingTo(Comparator.comparingLong(StreamRecord::getTimestamp))
                .extracting(StreamRecord::getText)
                .containsExactlyInAnyOrderElementsOf(texts));
  }

  @Test
  void clientsThatStartTogetherSpreadEvenly() {
    for (int seed = 1; seed <= 10; seed++) {
      ControlFixture fixture = startCluster(seed, 3, 3);
      fixture.runFor(SECOND);
      List<TandemClient> clients =
          IntStream.range(0, 96).mapToObj(_ -> fixture.cluster.addClient().client()).toList();
      clients.forEach(client -> fixture.cluster.waitFor(client.whenConnected()));

      Map<String, Long> counts =
          clients.stream()
              .collect(
                  Collectors.groupingBy(
                      client -> requireNonNull(client.getGatewayAddress()), Collectors.counting()));
      // Each of the 6 loops deals its clients out to within two thirds of a client.
      assertThat(counts.values()).hasSize(3).allMatch(count -> Math.abs(count - 32) <= 4);
    }
  }

  @Test
  void survivorsShareTheLeadershipsOfAKilledNode() {
    NetworkSettings network =
        new NetworkSettings(50 * MICROSECOND, 1L << 30, 256 << 10, 128 << 10, 10);
    for (long seed = 1; seed <= 20; seed++) {
      ControlFixture fixture =
          startCluster(seed, ClusterSettings.createDefault(3, 48).withNetwork(network));
      waitForEvenLeaders(fixture);
      // A survivor denies pre-votes until it notices the kill, so their link is the slowest.
      for (int index : List.of(1, 2)) {
        fixture
            .cluster
            .getNetwork()
            .setExtraDelay(fixture.cluster.getNode(index).getHost(), 2 * MILLISECOND);
      }

      fixture.cluster.getNode(0).kill();
      fixture.runFor(SECOND);

      assertThat(fixture.getNodeFields("leader_count"))
          .as("seed %d", seed)
          .containsExactly(0, 24, 24);
    }
  }

  @Test
  void survivorsLeadEveryPartitionOneSecondAfterAKill() {
    for (long seed = 1; seed <= 20; seed++) {
      ControlFixture fixture = startCluster(seed, 3, 48);
      waitForEvenLeaders(fixture);

      fixture.cluster.getNode(0).kill();
      fixture.runFor(SECOND);

      assertThat(fixture.findLeaderlessPartitions()).as("seed %d", seed).isEmpty();
    }
  }

  private static void waitForEvenLeaders(ControlFixture fixture) {
    fixture.cluster.waitUntil(
        "even leaders", () -> fixture.getNodeFields("leader_count").equals(List.of(16, 16, 16)));
  }
}
