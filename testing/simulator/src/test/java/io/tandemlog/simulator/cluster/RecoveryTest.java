package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.cluster.ControlFixture.startCluster;
import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The recovery of groups that have lost a majority for good. */
class RecoveryTest {
  private static final List<String> STREAMS =
      IntStream.range(0, 12).mapToObj(index -> "agent-" + index).toList();

  private static final class Follower implements FollowHandler {
    final List<String> texts = new ArrayList<>();
    @Nullable TandemException error;

    @Override
    public void onRecord(StreamRecord record) {
      texts.add(record.getText());
    }

    @Override
    public void onError(String stream, TandemException failure) {
      error = failure;
    }
  }

  private static String createArguments(List<SimulatedNode> lostNodes, boolean acceptsDataLoss) {
    String names =
        lostNodes.stream()
            .map(node -> "\"" + node.getNode().getNodeId() + "\"")
            .collect(Collectors.joining(","));
    return "{\"lost\":[" + names + "],\"accept_data_loss\":" + acceptsDataLoss + "}";
  }

  private static TandemClient connectClient(SimulatedCluster cluster, SimulatedNode gateway) {
    return cluster
        .addClient(builder -> builder.servers(gateway.getAddress()).pinGateway(true))
        .client();
  }

  private static void appendText(SimulatedCluster cluster, TandemClient client, String text) {
    cluster.waitFor(client.commit(Transaction.builder().append("inbox", text).build()));
  }

  private static List<String> readTexts(SimulatedCluster cluster, List<String> streams) {
    return cluster
        .waitFor(cluster.addClient().client().readAll(streams, Position.earliest()))
        .stream()
        .map(StreamRecord::getText)
        .toList();
  }

  @Test
  void recoveryWaitsForASurvivorThatIsStarting() {
    SimulatedCluster cluster = ControlFixture.startCluster(1, 3, 3).cluster;
    SimulatedNode survivor = cluster.getNode(0);
    String arguments = createArguments(cluster.getNodes().subList(1, 3), false);
    cluster.getNodes().forEach(SimulatedNode::kill);
    survivor.getDisk().setExtraSyncDelayNanos(SECOND);
    survivor.start();

    assertThat(cluster.waitFor(connectClient(cluster, survivor).admin("recover", arguments)))
        .contains("survivor");
  }

  @Test
  void controllerRestartsFromTheMetadataOfANodeThatWasNoMember() {
    ControlFixture fixture =
        new ControlFixture(
            new SimulatedCluster(new Scheduler(1), ClusterSettings.createDefault(2, 4)));
    SimulatedCluster cluster = fixture.cluster;
    cluster.initialize();
    SimulatedNode survivor = cluster.getNode(1);
    TandemClient client = connectClient(cluster, survivor);
    appendText(cluster, client, "before");
    String arguments = createArguments(List.of(cluster.getNode(0)), true);
    cluster.getNode(0).powerOff();
    fixture.runFor(5 * SECOND);

    fixture.pollCommand(survivor, "recover", arguments, "done");
    cluster.addNode().start();
    fixture.pollCommand(survivor, "status", "", "healthy");

    appendText(cluster, client, "after");
    assertThat(readTexts(cluster, List.of("inbox"))).containsExactly("before", "after");
  }

  @Test
  void statusNamesThePartitionsWithoutASurvivor() {
    ControlFixture fixture = startCluster(1, 7, 7);
    List<SimulatedNode> lostNodes = fixture.cluster.getNodes().subList(3, 6);
    String arguments = createArguments(lostNodes, true);
    lostNodes.forEach(SimulatedNode::powerOff);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.getStatus().path("summary").asString()).contains("start or reconnect");

    fixture.pollCommand(fixture.cluster.getNode(0), "recover", arguments, "done");
    fixture.runFor(20 * SECOND);

