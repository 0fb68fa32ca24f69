package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.ClientStatistics.Counter;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.simulator.cluster.SimulatedClient;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client with a placement key keeps its one connection at the leader of that key. */
class PlacementKeyTest {
  private static final String KEY = "team";
  private static final String INBOX = "inbox{team}";

  private Scenario scenario = Scenario.startCluster(4, 8);
  private final List<String> texts = new ArrayList<>();

  private SimulatedClient connectClient(String key, SimulatedNode seed) {
    SimulatedClient client =
        scenario.cluster.addClient(builder -> builder.servers(seed.getAddress()).placementKey(key));
    scenario.cluster.waitFor(client.client().whenConnected());
    return client;
  }

  private SimulatedNode findLeader() {
    return scenario.findLeader(INBOX);
  }

  /** Submits an exchange every 10 ms, without waiting for its result. */
  private void runExchanges(TandemClient client, long durationNanos) {
    for (long nanos = 0; nanos < durationNanos; nanos += 10 * MILLISECOND) {
      texts.add("record " + texts.size());
      var _ =
          client.commit(appendToAll(texts.getLast(), INBOX, "other-" + texts.size() % 8).build());
      scenario.runFor(10 * MILLISECOND);
    }
  }

  private void drainLeaders(SimulatedNode node, boolean isCancelled) {
    String arguments =
        "{\"node\":%d,\"leaders_only\":true,\"cancel\":%b}"
            .formatted(node.readNodeId(), isCancelled);
    try (TandemClient administrator = scenario.connectClient()) {
      scenario.cluster.waitFor(administrator.admin("drain", arguments));
    }
    scenario.cluster.waitUntil(
        "another leader", () -> findLeader() != null && findLeader().equals(node) == isCancelled);
  }

  private static long getCount(TandemClient client, Counter counter) {
    return client.getStatistics().getCount(counter);
  }

  @Test
  void streamsWithOneKeyShareAPartitionAndStayDistinct() {
    String[] streams =
        IntStream.range(0, 20).mapToObj(i -> "a" + i + "{team}b").toArray(String[]::new);
    TandemClient client = scenario.connectClient();
    scenario.commit(client, appendToAll("x", streams));
    scenario.commit(client, appendToAll("y", streams[0], streams[1]));

    assertThat(scenario.readTexts(streams[1], streams[2])).containsExactly("x", "y", "x");
    scenario.cluster.waitUntilQuiescent();
    int partitionId = scenario.cluster.getPartitionId(KEY);
    assertThat(findLeader().getDataPlane(partitionId).getPublishedCount(partitionId)).isEqualTo(22);
  }

  @Test
  void clientStartsAtTheLeaderWhicheverNodeItKnows() {
    for (SimulatedNode seed : scenario.cluster.getNodes()) {
      TandemClient client = connectClient(KEY, seed).client();
      assertThat(scenario.findGateway(client)).isEqualTo(findLeader());
      assertThat(getCount(client, Counter.RECONNECTS)).isZero();
    }
  }

  @Test
  void chosenKeysSpreadClientsOverTheNodes() {
    String result =
        scenario.cluster.waitFor(scenario.connectClient().admin("placement-keys", "{\"count\":4}"));
    assertThat(JsonObject.parse(result).getStrings("keys"))
        .map(key -> scenario.findGateway(connectClient(key, scenario.cluster.getNode(0)).client()))
        .containsExactlyInAnyOrderElementsOf(scenario.cluster.getNodes());
  }

  @Test
  void commitsAndDeliveriesOfTheKeyUseNoSession() {
    scenario = Scenario.startUnreplicated(4, 8);
    TandemClient client = connectClient(KEY, scenario.cluster.getNode(0)).client();
    FollowEvents events = FollowEvents.followStream(client, INBOX, Position.earliest());
    scenario.commit(client, appendToAll("first", INBOX));
    scenario.cluster.getNodes().forEach(node -> scenario.cluster.partition(List.of(node)));

    var _ = client.commit(appendToAll("second", "sender{team}", INBOX).build());
    scenario.runFor(Scenario.STEP_NANOS);
    assertThat(events.texts).containsExactly("first", "second");
  }

