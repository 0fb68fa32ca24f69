package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of replicated nodes that have lost or misreported data in other systems. */
class NodeFaultTest {
  private static final Duration RETRY_WINDOW = Duration.ofSeconds(4);

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode leader = cluster.getNode(0);
  private final SimulatedNode follower = cluster.getNode(2);
  private final String sender = scenario.findStream(leader, "sender");
  private final String receiver = scenario.findStream(cluster.getNode(1), "receiver");
  private final TandemClient client = scenario.connectClient();
  private final List<String> committedTexts = new ArrayList<>();

  private static ClusterSettings createSettings() {
    ClusterSettings settings = ClusterSettings.createDefault(3, 6);
    DataSettings data = settings.data();
    return settings.withData(
        new DataSettings(
            RETRY_WINDOW,
            data.keyWindow(),
            data.admissionBytes(),
            data.clientBufferBytes(),
            data.followBytes(),
            data.memory(),
            data.keyFilterBytes(),
            data.maintenanceInterval(),
            data.eraseDeadline()));
  }

  /** Every scenario must keep exactly the acknowledged records, and leave equal replicas. */
  @AfterEach
  void checkRecordsAndReplicas() {
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
    assertThat(scenario.readTexts(sender)).isEqualTo(committedTexts);
    assertThat(scenario.readTexts(receiver)).isEqualTo(committedTexts);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1, true",
    "0, 1, false",
    "1, 0, false",
    "1, 2, true",
    "0, 2, true",
    "2, 0, false"
  })
  void commitsGoOnSoonAfterOneLinkIsCut(int sourceIndex, int destinationIndex, boolean isBothWays) {
    List<TandemClient> writers = cluster.getNodes().stream().map(scenario::connectClient).toList();
    scenario.runFor(TimeUnit.SECONDS.toNanos(2));
    scenario.holdMessages(cluster.getNode(sourceIndex), cluster.getNode(destinationIndex));
    if (isBothWays) {
      scenario.holdMessages(cluster.getNode(destinationIndex), cluster.getNode(sourceIndex));
    }
    long startNanos = scenario.getNanos();
    writers.forEach(this::commitExchange);

    assertThat(scenario.getNanos() - startNanos).isLessThan(TimeUnit.MILLISECONDS.toNanos(1200));
    assertThat(scenario.getCount("session.link_cut")).isPositive();
    scenario.network.heal();
  }

  @Test
  void transactionForASuspectLeaderWaitsInItsClientAndNeedsNoAbort() {
    TandemClient writer = scenario.connectClient(follower);
    scenario.runFor(TimeUnit.SECONDS.toNanos(30));
    leader.getProcess().pause();
    cluster.waitUntil("the suspicion", () -> scenario.getCount("cluster.peer_suspected") == 2);
    scenario.runFor(Scenario.STEP_NANOS / 10);
    commitExchange(writer);
    leader.getProcess().resume();

    assertThat(scenario.getCount("commit.refused_by_gateway.UNAVAILABLE")).isPositive();
    assertThat(scenario.getCount("commit.aborted")).isZero();
  }

  @Test
  void leaderWithAFutureClockExpiresNoTransaction() {
    // This client goes idle, so the horizon has something to pass.
    commitExchange(scenario.connectClient());
    leader.getHost().setClockOffsetMicros(TimeUnit.DAYS.toMicros(365));
    commitFor(client, 2 * RETRY_WINDOW.toNanos());
    leader.getHost().setClockOffsetMicros(0);
    commitFor(client, RETRY_WINDOW.toNanos());

    assertThat(scenario.getCount("commit.horizon_advanced")).isPositive();
    assertThat(scenario.getCount("commit.obsolete_id")).isZero();
  }

  @Test
  void replicaThatRestartsPastTheHorizonHasTheSameState() {
    RawClient rawClient = new RawClient(scenario, leader);
    Commit commit = Commit.of(1, "t0", sender, receiver);
    rawClient.commit(commit);
    committedTexts.add(commit.text());
    scenario.runFor(STEP_NANOS);
    follower.kill();
    scenario.runFor(2 * RETRY_WINDOW.toNanos());
    follower.start();
    cluster.waitUntilReplicated();

    rawClient.connectTo(follower);
    assertThat(rawClient.commit(commit).status()).isEqualTo(CommitStatus.EXPIRED);
  }

  @Test
  void uncommittedTailOfALeaderIsNeverVisible() {
    TandemClient reader = scenario.connectClient(leader);
    FollowEvents receipts = FollowEvents.followStream(reader, sender, Position.earliest());
    RawClient rawClient = new RawClient(scenario, leader);
    scenario.runFor(STEP_NANOS);
    // Only the former leader can reach a majority afterwards, and it has the longest log.
    scenario.listOtherNodes(leader).forEach(node -> node.getProcess().pause());
    String single = scenario.findStream(leader, "single");
    FollowEvents singles = FollowEvents.followStream(reader, single, Position.offset(0));
    rawClient.sendCommit(Commit.of(1, "single", single));
    rawClient.sendCommit(Commit.of(2, "half", sender, receiver));
    scenario.runFor(STEP_NANOS);
    cluster.getNodes().forEach(SimulatedNode::kill);
    leader.start();
    follower.getDisk().setHung(true);
    follower.start();
    scenario.runFor(3 * SECOND);
    assertThat(singles.texts).isEmpty();

    follower.getDisk().setHung(false);
    singles.awaitTexts(scenario, List.of("single"));
    cluster.getNode(1).start();
    commitExchange(client);
    receipts.awaitTexts(scenario, committedTexts);
  }

  @Test
  void acknowledgedRecordsSurvivePowerLossOnOneNodeAndOnAll() {
    // With fast syncs, an acknowledgement that did not wait for them would still come after them.
    cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(STEP_NANOS));
    for (int round = 0; round < 12; round++) {
      commitExchange(client);
      List<SimulatedNode> victims =
          round % 2 == 0 ? List.of(cluster.getNode(round % 3)) : cluster.getNodes();
      victims.forEach(SimulatedNode::powerOff);
      victims.forEach(SimulatedNode::start);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "store"})
  void damagedPreferredLeaderLosesNoRecord(String damagedFiles) {
    commitFor(client, 2 * SECOND);
    scenario.runFor(SECOND);
    cluster.getNodes().forEach(SimulatedNode::kill);
    leader.allowQuarantine();
    if (damagedFiles.equals("store")) {
      leader.damageStore(new byte[0], new byte[] {-1}, false);
    } else {
      IntStream.range(0, 500).forEach(_ -> leader.getDisk().getStorage().flipBits());
    }
    leader.start();
    scenario.runFor(2 * SECOND);
    follower.start();
    scenario.runFor(2 * SECOND);
    cluster.getNode(1).start();
    commitExchange(client);
  }

  @Test
  void replicasMoveThroughKillsAndPartitions() {
    commitFor(client, SECOND);
    List<SimulatedNode> addedNodes =
        List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());
    addedNodes.forEach(SimulatedNode::start);
    for (int round = 0; round < 12; round++) {
      commitFor(client, STEP_NANOS);
      SimulatedNode victim = cluster.getNode(round % 6);
      if (round < 6) {
        victim.kill();
      } else {
        cluster.partition(List.of(victim));
      }
      commitFor(client, 7 * STEP_NANOS);
      victim.start();
      scenario.network.heal();
    }
    cluster.waitUntil(
        "replicas on the added nodes",
        () -> addedNodes.stream().noneMatch(node -> node.getReplicaStatuses().isEmpty()));
  }

  @Test
  void frozenFollowerDelaysNoCommit() {
    TandemClient pinnedClient = scenario.connectClient(leader);
    follower.getProcess().pause();
    assertThat(commitFor(pinnedClient, 5 * SECOND)).isLessThan(50 * MILLISECOND);
    follower.getProcess().resume();
  }

  @Test
  void deadlineWithoutAnAnswerReportsAnUnknownOutcome() {
    TandemClient pinnedClient = scenario.connectClient(leader);
    scenario.listOtherNodes(leader).forEach(node -> node.getProcess().pause());
    Transaction transaction = appendToAll("t0", sender, receiver).build();
    long startNanos = scenario.getNanos();
    assertThat(
            scenario
                .awaitError(pinnedClient.commit(transaction, Duration.ofMillis(500)))
                .isOutcomeKnown())
        .isFalse();
    assertThat(scenario.getNanos() - startNanos).isLessThan(SECOND);

    cluster.getNodes().forEach(node -> node.getProcess().resume());
    assertThat(cluster.waitFor(pinnedClient.commit(transaction)).getOffsets())
        .containsExactly(0, 0);
    committedTexts.add("t0");
  }

  @Test
  void rollingRestartUnderLoadDelaysNoCommitForLong() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.stop();
      assertThat(commitFor(client, 2 * SECOND)).isLessThan(500 * MILLISECOND);
      cluster.waitUntil("the end of " + node, () -> !node.isRunning());
      node.start();
      assertThat(commitFor(client, 2 * SECOND)).isLessThan(500 * MILLISECOND);
      cluster.waitUntilReplicated();
    }
  }

  @Test
  void idlePartitionAcceptsWritesAsItsLeadersLinksAreCut() {
    TandemClient pinnedClient = scenario.connectClient(follower);
    for (SimulatedNode peer : List.of(follower, cluster.getNode(1))) {
      scenario.runFor(30 * SECOND);
      scenario.network.cutLink(leader.getHost(), peer.getHost());
      scenario.runFor(10 * SECOND);
      assertThat(commitExchange(pinnedClient)).isLessThan(STEP_NANOS);
    }
    scenario.network.heal();
  }

  /** Returns the latency in virtual time. */
  private long commitExchange(TandemClient writer) {
    long startNanos = scenario.getNanos();
    int offset = committedTexts.size();
    assertThat(scenario.commit(writer, appendToAll("t" + offset, sender, receiver)).getOffsets())
        .containsExactly(offset, offset);
    committedTexts.add("t" + offset);
    return scenario.getNanos() - startNanos;
  }

  /** Returns the highest latency. */
  private long commitFor(TandemClient writer, long durationNanos) {
    long maxLatencyNanos = 0;
    for (long endNanos = scenario.getNanos() + durationNanos;
        scenario.getNanos() < endNanos;
        scenario.runFor(20 * MILLISECOND)) {
      maxLatencyNanos = Math.max(maxLatencyNanos, commitExchange(writer));
    }
    return maxLatencyNanos;
  }

  @Test
  void clientOutlivesTheTimeOfAnIsolatedGatewayWithAFutureClock() {
    cluster.partition(List.of(follower));
    follower.getHost().setClockOffsetMicros(TimeUnit.DAYS.toMicros(30));
    scenario.restartNode(follower);
    cluster.waitUntil("the node to serve", follower::isServing);
    TandemClient pinnedClient = scenario.connectClient(follower);
    CompletableFuture<CommitResult> first = pinnedClient.commit(appendToAll("first", "a").build());
    scenario.runFor(SECOND);
    scenario.network.heal();
    cluster.waitFor(first);

    scenario.commit(pinnedClient, appendToAll("second", "a"));
    assertThat(scenario.readTexts("a")).containsExactly("first", "second");
    assertThat(scenario.getCount("commit.submit_time_ahead")).isZero();
  }

  @Test
  void gatewayWhoseClockIsBehindDoesNotExpireARetransmission() {
    SimulatedNode stoppedNode = cluster.getNode(1);
    TandemClient pinnedClient = scenario.connectClient(follower);
    scenario.holdMessages(follower, leader);
    scenario.holdMessages(follower, stoppedNode);
    CompletableFuture<CommitResult> commit =
        pinnedClient.commit(appendToAll("t0", sender, receiver).build());
    scenario.runFor(STEP_NANOS);
    follower.kill();
    stoppedNode.kill();
    scenario.network.heal();
    follower.getHost().setClockOffsetMicros(-TimeUnit.DAYS.toMicros(30));
    follower.start();

    assertThat(cluster.waitFor(commit).getOffsets()).containsExactly(0, 0);
    assertThat(scenario.getCount("commit.submit_time_ahead")).isZero();
    stoppedNode.start();
    committedTexts.add("t0");
  }
}