    assertThat(fixture.getStatus().path("summary").asString())
        .contains("no surviving replica", "restore a backup");
  }

  @Test
  void restartsFromAStaleSurvivorAndEndsFollowsOfTheOldHistory() {
    ControlFixture fixture = startCluster(1, 3, 3);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode survivor = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    String dryRun = createArguments(lostNodes, false);
    String arguments = createArguments(lostNodes, true);
    TandemClient writer = connectClient(cluster, lostNodes.getFirst());
    Follower reconnecting = new Follower();
    cluster
        .addClient()
        .client()
        .follow("inbox", FollowOptions.from(Position.earliest()), reconnecting);
    appendText(cluster, writer, "kept");
    fixture.runFor(SECOND);
    assertThat(fixture.runCommand(survivor, "recover", arguments).path("message").asString())
        .contains("not lost");

    // The survivor misses a record.
    survivor.kill();
    appendText(cluster, writer, "lost");
    cluster.waitUntil("both records", () -> reconnecting.texts.size() == 2);
    lostNodes.forEach(SimulatedNode::powerOff);
    survivor.start();
    fixture.runFor(30 * SECOND);
    assertThat(
            fixture
                .runCommand(survivor, "recover", "{\"accept_data_loss\":true}")
                .path("message")
                .asString())
        .contains("[2, 3]", "name them as lost");
    assertThat(fixture.runCommand(survivor, "recover", dryRun).path("groups")).hasSize(4);
    fixture.runFor(5 * SECOND);
    assertThat(fixture.getCount("cluster.group_restarted")).isZero();

    fixture.pollCommand(survivor, "recover", arguments, "done");
    cluster.addNode().start();
    TandemClient newWriter = connectClient(cluster, survivor);
    appendText(cluster, newWriter, "new-1");
    appendText(cluster, newWriter, "new-2");
    cluster.waitUntil("the follow's error", () -> reconnecting.error != null);
    assertThat(requireNonNull(reconnecting.error).getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(reconnecting.texts).containsExactly("kept", "lost");

    // The lost nodes are a majority of the old configuration, and must not bring its history back.
    lostNodes.forEach(SimulatedNode::start);
    fixture.runFor(10 * SECOND);
    Follower fresh = new Follower();
    newWriter.follow("inbox", FollowOptions.from(Position.earliest()), fresh);
    fixture.runFor(SECOND);
    survivor.powerOff();
    survivor.start();
    appendText(cluster, newWriter, "new-3");
    for (SimulatedNode node : lostNodes) {
      node.kill();
      node.wipe();
      node.start();
    }
    fixture.waitUntilHealthy();
    cluster.waitUntilReplicated();
    assertThat(fresh.error).isNull();
    assertThat(fresh.texts).containsExactly("kept", "new-1", "new-2", "new-3");
    assertThat(readTexts(cluster, List.of("inbox"))).isEqualTo(fresh.texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlySurvivorRefusesWritesUntilASecondReplicaVotes(boolean isAddressReused) {
    ControlFixture fixture = startCluster(1, 3, 3);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode survivor = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    String arguments = createArguments(lostNodes, true);
    fixture.commitRecords();
    TandemClient client = connectClient(cluster, survivor);
    cluster.waitFor(client.commit(Transaction.builder().append("obsolete", "old").build()));
    fixture.runFor(SECOND);
    lostNodes.forEach(SimulatedNode::wipe);
    fixture.pollCommand(survivor, "recover", arguments, "done");

    var commit = client.commit(Transaction.builder().append("inbox", "new").build());
    var deletion = client.delete("obsolete");
    fixture.runFor(5 * SECOND);

    assertThat(commit).isNotDone();
    assertThat(deletion).isNotDone();
    fixture.assertAllRecordsRemain();
    assertThat(fixture.getStatus().path("summary").asString())
        .contains("too few replicas to accept writes", "start 1 more node");
    SimulatedNode added = isAddressReused ? lostNodes.getFirst() : cluster.addNode();
    added.setZone(survivor.getZone());
    added.start();
    cluster.waitFor(commit);
    cluster.waitFor(deletion);
    assertThat(readTexts(cluster, List.of("inbox"))).containsExactly("new");
  }

  @Test
  void endsIfASurvivingVoterHasDiscardedALongerLog() {
    ControlFixture fixture = startCluster(1, 3, 1);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode lost = requireNonNull(cluster.findLeader(0));
    List<SimulatedNode> survivors = new ArrayList<>(cluster.getNodes());
    survivors.remove(lost);
    TandemClient writer = connectClient(cluster, lost);
    appendText(cluster, writer, "kept");
    fixture.runFor(SECOND);
    survivors.getFirst().kill();
    appendText(cluster, writer, "lost");
    lost.kill();
    fixture.runFor(SECOND);
    int loopIndex = MessageTargets.getLoopIndex(0, cluster.getSettings().loopCount());
    ReplicationHost host =
        requireNonNull(survivors.getLast().getNode().getReplicationHost(loopIndex));
    survivors
        .getLast()
        .getProcess()
        .getLoop(loopIndex)
        .execute(
            () -> {
              host.removeReplica(0);
              host.createLearner(0);
            });
    fixture.runFor(SECOND);
    survivors.getFirst().start();
    fixture.runFor(5 * SECOND);
    assertThat(cluster.findLeader(0)).isNull();

    fixture.pollCommand(
        survivors.getFirst(), "recover", createArguments(List.of(lost), true), "done");

    assertThat(readTexts(cluster, List.of("inbox"))).containsExactly("kept");
    assertThat(fixture.getCount("cluster.group_restarted")).isEqualTo(1);
  }

  @Test
  void endsIfTheSurvivingMajorityLacksProof() {
    ControlFixture fixture = startCluster(1, 3, 3);
    List<SimulatedNode> nodes = fixture.cluster.getNodes();
    fixture.commitRecords();
    nodes.forEach(SimulatedNode::powerOff);
    nodes.subList(0, 2).forEach(SimulatedNode::start);

    fixture.pollCommand(
        nodes.getFirst(), "recover", createArguments(nodes.subList(2, 3), true), "done");

    fixture.assertAllRecordsRemain();
  }

  @Test
  void controllerKeepsVersionsThatOnlyOtherNodesHave() {
    ControlFixture fixture = startCluster(2, 7, 7);
    SimulatedCluster cluster = fixture.cluster;
    fixture.commitRecords();
    List<SimulatedNode> staleMembers = cluster.getNodes().subList(0, 2);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(2, 5);
    assertThat(fixture.getStatus().path("controller").path("members").toString())
        .isEqualTo("[1,2,3,4,5]");
    String arguments = createArguments(lostNodes, true);
    staleMembers.forEach(SimulatedNode::kill);
    SimulatedNode other = cluster.getNode(6);
    fixture.runFor(3 * SECOND);
    fixture.runCommand(other, "drain", "{\"node\":6,\"leaders_only\":true}");
    fixture.runFor(2 * SECOND);
    lostNodes.forEach(SimulatedNode::powerOff);
    staleMembers.forEach(SimulatedNode::start);
    fixture.runFor(5 * SECOND);

    fixture.pollCommand(other, "recover", arguments, "done");

    for (SimulatedNode node : List.of(cluster.getNode(0), cluster.getNode(1), other)) {
      fixture.runFor(SECOND);
      assertThat(
              fixture
                  .runCommand(node, "status", "{}")
                  .path("nodes")
                  .valueStream()
                  .filter(member -> member.path("id").asInt() == 6)
                  .map(member -> member.path("state").asString()))
          .containsExactly("draining");
    }
  }

  /** Two of five nodes are lost under load, after a third has fallen behind them. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void finishesEveryTransactionAndAcknowledgesOnlyWholeOnes(int seed) {
    ControlFixture fixture = startCluster(seed, 5, 10);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode gateway = cluster.getNode(4);
    SimulatedNode stale = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    String arguments = createArguments(lostNodes, true);
    TandemClient client = connectClient(cluster, gateway);
    TandemClient abandoning = connectClient(cluster, gateway);
    Map<String, Follower> followers = new TreeMap<>();
    STREAMS.forEach(
        stream ->
            client.follow(
                stream,
                FollowOptions.from(Position.earliest()),
                followers.computeIfAbsent(stream, _ -> new Follower())));
    Map<String, CompletableFuture<CommitResult>> results = new TreeMap<>();
    Set<String> safeTexts = new TreeSet<>();
    Random random = new Random(seed);
    for (int index = 0; index < 400; index++) {
      if (index == 100) {
        fixture.runFor(SECOND);
        safeTexts.addAll(results.keySet());
        stale.kill();
      }
      int sender = random.nextInt(STREAMS.size());
      int receiver = (sender + 1 + random.nextInt(STREAMS.size() - 1)) % STREAMS.size();
      String text = "t" + index;
      results.put(
          text,
          (index % 2 == 0 ? client : abandoning)
              .commit(
                  Transaction.builder()
                      .append(STREAMS.get(sender), text)
                      .append(STREAMS.get(receiver), text)
                      .build(),
                  Duration.ofMinutes(2)));
      fixture.runFor(random.nextLong(2 * MILLISECOND));
    }
    lostNodes.forEach(SimulatedNode::powerOff);
    abandoning.abort();
    stale.start();
    fixture.runFor(5 * SECOND);
    Set<String> unansweredTexts = new TreeSet<>(results.keySet());
    unansweredTexts.removeIf(text -> requireNonNull(results.get(text)).isDone());

    assertThat(fixture.runCommand(gateway, "recover", arguments).path("groups")).isNotEmpty();
    fixture.pollCommand(gateway, "recover", arguments, "done");
    lostNodes.forEach(cluster::retireNode);
    cluster.waitUntil(
        "every result", () -> results.values().stream().allMatch(CompletableFuture::isDone));
    fixture.waitUntilHealthy();
    cluster.waitUntilQuiescent();

    List<String> texts = readTexts(cluster, STREAMS);
    for (String text : unansweredTexts) {
      CompletableFuture<CommitResult> result = requireNonNull(results.get(text));
      if (result.isCompletedExceptionally()) {
        TandemException error = TandemException.unwrap(result.exceptionNow());
        assertThat(error.getCode()).isIn(ErrorCode.HISTORY_CHANGED, ErrorCode.EXPIRED);
        assertThat(error.isOutcomeKnown()).isFalse();
      } else {
        safeTexts.add(text);
      }
    }
    assertThat(safeTexts)
        .allSatisfy(text -> assertThat(Collections.frequency(texts, text)).as(text).isEqualTo(2));
    assertThat(followers.values()).anyMatch(follower -> follower.error != null);
    followers.forEach(
        (stream, follower) -> {
          if (follower.error == null) {
            assertThat(follower.texts).isEqualTo(readTexts(cluster, List.of(stream)));
          } else {
            assertThat(follower.error.getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
          }
        });
  }

  @Test
  void readFailsIfItsPartitionIsRecoveredAfterItsSnapshot() {
    ControlFixture fixture = startCluster(1, 3, 3);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode survivor = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    String arguments = createArguments(lostNodes, true);
    TandemClient writer = connectClient(cluster, lostNodes.getFirst());
    cluster.waitFor(writer.commit(Transaction.builder().append("first", "kept").build()));
    fixture.runFor(SECOND);
    survivor.kill();
    appendText(cluster, writer, "lost");

    // With this budget, the follow of "inbox" opens only after the record of "first".
    var reader =
        cluster.addClient(
            builder -> builder.deliveryBudgetBytes(4096).requestTimeout(Duration.ofHours(1)));
    List<String> texts = new ArrayList<>();
    var read =
        reader
            .client()
            .read(
                List.of("first", "inbox"),
                Position.earliest(),
                1,
                record -> {
                  texts.add(record.getText());
                  if (texts.size() == 1) {
                    lostNodes.forEach(SimulatedNode::powerOff);
                  }
                });
    cluster.waitUntil("the first record", () -> !texts.isEmpty());
    survivor.start();
    fixture.runFor(30 * SECOND);
    fixture.pollCommand(survivor, "recover", arguments, "done");
    cluster.addNode().start();
    appendText(cluster, connectClient(cluster, survivor), "new");

    cluster.waitUntil("the end of the read", read::isDone);
    assertThat(texts).containsExactly("kept");
    assertThat(TandemException.unwrap(read.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void followOnANodeThatJoinedAfterARecoverySurvivesALeaderChange() {
    ControlFixture fixture = startCluster(1, 3, 3);
    SimulatedCluster cluster = fixture.cluster;
    SimulatedNode survivor = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    String arguments = createArguments(lostNodes, true);
    lostNodes.forEach(SimulatedNode::wipe);
    fixture.runFor(5 * SECOND);
    fixture.pollCommand(survivor, "recover", arguments, "done");
    lostNodes.forEach(SimulatedNode::start);
    cluster.waitUntil("the new node to serve", lostNodes.getFirst()::isServing);
    TandemClient client = connectClient(cluster, lostNodes.getFirst());
    Follower follower = new Follower();
    client.follow("inbox", FollowOptions.from(Position.earliest()), follower);
    appendText(cluster, client, "first");
    fixture.waitUntilHealthy();

    for (SimulatedNode node : List.of(survivor, lostNodes.getLast())) {
      node.kill();
      fixture.runFor(SECOND);
      node.start();
      fixture.waitUntilHealthy();
    }
    appendText(cluster, client, "second");
    fixture.runFor(SECOND);
    assertThat(follower.error).isNull();
    assertThat(follower.texts).containsExactly("first", "second");
  }

  @Test
  void survivorOfTwoNodesIsRecoveredByAddressAndRefusesWritesAlone() {
    ControlFixture fixture =
        new ControlFixture(
            new SimulatedCluster(
                new Scheduler(1), ClusterSettings.createDefault(2, 4).withReplicaCount(3)));
    fixture.cluster.initialize();
    SimulatedNode survivor = fixture.cluster.getNode(1);
    TandemClient client = connectClient(fixture.cluster, survivor);
    fixture.cluster.getNode(0).wipe();
    fixture.runFor(5 * SECOND);
    String plan = "{\"lost\":[\"host0:7400\"]}";
    assertThat(fixture.runCommand(survivor, "recover", plan).path("groups"))
        .anyMatch(group -> group.has("controller"));

    fixture.pollCommand(
        survivor, "recover", plan.replace("}", ",\"accept_data_loss\":true}"), "done");
    fixture.runFor(10 * SECOND);
    var commit = client.commit(Transaction.builder().append("inbox", "new").build());
    fixture.runFor(5 * SECOND);

    assertThat(commit).isNotDone();
    assertThat(fixture.getStatus().path("summary").asString()).contains("start 1 more node");
    fixture.cluster.addNode().start();
    fixture.cluster.waitFor(commit);
  }
}
