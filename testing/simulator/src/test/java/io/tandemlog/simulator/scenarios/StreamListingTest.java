package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.StreamSummary;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.BulkWork;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Listings merge the streams that changed since the last checkpoint with those in the store. */
class StreamListingTest {
  private static final int STREAM_COUNT = 20_000;
  private static final int LISTING_COUNT = 3000;

  @Test
  void concurrentListingsVisitEachChangedStreamOnceAndInSlices() {
    Scenario scenario = Scenario.startCluster(3, 1);
    SimulatedNode leader = scenario.cluster.findLeader(0);
    List<TandemClient> clients =
        scenario.cluster.getNodes().stream().map(scenario::connectClient).toList();
    // The partition has the first turn of the checkpoint schedule, and its next after 20 s.
    scenario.commit(clients.getFirst(), appendToAll("text", formatName(0)));
    scenario.runFor(2 * SECOND);
    for (int start = 0; start < STREAM_COUNT; start += 1000) {
      String[] streams =
          IntStream.range(start, start + 1000)
              .mapToObj(StreamListingTest::formatName)
              .toArray(String[]::new);
      scenario.commit(clients.getFirst(), appendToAll("text", streams));
    }
    long[] stepCount = {0};
    long[] maxStepsPerTask = {0};
    leader
        .getProcess()
        .setTaskListener(
            () -> {
              long count = scenario.getCount("read.listing_step");
              maxStepsPerTask[0] = Math.max(maxStepsPerTask[0], count - stepCount[0]);
              stepCount[0] = count;
            });

    List<CompletableFuture<List<StreamSummary>>> pages = new ArrayList<>();
    for (int i = 0; i < LISTING_COUNT; i++) {
      pages.add(clients.get(i % clients.size()).listStreams("", formatName(i), 1));
    }

    for (int i = 0; i < LISTING_COUNT; i++) {
      assertThat(scenario.cluster.waitFor(pages.get(i)))
          .containsExactly(new StreamSummary(formatName(i + 1), 0, 1));
    }
    long indexStepCount = STREAM_COUNT / BulkWork.ITEMS_PER_STEP;
    assertThat(stepCount[0] - LISTING_COUNT).isBetween(indexStepCount / 2, indexStepCount);
    assertThat(maxStepsPerTask[0]).isLessThan(indexStepCount / 2);
  }

  @Test
  void partitionsOfANodeShareTheMemoryForPages() {
    Scenario scenario =
        new Scenario(
            1, ClusterSettings.createDefault(1, 3).withData(DataSettings.createDefault(48 << 20)));
    TandemClient client = scenario.connectClient();
    scenario.commit(client, appendToAll("text", formatName(0)));
    List<SimulatedNode> nodes = scenario.cluster.getNodes();
    nodes.forEach(node -> node.getProcess().setWorkersBlocked(true));

    List<CompletableFuture<List<StreamSummary>>> pages =
        nodes.stream()
            .map(node -> scenario.connectClient(node).listStreams("", "", 10_000))
            .toList();
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(scenario.getCount("read.listing_step"))
        .isBetween(1L, (long) nodes.size() * scenario.cluster.getSettings().loopCount());
    nodes.forEach(node -> node.getProcess().setWorkersBlocked(false));
    pages.forEach(page -> assertThat(scenario.cluster.waitFor(page)).hasSize(1));
  }

  @Test
  void pagesAreCurrentDuringWritesDeletesAndSlowCheckpoints() {
    Scenario scenario =
        new Scenario(
            1,
            ClusterSettings.createDefault(3, 1).withReplication(ReplicationSettings.createTiny()));
    scenario.cluster.findLeader(0).getProcess().setWorkDelayNanos(Scenario.STEP_NANOS);
    TandemClient client = scenario.connectClient();
    Random random = new Random(1);
    List<String> writableNames =
        new ArrayList<>(IntStream.range(0, 400).mapToObj(StreamListingTest::formatName).toList());
    NavigableMap<String, Long> nextOffsets = new TreeMap<>();

    for (int round = 0; round < 1000; round++) {
      String stream = writableNames.get(random.nextInt(writableNames.size()));
      if (round % 4 == 3 && nextOffsets.containsKey(stream)) {
        scenario.cluster.waitFor(client.delete(stream));
        writableNames.remove(stream);
        nextOffsets.remove(stream);
      } else {
        scenario.commit(client, appendToAll("text", stream));
        nextOffsets.merge(stream, 1L, Long::sum);
      }
      String after = formatName(random.nextInt(400));
      int limit = 1 << random.nextInt(9);
      List<StreamSummary> expected =
          nextOffsets.tailMap(after, false).entrySet().stream()
              .limit(limit)
              .map(entry -> new StreamSummary(entry.getKey(), 0, entry.getValue()))
              .toList();
      assertThat(scenario.cluster.waitFor(client.listStreams("", after, limit)))
          .isEqualTo(expected);
    }
    assertThat(scenario.getCount("replication.checkpoint_written")).isGreaterThan(30);
  }

  private static String formatName(int index) {
    return "stream-" + (100_000 + index);
  }
}
