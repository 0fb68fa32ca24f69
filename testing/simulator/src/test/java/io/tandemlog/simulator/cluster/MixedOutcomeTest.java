package io.tandemlog.simulator.cluster;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.FollowHandler;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.examples.Agent;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.PartitionMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An intact partition delivers a record on a vote that a recovery with data loss then revokes. */
class MixedOutcomeTest {
  private static final int PARTITION_COUNT = 10;

  private final ControlFixture fixture = ControlFixture.startCluster(1, 5, PARTITION_COUNT);
  private final SimulatedCluster cluster = fixture.cluster;

  private static final class Follower implements FollowHandler {
    final List<String> texts = new ArrayList<>();
    final List<ErrorCode> errors = new ArrayList<>();

    @Override
    public void onRecord(StreamRecord record) {
      texts.add(record.getText());
    }

    @Override
    public void onError(String stream, TandemException failure) {
      errors.add(failure.getCode());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedDeliveryEndsOnlyTheFollowsOfItsStream(boolean isFollowResumed) {
    SimulatedNode stale = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    List<SimulatedNode> intactNodes = cluster.getNodes().subList(3, 5);
    int intactPartition = findPartitionOn(intactNodes);
    String sender = findStream("sender", findPartitionOn(cluster.getNodes().subList(0, 3)));
    String inbox = findStream("inbox", intactPartition);
    String bystander = findStream("bystander", intactPartition);
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedNode leader = requireNonNull(cluster.findLeader(intactPartition));
    SimulatedNode gateway = intactNodes.get(intactNodes.getFirst().equals(leader) ? 1 : 0);
    SimulatedClient reader = connectClient(gateway);
    Follower inboxFollower = followStream(reader, inbox);
    Follower bystanderFollower = followStream(reader, bystander);
    fixture.runFor(SECOND);

    TandemClient writer = connectClient(gateway).client();
    var revoked =
        writer.commit(
            Transaction.builder().append(sender, "revoked").append(inbox, "revoked").build());
    assertThat(cluster.getScheduler().runUntil(() -> !inboxFollower.texts.isEmpty(), SECOND))
        .isTrue();
    // The leader has not logged the offset yet.
    leader.kill();
    leader.start();
    lostNodes.forEach(SimulatedNode::powerOff);
    writer.abort();
    if (isFollowResumed) {
      reader.process().pause();
      cluster.getNetwork().resetConnections(reader.process().getHost(), gateway.getHost());
    }
    stale.start();
    fixture.runFor(5 * SECOND);
    fixture.pollCommand(
        gateway, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    cluster.waitFor(
        connectClient(gateway)
            .client()
            .commit(Transaction.builder().append(inbox, "new").append(bystander, "new").build()));
    if (isFollowResumed) {
      reader.process().resume();
    }
    Follower newFollower = followStream(reader, inbox);
    fixture.runFor(5 * SECOND);

    assertThat(revoked).isDone();
    assertThat(inboxFollower.texts).containsExactly("revoked");
    assertThat(inboxFollower.errors).containsExactly(ErrorCode.HISTORY_CHANGED);
    for (Follower follower : List.of(newFollower, bystanderFollower)) {
      assertThat(follower.texts).containsExactly("new");
      assertThat(follower.errors).isEmpty();
    }
  }

  /** The coordinator and the inbox's partition are intact, and a third partition loses its vote. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedVoteOfAThirdPartitionEndsAParticipantsFollow(boolean isAbortForgotten) {
    SimulatedNode stale = cluster.getNode(0);
    SimulatedNode rolledBack = cluster.getNode(1);
    SimulatedNode absent = cluster.getNode(3);
    SimulatedNode gateway = cluster.getNode(4);
    String sender = findStream("sender", findPartitionOn(List.of(stale, absent, gateway)));
    String inbox = findStream("inbox", findPartitionOn(cluster.getNodes().subList(2, 5)));
    String lost = findStream("lost", findPartitionOn(cluster.getNodes().subList(0, 3)));
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedClient reader = connectClient(gateway);
    Follower follower = followStream(reader, inbox);
    TandemClient writer = connectClient(gateway).client();
    fixture.runFor(SECOND);

    SimulatedNode.Snapshot oldDisk = rolledBack.takeSnapshot();
    var builder = Transaction.builder();
    List.of(sender, inbox, lost).forEach(stream -> builder.append(stream, "revoked"));
    var revoked = writer.commit(builder.build());
    assertThat(
            cluster
                .getScheduler()
                .runUntil(() -> revoked.isDone() && !follower.texts.isEmpty(), SECOND))
        .isTrue();
    if (!isAbortForgotten) {
      // Without the writer's FINISHED, the coordinator keeps its result.
      writer.abort();
    }
    // No leader has logged the outcome yet. The inbox's partition stays without a majority.
    cluster.getNodes().subList(1, 4).forEach(SimulatedNode::kill);
    rolledBack.revertToSnapshot(oldDisk);
    rolledBack.powerOff();
    List.of(stale, rolledBack).forEach(SimulatedNode::start);
    fixture.runFor(10 * SECOND);
    String arguments = "{\"node\":\"" + rolledBack.getAddress() + "\",\"accept_data_loss\":true}";
    cluster.waitFor(reader.client().admin("trust-disk", arguments));
    fixture.runFor(10 * SECOND);
    absent.start();
    for (String text : List.of("first", "second")) {
      cluster.waitFor(reader.client().commit(Transaction.builder().append(inbox, text).build()));
    }
    fixture.runFor(5 * SECOND);

    assertThat(cluster.waitFor(reader.client().readAll(List.of(inbox), Position.earliest())))
        .extracting(StreamRecord::getText)
        .containsExactly("first", "second");
    assertThat(follower.texts).containsExactly("revoked");
    assertThat(follower.errors).containsExactly(ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void commitThatWaitsAcrossTheRecoveryIsNotAcknowledgedWithALostOffset() {
    SimulatedNode stale = cluster.getNode(0);
    List<SimulatedNode> intactNodes = cluster.getNodes().subList(3, 5);
    int lostPartition = findPartitionOn(cluster.getNodes().subList(0, 3));
    int intactPartition = findPartitionLedBy(intactNodes);
    String sender = findStream("sender", intactPartition);
    String inbox = findStream("inbox", lostPartition);
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedNode leader = requireNonNull(cluster.findLeader(intactPartition));
    SimulatedNode gateway = intactNodes.get(intactNodes.getFirst().equals(leader) ? 1 : 0);
    SimulatedClient writer = connectClient(leader);
    TandemClient blocker = connectClient(gateway).client();
    Follower inboxFollower = followStream(writer, inbox);
    cluster.waitFor(blocker.stat(inbox));
    fixture.runFor(SECOND);

    SimulatedNode lostLeader = requireNonNull(cluster.findLeader(lostPartition));
    cluster.getNetwork().cutOneWay(gateway.getHost(), lostLeader.getHost());
    var _ =
        blocker.commit(
            Transaction.builder().append(sender, "in doubt").append(inbox, "in doubt").build());
    fixture.runFor(SECOND / 10);
    var blocked =
        writer
            .client()
            .commit(Transaction.builder().append(sender, "lost").append(inbox, "lost").build());
    fixture.runFor(SECOND / 10);
    assertThat(inboxFollower.texts).containsExactly("lost");
    assertThat(blocked).isNotDone();
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::powerOff);
    blocker.abort();
    cluster.getNetwork().heal();
    writer.process().pause();
    stale.start();
    fixture.runFor(5 * SECOND);
    fixture.pollCommand(
        gateway, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    fixture.runFor(5 * SECOND);
    writer.process().resume();

    cluster.waitUntil("the blocked commit", blocked::isDone);
    assertThat(blocked).isCompletedExceptionally();
    assertThat(TandemException.unwrap(blocked.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
  }

  @Test
  void offsetAcknowledgedAfterTheRecoverySurvivesALeaderChange() {
    SimulatedNode stale = cluster.getNode(0);
    List<SimulatedNode> intactNodes = cluster.getNodes().subList(3, 5);
    int lostPartition = findPartitionOn(cluster.getNodes().subList(0, 3));
    int intactPartition = findPartitionLedBy(intactNodes);
    String intact = findStream("intact", intactPartition);
    String lost = findStream("lost", lostPartition);
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedNode leader = requireNonNull(cluster.findLeader(intactPartition));
    SimulatedNode lostLeader = requireNonNull(cluster.findLeader(lostPartition));
    SimulatedNode gateway = intactNodes.get(intactNodes.getFirst().equals(leader) ? 1 : 0);
    TandemClient inDoubtWriter = connectClient(gateway).client();
    TandemClient decidedWriter = connectClient(lostLeader).client();
    TandemClient writer = connectClient(leader).client();
    List.of(inDoubtWriter, decidedWriter, writer)
        .forEach(client -> cluster.waitFor(client.stat(lost)));
    fixture.runFor(SECOND);

    cluster.getNetwork().cutOneWay(gateway.getHost(), lostLeader.getHost());
    var _ =
        inDoubtWriter.commit(
            Transaction.builder().append(intact, "in doubt").append(lost, "in doubt").build());
    fixture.runFor(SECOND / 10);
    // The intact partition makes the higher proposal, so its leader needs no DECIDE row.
    var _ =
        decidedWriter.commit(
            Transaction.builder().append(intact, "decided").append(lost, "decided").build());
    fixture.runFor(SECOND / 10);
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::powerOff);
    inDoubtWriter.abort();
    decidedWriter.abort();
    cluster.getNetwork().heal();
    stale.start();
    var acknowledged = writer.commit(Transaction.builder().append(intact, "acknowledged").build());
    var _ =
        acknowledged.thenRun(
            () ->
                cluster
                    .getScheduler()
                    .schedule(
                        0,
                        () -> {
                          intactNodes.forEach(SimulatedNode::powerOff);
                          intactNodes.forEach(SimulatedNode::start);
                        }));
    fixture.pollCommand(
        stale, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    long offset = cluster.waitFor(acknowledged).getOffset(0);
    fixture.runFor(5 * SECOND);

    assertThat(offset).isEqualTo(1);
    assertThat(cluster.waitFor(writer.readAll(List.of(intact), Position.earliest())))
        .extracting(StreamRecord::getText)
        .containsExactly("decided", "acknowledged");
  }

  /** The intact leader fails together with the lost nodes, right after its acknowledgement. */
  @Test
  void offsetBehindARevokedTransactionSurvivesALeaderChange() {
    SimulatedNode stale = cluster.getNode(0);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(1, 3);
    List<SimulatedNode> intactNodes = cluster.getNodes().subList(3, 5);
    int intactPartition = findPartitionLedBy(intactNodes);
    String intact = findStream("intact", intactPartition);
    String lost = findStream("lost", findPartitionOn(cluster.getNodes().subList(0, 3)));
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedNode leader = requireNonNull(cluster.findLeader(intactPartition));
    TandemClient exchangeWriter = connectClient(leader).client();
    TandemClient writer = connectClient(leader).client();
    List.of(exchangeWriter, writer).forEach(client -> cluster.waitFor(client.stat(lost)));
    fixture.runFor(SECOND);

    lostNodes.forEach(node -> node.getDisk().setExtraSyncDelayNanos(SECOND / 20));
    var _ =
        exchangeWriter.commit(
            Transaction.builder().append(intact, "exchange").append(lost, "exchange").build());
    fixture.runFor(SECOND / 50);
    var acknowledged = writer.commit(Transaction.builder().append(intact, "acknowledged").build());
    long offset = cluster.waitFor(acknowledged).getOffset(0);
    leader.kill();
    lostNodes.forEach(SimulatedNode::powerOff);
    exchangeWriter.abort();
    List.of(stale, leader).forEach(SimulatedNode::start);
    fixture.runFor(5 * SECOND);
    fixture.pollCommand(
        stale, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");

    assertThat(offset).isEqualTo(1);
    assertThat(cluster.waitFor(writer.readAll(List.of(intact), Position.earliest())))
        .extracting(StreamRecord::getText)
        .containsExactly("exchange", "acknowledged");
  }

  /** After {@code delayMillis} of 3000, the intact partition has only a stored result. */
  @ParameterizedTest
  @CsvSource({"false, 100", "false, 3000", "true, 100", "true, 3000"})
  void partlyLostCommitIsNeitherRepeatedNorAcknowledged(boolean isSenderLost, int delayMillis) {
    SimulatedNode stale = cluster.getNode(0);
    SimulatedNode gateway = cluster.getNode(4);
    String lost = findStream("lost", findPartitionOn(cluster.getNodes().subList(0, 3)));
    String intact = findStream("intact", findPartitionOn(cluster.getNodes().subList(3, 5)));
    stale.kill();
    fixture.runFor(3 * SECOND);
    SimulatedClient writer = connectClient(gateway);
    cluster.waitFor(writer.client().stat(lost));
    cluster.getNetwork().cutOneWay(gateway.getHost(), writer.process().getHost());
    var pending =
        writer
            .client()
            .commit(
                Transaction.builder()
                    .append(isSenderLost ? lost : intact, "pending")
                    .append(isSenderLost ? intact : lost, "pending")
                    .build());
    fixture.runFor(SECOND / 10);
    writer.process().pause();
    fixture.runFor(delayMillis * SECOND / 1000);
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::powerOff);
    cluster.getNetwork().resetConnections(writer.process().getHost(), gateway.getHost());
    cluster.getNetwork().heal();
    stale.start();
    fixture.pollCommand(
        gateway, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    writer.process().resume();
    cluster.waitUntil("the pending commit", pending::isDone);

    assertThat(pending).isCompletedExceptionally();
    TandemException error = TandemException.unwrap(pending.exceptionNow());
    assertThat(error.getCode())
        .isEqualTo(isSenderLost ? ErrorCode.EXPIRED : ErrorCode.HISTORY_CHANGED);
    assertThat(error.isOutcomeKnown()).isFalse();
    assertThat(cluster.waitFor(writer.client().readAll(List.of(lost, intact), Position.earliest())))
        .extracting(StreamRecord::getStream)
        .containsExactly(intact);
  }

  @Test
  void repeatedKeyOfAPartlyLostTransactionGetsNoOffsets() {
    SimulatedNode stale = cluster.getNode(0);
    SimulatedNode gateway = cluster.getNode(4);
    String lost = findStream("lost", findPartitionOn(cluster.getNodes().subList(0, 3)));
    String intact = findStream("intact", findPartitionOn(cluster.getNodes().subList(3, 5)));
    Function<String, Transaction> createExchange =
        key ->
            Transaction.builder()
                .sender(intact)
                .idempotencyKey(key)
                .append(intact, key)
                .append(lost, key)
                .build();
    stale.kill();
    fixture.runFor(3 * SECOND);
    var client = connectClient(gateway).client();
    cluster.waitFor(client.commit(createExchange.apply("before")));
    cluster.waitFor(
        client.commit(Transaction.builder().idempotencyKey("intact").append(intact, "x").build()));
    fixture.runFor(SECOND);
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::powerOff);
    stale.start();
    fixture.pollCommand(
        gateway, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    cluster.waitFor(client.commit(createExchange.apply("after")));

    var repeat = client.commit(createExchange.apply("before"));
    cluster.waitUntil("the repeat", repeat::isDone);

    assertThat(repeat).isCompletedExceptionally();
    assertThat(TandemException.unwrap(repeat.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(cluster.waitFor(client.commit(createExchange.apply("after"))).isDuplicate())
        .isTrue();

    var lostMismatch =
        client.commit(Transaction.builder().idempotencyKey("before").append(intact, "x").build());
    var intactMismatch = client.commit(createExchange.apply("intact"));
    cluster.waitUntil("both mismatches", () -> lostMismatch.isDone() && intactMismatch.isDone());

    assertThat(TandemException.unwrap(lostMismatch.exceptionNow()).getOriginalResult().getOffsets())
        .isEmpty();
    assertThat(
            TandemException.unwrap(intactMismatch.exceptionNow()).getOriginalResult().getOffsets())
        .containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exampleAgentGoesOnAfterARecovery(boolean isInboxRecovered) {
    SimulatedNode stale = cluster.getNode(0);
    SimulatedNode gateway = cluster.getNode(4);
    String lost = findStream("lost", findPartitionOn(cluster.getNodes().subList(0, 3)));
    String intact = findStream("intact", findPartitionOn(cluster.getNodes().subList(3, 5)));
    String inbox = isInboxRecovered ? lost : intact;
    String caller = isInboxRecovered ? intact : lost;
    stale.kill();
    fixture.runFor(3 * SECOND);
    var client = connectClient(gateway).client();
    var host = connectClient(gateway);
    List<String> inputs = new ArrayList<>();
    Agent agent =
        cluster.waitFor(
            Agent.start(
                host.client(),
                inbox,
                text -> {
                  inputs.add(text);
                  return text;
                }));
    cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(SECOND / 20));
    var _ = client.commit(Transaction.builder().sender(caller).append(inbox, "before").build());
    cluster.waitUntil("the first input", () -> !inputs.isEmpty());
    // The reply reaches the gateway, and its result is lost.
    fixture.runFor(SECOND / 100);
    cluster.getNetwork().cutOneWay(gateway.getHost(), host.process().getHost());
    fixture.runFor(SECOND / 2);
    cluster.getNodes().subList(1, 3).forEach(SimulatedNode::powerOff);
    stale.start();
    fixture.pollCommand(
        gateway, "recover", "{\"lost\":[\"2\",\"3\"],\"accept_data_loss\":true}", "done");
    cluster.waitFor(
        client.commit(Transaction.builder().sender(caller).append(inbox, "after").build()));
    cluster.getNetwork().heal();
    fixture.runFor(20 * SECOND);

    assertThat(agent.whenFenced()).isNotDone();
    assertThat(cluster.waitFor(client.readAll(List.of(caller), Position.earliest())))
        .map(StreamRecord::getText)
        .doesNotHaveDuplicates()
        .endsWith("after");
  }

  @Test
  void keyFromAfterARecoveryKeepsItsOffsetsThroughTheRecoveryOfOtherPartitions() {
    String receiver = findStream("receiver", findPartitionOn(cluster.getNodes().subList(0, 3)));
    String sender = findStream("sender", findPartitionOn(cluster.getNodes().subList(1, 4)));
    var client = connectClient(cluster.getNode(2)).client();
    Function<String, Transaction> createExchange =
        key ->
            Transaction.builder()
                .idempotencyKey(key)
                .append(sender, key)
                .append(receiver, key)
                .build();
    cluster.waitFor(client.commit(createExchange.apply("before")));
    trustRebootedNode(cluster.getNode(1), cluster.getNode(0));
    cluster.waitFor(client.commit(createExchange.apply("between")));

    trustRebootedNode(cluster.getNode(3), cluster.getNode(4));

    var duplicate = cluster.waitFor(client.commit(createExchange.apply("between")));
    assertThat(duplicate.getOffsets()).containsExactly(1, 1);
    var repeat = client.commit(createExchange.apply("before"));
    cluster.waitUntil("the repeat", repeat::isDone);
    assertThat(TandemException.unwrap(repeat.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.HISTORY_CHANGED);
  }

  /** The participant forgets its offsets while the coordinator's partition has no leader. */
  @Test
  void recoveryBeforeACommitDoesNotReportItsRecordsAsMissing() {
    List<SimulatedNode> stoppedNodes = cluster.getNodes().subList(3, 5);
    SimulatedNode gateway = cluster.getNode(0);
    String receiver = findStream("receiver", findPartitionOn(cluster.getNodes().subList(0, 3)));
    trustRebootedNode(cluster.getNode(1), gateway);
    TandemClient client = connectClient(gateway).client();
    cluster.waitFor(client.admin("windows", "{\"retry_window_ms\":10000}"));
    // Lets the leaderships return, and the leaders' timers adopt the retry window.
    fixture.runFor(60 * SECOND);
    String sender = findStream("sender", findPartitionLedBy(stoppedNodes));
    SimulatedClient writer = connectClient(gateway);
    cluster.waitFor(writer.client().stat(sender));
    cluster.getNetwork().cutOneWay(gateway.getHost(), writer.process().getHost());
    var pending =
        writer
            .client()
            .commit(Transaction.builder().append(sender, "x").append(receiver, "x").build());
    fixture.runFor(SECOND / 10);
    writer.process().pause();
    // Its vote carries the coordinator's watermark, which settles the first commit.
    cluster.waitFor(
        client.commit(Transaction.builder().append(sender, "y").append(receiver, "y").build()));
    stoppedNodes.forEach(SimulatedNode::kill);
    fixture.runFor(30 * SECOND);
    cluster.getNetwork().resetConnections(writer.process().getHost(), gateway.getHost());
    cluster.getNetwork().heal();
    writer.process().resume();
    stoppedNodes.forEach(SimulatedNode::start);
    cluster.waitUntil("the pending commit", pending::isDone);

    assertThat(pending).isCompletedExceptionally();
    assertThat(TandemException.unwrap(pending.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.EXPIRED);
    assertThat(cluster.waitFor(client.readAll(List.of(sender, receiver), Position.earliest())))
        .map(StreamRecord::getText)
        .containsExactlyInAnyOrder("x", "x", "y", "y");
  }

  /** Starts a new history in the partitions that both nodes share. */
  private void trustRebootedNode(SimulatedNode rebooted, SimulatedNode stopped) {
    fixture.runFor(SECOND);
    stopped.kill();
    rebooted.powerOff();
    rebooted.start();
    fixture.runFor(10 * SECOND);
    String arguments = "{\"node\":\"" + rebooted.getAddress() + "\",\"accept_data_loss\":true}";
    cluster.waitFor(connectClient(cluster.getNode(2)).client().admin("trust-disk", arguments));
    fixture.runFor(3 * SECOND);
    stopped.start();
    fixture.waitUntilHealthy();
    fixture.runFor(SECOND);
  }

  private int findPartitionLedBy(List<SimulatedNode> voters) {
    ReplicaStatuses statuses = new ReplicaStatuses(cluster);
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partitionId -> statuses.getVoterNodes(partitionId).containsAll(voters))
        .filter(partitionId -> voters.contains(cluster.findLeader(partitionId)))
        .findFirst()
        .orElseThrow();
  }

  private int findPartitionOn(List<SimulatedNode> voters) {
    ReplicaStatuses statuses = new ReplicaStatuses(cluster);
    return IntStream.range(0, PARTITION_COUNT)
        .filter(partitionId -> statuses.getVoterNodes(partitionId).containsAll(voters))
        .findFirst()
        .orElseThrow();
  }

  private static String findStream(String prefix, int partitionId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> prefix + "-" + index)
        .filter(
            name ->
                PartitionMap.createUniform(PARTITION_COUNT).getPartitionId(name.getBytes(UTF_8))
                    == partitionId)
        .findFirst()
        .orElseThrow();
  }

  private SimulatedClient connectClient(SimulatedNode gateway) {
    return cluster.addClient(builder -> builder.servers(gateway.getAddress()).pinGateway(true));
  }

  private static Follower followStream(SimulatedClient reader, String stream) {
    Follower follower = new Follower();
    reader.client().follow(stream, FollowOptions.from(Position.earliest()), follower);
    return follower;
  }
}