  @Test
  void clientFollowsAStableLeaderWithoutAnAbort() {
    SimulatedNode firstLeader = findLeader();
    TandemClient client = connectClient(KEY, firstLeader).client();
    FollowEvents events = FollowEvents.followStream(client, INBOX, Position.earliest());
    drainLeaders(firstLeader, false);
    runExchanges(client, 2 * SECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(firstLeader);

    long abortCount = getCount(client, Counter.ABORTS);
    for (int step = 0; step < 500; step++) {
      runExchanges(client, 10 * MILLISECOND);
      assertThat(texts.size() - events.texts.size()).as("undelivered records").isLessThan(4);
    }
    assertThat(scenario.findGateway(client)).isEqualTo(findLeader());
    assertThat(getCount(client, Counter.RECONNECTS)).isEqualTo(1);
    assertThat(getCount(client, Counter.ABORTS)).isEqualTo(abortCount);
    events.awaitTexts(scenario, texts);
  }

  @Test
  void clientStaysIfTheLeadershipReturnsSoon() {
    SimulatedNode leader = findLeader();
    TandemClient client = connectClient(KEY, leader).client();
    scenario.runFor(10 * SECOND);
    drainLeaders(leader, false);
    drainLeaders(leader, true);
    scenario.runFor(10 * SECOND);
    assertThat(getCount(client, Counter.RECONNECTS)).isZero();
  }

  @Test
  void clientGoesToTheSuccessorOfADeadLeaderAndReturnsWithThePartition() {
    SimulatedNode firstLeader = findLeader();
    TandemClient client = connectClient(KEY, firstLeader).client();
    FollowEvents events = FollowEvents.followStream(client, INBOX, Position.earliest());
    runExchanges(client, SECOND);
    firstLeader.kill();
    runExchanges(client, 5 * SECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(findLeader());

    firstLeader.start();
    scenario.cluster.waitUntil(
        "the client's return", () -> firstLeader.getAddress().equals(client.getGatewayAddress()));
    assertThat(findLeader()).isEqualTo(firstLeader);
    events.awaitTexts(scenario, texts);
  }

  @Test
  void keyStaysTogetherThroughASplitAndItsFollowsReopenAtOnce() {
    TandemClient client = connectClient(KEY, findLeader()).client();
    String[] streams = IntStream.range(0, 500).mapToObj(i -> i + "{team}").toArray(String[]::new);
    List<FollowEvents> follows =
        Arrays.stream(streams)
            .map(stream -> FollowEvents.followStream(client, stream, Position.earliest()))
            .toList();
    Transaction.Builder first = appendToAll("a", streams).idempotencyKey("first");
    scenario.commit(client, first);

    int parentId = scenario.cluster.getPartitionId(KEY);
    var _ = client.admin("split", "{\"partition\":" + parentId + "}");
    scenario.cluster.waitUntil(
        "the split", () -> scenario.getCount("follow.reopened_after_split") > 0);
    scenario.commit(client, appendToAll("b", streams));
    scenario.runFor(20 * MILLISECOND);
    assertThat(follows).allMatch(follow -> follow.texts.equals(List.of("a", "b")));

    assertThat(scenario.commit(client, first).isDuplicate()).isTrue();
    scenario.runFor(10 * SECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(findLeader());
  }

  @Test
  void balancerLeavesKeyedClientsAtTheirLeader() {
    List<TandemClient> clients =
        IntStream.range(0, 8).mapToObj(_ -> connectClient(KEY, findLeader()).client()).toList();
    clients.forEach(client -> scenario.commit(client, appendToAll("x", INBOX)));
    scenario.runFor(30 * SECOND);
    assertThat(clients).allMatch(client -> getCount(client, Counter.RECONNECTS) == 0);
  }

  @Test
  void clientRarelyTriesALeaderThatItCannotReachAndArrivesOnceItCan() {
    SimulatedClient client = connectClient(KEY, findLeader());
    scenario.network.cutLink(client.process().getHost(), findLeader().getHost());
    scenario.runFor(100 * SECOND);
    scenario.commit(client.client(), appendToAll("x", INBOX));
    assertThat(getCount(client.client(), Counter.RECONNECTS)).isBetween(2L, 4L);

    scenario.network.heal();
    scenario.runFor(130 * SECOND);
    assertThat(scenario.findGateway(client.client())).isEqualTo(findLeader());
  }

  @Test
  void pinnedClientStays() {
    SimulatedNode gateway = scenario.listOtherNodes(findLeader()).getFirst();
    TandemClient client =
        scenario
            .cluster
            .addClient(
                builder -> builder.servers(gateway.getAddress()).pinGateway(true).placementKey(KEY))
            .client();
    scenario.runFor(10 * SECOND);
    assertThat(scenario.findGateway(client)).isEqualTo(gateway);
    assertThat(scenario.getCount("connection.moved_to_key")).isZero();
  }
}
