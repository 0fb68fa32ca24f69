package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Streams that exceed the heap's cache keep their state in direct memory. */
class EvictedStreamTest {
  private static final List<String> STREAMS =
      IntStream.range(0, 60).mapToObj(index -> "stream-" + index).toList();

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  @Test
  void noReplicaReadsItsStoreForAnEvictedStream() {
    appendRound("first");
    long loadCount = countStreamLoads();

    appendRound("second");

    assertThat(countStreamLoads()).isEqualTo(loadCount);
    assertThat(scenario.readTexts(STREAMS.getFirst())).containsExactly("first", "second");
  }

  @Test
  void evictedStreamsHaveTheStateThatTheStoreHas() {
    appendRound("first");
    appendRound("second");
    scenario.commit(client, Transaction.builder().setCursor("stream-0", "reader", 7));
    scenario.commit(client, Transaction.builder().setMetadata("stream-1", Map.of("key", "value")));
    scenario.commit(client, Transaction.builder().close("stream-2"));
    cluster.waitFor(client.trim("stream-3", 1));
    cluster.waitFor(client.delete("stream-4"));
    var expectedStates = cluster.waitFor(client.stat(STREAMS));
    List<String> otherStreams = STREAMS.subList(5, STREAMS.size());
    for (int round = 0; round < 2; round++) {
      otherStreams.forEach(stream -> scenario.commit(client, appendToAll("text", "new-" + stream)));
      scenario.runFor(10 * SECOND);
    }

    assertThat(cluster.waitFor(client.stat(STREAMS))).isEqualTo(expectedStates);

    scenario.commit(client, appendToAll("third", "stream-0", "stream-1", "stream-3"));
    scenario.runFor(10 * SECOND);
    expectedStates = cluster.waitFor(client.stat(STREAMS));
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
    assertThat(cluster.waitFor(client.stat(STREAMS))).isEqualTo(expectedStates);
    assertThat(scenario.readTexts("stream-3")).containsExactly("second", "third");
  }

  private void appendRound(String text) {
    STREAMS.forEach(stream -> scenario.commit(client, appendToAll(text, stream)));
    scenario.runFor(10 * SECOND);
  }

  private long countStreamLoads() {
    return scenario.getCount("commit.waited_for_stream")
        + scenario.getCount("partition.apply_waited_for_streams");
  }

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    DataSettings data = settings.data();
    return settings.withData(
        data.withMemory(data.memory().withCounts(2, 16).withEvictedStreamBytes(64 << 10)));
  }
}
