package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster whose streams each have a record with an idempotency key, and the steps of a split. */
final class SplitScenario {
  static final List<String> STREAMS =
      IntStream.range(0, 12).mapToObj(index -> "stream-" + index).toList();

  final Scenario scenario;
  final SimulatedCluster cluster;
  final TandemClient client;

  SplitScenario(long seed, ClusterSettings settings) {
    scenario = new Scenario(seed, settings);
    cluster = scenario.cluster;
    client = scenario.connectClient();
    STREAMS.forEach(this::commitFirstRecord);
  }

  /** Returns the command's result, once the controller has recorded the split. */
  String startSplit(int partitionId) {
    return cluster.waitFor(client.admin("split", "{\"partition\":" + partitionId + "}"));
  }

  void split(int partitionId) {
    startSplit(partitionId);
    awaitSplit(partitionId);
  }

  void awaitSplit(int partitionId) {
    cluster.waitUntil("the split", () -> !cluster.getPartitions().containsId(partitionId));
    cluster.waitUntilReplicated();
    cluster.waitUntil(
        "the removal of the parent",
        () -> cluster.getNodes().stream().noneMatch(node -> hasReplica(node, partitionId)));
  }

  /** Runs until the event in which {@code counter} rises. */
  void runUntilCounted(String counter) {
    long earlierCount = scenario.getCount(counter);
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> scenario.getCount(counter) > earlierCount, 10 * SECOND))
        .as(counter)
        .isTrue();
  }

  void appendToEach(String text) {
    STREAMS.forEach(stream -> scenario.commit(client, appendToAll(text, stream)));
  }

  /** Checks every stream's records and key, while the replicas on {@code node} lead. */
  void assertDataOn(SimulatedNode node, String... laterTexts) {
    List<String> expected = new ArrayList<>(List.of("first"));
    expected.addAll(List.of(laterTexts));
    cluster.waitUntilReplicated();
    cluster.getNodes().stream()
        .filter(other -> !other.equals(node))
        .forEach(other -> drainLeaders(other, "leaders_only"));
    cluster.waitUntil(
        "the leaders on " + node,
        () -> STREAMS.stream().allMatch(stream -> node.equals(scenario.findLeader(stream))));
    for (String stream : STREAMS) {
      assertThat(commitFirstRecord(stream).isDuplicate()).as("the key of %s", stream).isTrue();
      assertThat(
              Scenario.getTexts(
                  cluster.waitFor(client.readAll(List.of(stream), Position.earliest()))))
          .as(stream)
          .isEqualTo(expected);
    }
    cluster.getNodes().forEach(other -> drainLeaders(other, "cancel"));
    cluster.waitUntilQuiescent();
  }

  static boolean hasReplica(SimulatedNode node, int partitionId) {
    return node.getReplicaStatuses().stream().anyMatch(status -> status.groupId() == partitionId);
  }

  private void drainLeaders(SimulatedNode node, String option) {
    cluster.waitFor(
        client.admin("drain", "{\"node\":%d,\"%s\":true}".formatted(node.readNodeId(), option)));
  }

  private CommitResult commitFirstRecord(String stream) {
    return scenario.commit(client, appendToAll("first", stream).idempotencyKey("key"));
  }
}
