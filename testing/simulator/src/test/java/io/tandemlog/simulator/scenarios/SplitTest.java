package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static io.tandemlog.simulator.scenarios.SplitScenario.STREAMS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients and operators see of a split. */
class SplitTest {
  @Test
  void followsAndSenderOrderContinueThroughSplitsUnderLoad() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 2));
    Map<String, List<String>> delivered = new TreeMap<>();

    for (String stream : STREAMS) {
      List<String> texts = delivered.computeIfAbsent(stream, _ -> new ArrayList<>());
      split.client.follow(stream, 1, record -> texts.add(record.getText()));
    }
    List<String> expected = new ArrayList<>();
    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      expected.add("text-" + index);
      commits.add(
          split.client.commit(
              appendToAll(expected.getLast(), STREAMS.toArray(String[]::new)).build()));
      if (index % 100 == 0) {
        var _ = split.client.admin("split", "{\"partition\":" + index / 100 + "}");
      }
      split.scenario.runFor(10 * MILLISECOND);
    }
    commits.forEach(split.cluster::waitFor);
    split.awaitSplit(3);

    assertThat(split.cluster.getPartitions().getCount()).isEqualTo(6);
    assertThat(delivered.values()).containsOnly(expected);

    assertThat(split.scenario.getCount("split.drain_timed_out")).isZero();
  }

  /** A drain needs several replication rounds, of this partition and of its peers. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void splitFinishesUnderLoadAlthoughSyncsAreSlow(boolean isOnlyPeerSlow) {
    Scenario scenario = Scenario.startUnreplicated(3, 3);
    SimulatedCluster cluster = scenario.cluster;
    List<String> senders = ExchangeLoad.findStreams(scenario, "sender", 50, cluster.getNode(0));
    List<String> inboxes = ExchangeLoad.findStreams(scenario, "inbox", 50, cluster.getNode(1));
    int partitionId = cluster.getPartitionId(senders.getFirst());
    TandemClient client = scenario.connectClient();
    ExchangeLoad load = new ExchangeLoad(scenario, client, senders, inboxes).setRate(20);
    for (SimulatedNode node : cluster.getNodes().subList(isOnlyPeerSlow ? 1 : 0, 2)) {
      node.getDisk().setExtraSyncDelayNanos(400 * MILLISECOND);
    }
    scenario.runFor(10 * SECOND);

    cluster.waitFor(client.admin("split", "{\"partition\":" + partitionId + "}"));
    scenario.runFor(20 * SECOND);

    assertThat(cluster.getPartitions().containsId(partitionId)).isFalse();
    load.drainExchanges();
  }

  @Test
  void followReopensWithoutABackoff() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    List<String> texts = new ArrayList<>();
    STREAMS.forEach(
        stream -> split.client.follow(stream, 1, record -> texts.add(record.getText())));
    split.startSplit(0);
    split.runUntilCounted("follow.reopened_after_split");
    split.scenario.commit(split.client, appendToAll("second", STREAMS.toArray(String[]::new)));
    split.scenario.runFor(10 * MILLISECOND);

    assertThat(texts).hasSameSizeAs(STREAMS);
  }

  @Test
  void positionsFromBeforeASplitResume() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    List<StreamRecord> records =
        split.cluster.waitFor(split.client.readAll(STREAMS, Position.earliest()));
    split.split(0);
    split.appendToEach("second");

    assertThat(records).hasSameSizeAs(STREAMS);
    for (StreamRecord record : records) {
      CompletableFuture<StreamRecord> next = new CompletableFuture<>();
      split.client.follow(
          record.getStream(),
          FollowOptions.from(Position.parse(record.getNextPosition().toString())),
          next::complete);
      assertThat(split.cluster.waitFor(next).getText()).isEqualTo("second");
    }
  }

  @Test
  void transactionThatIsRepeatedInBothChildrenGetsItsResult() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    RawClient rawClient = new RawClient(split.scenario, split.cluster.getNode(0));
    RawClient.Commit commit = RawClient.Commit.of(1, "second", STREAMS.toArray(String[]::new));
    RawClient.Result result = rawClient.commit(commit);
    split.split(0);

    assertThat(result.offsets()).hasSameSizeAs(STREAMS);
    assertThat(rawClient.commit(commit)).isEqualTo(result);
    split.assertDataOn(split.cluster.getNode(1), "second");
  }

  @Test
  void splitWaitsForAReplicaAndSaysSo() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));
    SimulatedNode follower = split.scenario.listOtherNodes(split.cluster.findLeader(0)).getLast();
    follower.kill();
    split.startSplit(0);
    split.scenario.runFor(3 * SECOND);

    assertThat(split.cluster.waitFor(split.client.admin("status", "{}")))
        .contains(
            "the split of partition 0 waits for the replica on node "
                + follower.readNodeId()
                + " to catch up");
    split.appendToEach("second");
    follower.start();
    split.awaitSplit(0);
    split.assertDataOn(follower, "second");
  }

  @Test
  void splitWaitsForATransactionInDoubtWithoutRefusingWrites() {
    Scenario scenario = Scenario.startUnreplicated(5, 5);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode peer = cluster.getNode(1);
    String sender = scenario.findStream(cluster.getNode(0), "sender");
    String other = scenario.findStream(cluster.getNode(0), "other");
    String inbox = scenario.findStream(peer, "inbox");
    int partitionId = cluster.getPartitionId(sender);
    TandemClient client = scenario.connectClient(cluster.getNode(4));
    peer.getProcess().pause();
    var commit = client.commit(appendToAll("in doubt", sender, inbox).build());
    scenario.runFor(Scenario.STEP_NANOS);
    peer.kill();
    cluster.waitFor(client.admin("split", "{\"partition\":" + partitionId + "}"));
    scenario.runFor(3 * SECOND);

    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains(
            "waits for a transaction with partition "
                + cluster.getPartitionId(inbox)
                + ", which has no leader");
    scenario.commit(client, appendToAll("other", other));
    assertThat(scenario.getCount("split.drain_started")).isZero();
    peer.start();
    cluster.waitFor(commit);
    cluster.waitUntil("the split", () -> !cluster.getPartitions().containsId(partitionId));
    assertThat(scenario.readTexts(sender, inbox)).containsExactly("in doubt", "in doubt");
  }

  /** Only the last voter logs the first transmission. The second has a third partition. */
  @Test
  void lastVoterVotesOnceItsCoordinatorHasSplit() {
    Scenario scenario = Scenario.startUnreplicated(5, 5);
    SimulatedCluster cluster = scenario.cluster;
    String sender = scenario.findStream(cluster.getNode(0), "sender");
    String inbox = scenario.findStream(cluster.getNode(1), "inbox");
    int partitionId = cluster.getPartitionId(sender);
    String[] streams =
        Stream.concat(
                Stream.of(sender, inbox),
                IntStream.range(0, 8)
                    .mapToObj(index -> scenario.findStream(cluster.getNode(0), "other" + index)))
            .toArray(String[]::new);
    RawClient rawClient = new RawClient(scenario, cluster.getNode(4));
    RawClient.Commit commit = RawClient.Commit.of(1, "text", streams);

    var _ = scenario.connectClient().admin("split", "{\"partition\":" + partitionId + "}");
    cluster.getScheduler().runUntil(() -> scenario.getCount("split.proposed") > 0, 10 * SECOND);
    scenario.holdMessages(cluster.getNode(1), cluster.getNode(0));
    cluster.getNode(0).getDisk().setExtraSyncDelayNanos(20 * MILLISECOND);
    rawClient.sendCommit(commit);
    cluster.waitUntil(
        "the released vote", () -> scenario.getCount("commit.last_vote_released") > 0);
    scenario.network.heal();

    assertThat(rawClient.awaitOutcome(commit).status())
        .isIn(CommitStatus.COMMITTED, CommitStatus.ABORTED);
    cluster.waitUntilQuiescent();
    assertThat(scenario.readTexts(streams).size()).isIn(0, streams.length);
  }

  @Test
  void addedNodesCauseSplitsAndGetTheRing() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 13));
    SimulatedCluster cluster = split.cluster;
    IntStream.range(0, 10).forEach(_ -> cluster.addNode().start());

    cluster.waitUntil(
        "6 replicas on each node",
        () ->
            cluster.getPartitions().getCount() == 26
                && cluster.getNodes().stream()
                    .allMatch(
                        node ->
                            node.getReplicaStatuses().stream()
                                    .filter(
                                        status ->
                                            status.groupId() != MessageTargets.CONTROLLER_GROUP)
                                    .count()
                                == 6));
    cluster.waitUntilReplicated();
    assertThat(split.scenario.readTexts(STREAMS.toArray(String[]::new))).hasSameSizeAs(STREAMS);
  }

  @Test
  void unknownPartitionIsRefused() {
    SplitScenario split = new SplitScenario(1, ClusterSettings.createDefault(3, 1));

    assertThatThrownBy(() -> split.startSplit(7))
        .hasMessageContaining("the cluster has no partition 7");
  }
}
