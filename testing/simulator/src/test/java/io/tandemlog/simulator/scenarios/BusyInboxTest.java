package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.FormatLevel;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction in doubt stays off a stream to which many senders write. */
class BusyInboxTest extends TwoPartitionFixture {
  private final List<String> otherSenders =
      ExchangeLoad.findStreams(scenario, "other", 200, thirdLeader);
  private final String neighborOfSender = scenario.findStream(coordinator, "neighbor");

  @Test
  void burstOfASilentSenderDoesNotBlockTheInbox() {
    commitFromOtherSenders();
    coordinator.getProcess().pause();
    var burst = submitBurst(5);
    scenario.runFor(4 * SECOND);

    assertCommitsAtOnce(receiver);
    coordinator.getProcess().resume();
    burst.forEach(cluster::waitFor);
    assertThat(scenario.readTexts(receiver)).endsWith("0", "1", "2", "3", "4");
  }

  @Test
  void chainOfASilentSenderBlocksNoInboxAtItsNextGateway() {
    String otherSender = scenario.findStream(coordinator, "other");
    coordinator.getProcess().pause();
    RawClient moved = new RawClient(scenario, gateway);
    scenario.runFor(STEP_NANOS);
    moved.connectTo(thirdLeader);
    moved.sendCommit(RawClient.Commit.of(1, "first", sender, receiver));
    moved.sendCommit(RawClient.Commit.of(2, "second", sender, receiver).withPredecessor());
    moved.shiftSubmitTime(Duration.ofSeconds(1));
    moved.sendCommit(RawClient.Commit.of(3, "new", otherSender, receiver));
    moved.sendCommit(RawClient.Commit.of(4, "next", otherSender, receiver).withPredecessor());
    scenario.runFor(4 * SECOND);

    assertCommitsAtOnce(receiver);
  }

  @Test
  void overdueInboxStillVotesLastForASenderThatHasJustFallenSilent() {
    commitFromOtherSenders();
    measureLatencies();
    scenario.holdMessages(participant, gateway);
    var _ = startCommit(client, appendToAll("overdue", receiver));
    scenario.runFor(STEP_NANOS);
    coordinator.getProcess().pause();
    var _ = startCommit(client, appendToAll("early", neighborOfSender));
    scenario.runFor(20 * MILLISECOND);
    var _ = startCommit(client, appendToAll("late", sender, receiver));
    scenario.network.heal();
    scenario.runFor(4 * SECOND);

    assertCommitsAtOnce(receiver);
  }

  @Test
  void retransmissionWithAnotherLastVoterLeavesTheInboxItsRightToAbort() {
    coordinator.getProcess().pause();
    RawClient moved = new RawClient(scenario, gateway);
    RawClient.Commit commit = RawClient.Commit.of(2, "lost", sender, receiver);
    moved.sendCommit(commit);
    scenario.runFor(10 * MILLISECOND);
    moved.connectTo(thirdLeader);
    moved.sendCommit(commit.withPredecessor());
    scenario.runFor(4 * SECOND);

    assertCommitsAtOnce(receiver);
  }

  @Test
  void longBurstTakesFewRoundTrips() {
    commitFromOtherSenders();
    scenario.network.setExtraDelay(participant.getHost(), 5 * MILLISECOND);
    long startNanos = scenario.getNanos();

    submitBurst(200).forEach(cluster::waitFor);

    assertThat(scenario.getNanos() - startNanos).isLessThan(2 * STEP_NANOS);
    assertThat(getAbortCount()).isZero();
  }

  /** Each record waits for the outcome before it, and one round must serve all streams. */
  @Test
  void burstThatSharesManyStreamsTakesFewRounds() {
    String[] inboxes =
        ExchangeLoad.findStreams(scenario, "inbox", 50, participant).toArray(String[]::new);
    cluster.getNodes().forEach(node -> node.getDisk().setExtraSyncDelayNanos(10 * MILLISECOND));
    long startNanos = scenario.getNanos();

    IntStream.range(0, 50)
        .mapToObj(_ -> client.commit(appendToAll("x", inboxes).sender(sender).build()))
        .toList()
        .forEach(cluster::waitFor);

    assertThat(scenario.getNanos() - startNanos).isLessThan(2 * STEP_NANOS);
    assertThat(scenario.getCount("commit.waited_for_outcome")).isPositive();
  }

  @Test
  void duplicatesAndFinalFailuresRefuseNoHeldSuccessor() {
    scenario.commit(client, appendToAll("keyed", sender, receiver).idempotencyKey("key"));

    var duplicate =
        commitBeforeHeldSuccessors(appendToAll("keyed", sender, receiver).idempotencyKey("key"));
    var failure =
        commitBeforeHeldSuccessors(
            appendToAll("failed", receiver).append(sender, "x").expectOffset(99).sender(sender));

    assertThat(cluster.waitFor(duplicate).isDuplicate()).isTrue();
    assertThat(failure).isCompletedExceptionally();
    assertThat(scenario.getCount("commit.refused_by_gateway.ABORTED")).isZero();
  }

  @Test
  void repeatOfALongBurstTakesFewRoundTrips() {
    commitFromOtherSenders();
    scenario.network.setExtraDelay(participant.getHost(), 5 * MILLISECOND);
    for (int round = 0; round < 3; round++) {
      long startNanos = scenario.getNanos();
      IntStream.range(0, 200)
          .mapToObj(
              index ->
                  client.commit(
                      appendToAll("x", sender, receiver).idempotencyKey("" + index).build()))
          .toList()
          .forEach(cluster::waitFor);
      assertThat(scenario.getNanos() - startNanos).isLessThan(2 * STEP_NANOS);
      scenario.runFor(SECOND);
    }
  }

  @Test
  void fastSenderStopsWaitingForResults() {
    commitFromOtherSenders();
    scenario.network.setExtraDelay(participant.getHost(), 5 * MILLISECOND);
    ExchangeLoad load = new ExchangeLoad(scenario, client, List.of(sender), List.of(receiver));
    load.setResultBytes(10).setRate(2000);
    // The gateway holds successors only while their coordinator is overdue.
    scenario.holdMessages(coordinator, gateway);
    scenario.runFor(2 * STEP_NANOS);
    scenario.network.heal();
    scenario.runFor(3 * STEP_NANOS);
    long heldCount = scenario.getCount("commit.held_for_predecessor");
    assertThat(heldCount).isPositive();

    scenario.runFor(STEP_NANOS);

    assertThat(scenario.getCount("commit.held_for_predecessor")).isEqualTo(heldCount);
    load.drainExchanges();
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 2000})
  void fastSenderWaitsForFewRoundTrips(int rate) {
    commitFromOtherSenders();
    scenario.network.setExtraDelay(participant.getHost(), 5 * MILLISECOND);
    LongSummaryStatistics latencyNanos = new LongSummaryStatistics();

    for (int index = 0; index < rate; index++) {
      long startNanos = scenario.getNanos();
      var _ =
          submitBurst(1)
              .getFirst()
              .thenRun(() -> latencyNanos.accept(scenario.getNanos() - startNanos));
      scenario.runFor(SECOND / rate);
    }

    cluster.waitUntil("all results", () -> latencyNanos.getCount() == rate);
    assertThat(latencyNanos.getMax()).isLessThan(STEP_NANOS);
    assertThat(scenario.getCount("commit.release_sent")).isPositive();
    assertThat(getAbortCount()).isZero();
  }

  @Test
  void fastSenderThatHasFallenSilentDoesNotBlockTheInbox() {
    commitFromOtherSenders();
    submitBurst(300).forEach(cluster::waitFor);
    coordinator.getProcess().pause();
    var _ = submitBurst(300);
    scenario.runFor(4 * SECOND);

    assertCommitsAtOnce(receiver);
  }

  @Test
  void chainBehindASilentReceiverDoesNotBlockTheInbox() {
    commitFromOtherSenders();
    thirdLeader.getProcess().pause();
    var _ = client.commit(appendToAll("in doubt", sender, thirdStream).build());
    var _ = submitBurst(5);
    var next = startCommit(otherClient, appendToAll("next", receiver));
    scenario.runFor(4 * STEP_NANOS);

    assertThat(next).isCompleted();
    assertThat(scenario.getCount("commit.release_sent")).isZero();
  }

  @Test
  void longBurstNeedsNoReleaseAtTheFirstFormatLevel() {
    Scenario old = Scenario.startAtFormatLevel(FormatLevel.RELEASE_0_3_0, /* nodeCount= */ 4);
    TandemClient oldClient = old.connectClient();
    String inbox = old.findStream(old.cluster.getNode(0), "inbox");
    String fastSender = old.findStream(old.cluster.getNode(1), "sender");
    otherSenders.stream()
        .map(other -> oldClient.commit(appendToAll("other", other, inbox).build()))
        .toList()
        .forEach(old.cluster::waitFor);
    long startNanos = old.getNanos();

    IntStream.range(0, 200)
        .mapToObj(_ -> oldClient.commit(appendToAll("x", fastSender, inbox).build()))
        .toList()
        .forEach(old.cluster::waitFor);

    assertThat(old.getNanos() - startNanos).isLessThan(2 * STEP_NANOS);
    assertThat(old.getCount("commit.release_sent")).isZero();
  }

  @Test
  void backlogOfAnOutageWaitsForNoResult() {
    commitFromOtherSenders();
    coordinator.kill();
    scenario.runFor(3 * SECOND);
    var backlog = submitBurst(200);
    scenario.runFor(2 * SECOND);
    coordinator.start();
    backlog.forEach(cluster::waitFor);

    assertThat(scenario.getCount("commit.held_for_predecessor")).isZero();
  }

  @Test
  void onlySenderOfAnInboxWaitsForNoResult() {
    submitBurst(100).forEach(cluster::waitFor);
    submitBurst(100).forEach(cluster::waitFor);

    assertThat(scenario.getCount("commit.held_for_predecessor")).isZero();
    assertThat(scenario.getCount("commit.release_sent")).isZero();
  }

  @Test
  void successorOfATransactionForASilentReceiverDoesNotBlockItsOwnReceiver() {
    participant.getProcess().pause();
    var _ = startCommit(client, appendToAll("in doubt", sender, receiver));
    scenario.runFor(STEP_NANOS);
    var _ = startCommit(client, appendToAll("successor", sender, thirdStream));

    assertCommitsAtOnce(thirdStream);
  }

  @Test
  void senderIsFreedFromAReceiverThatHasBeenSilentForAFewRoundTrips() {
    measureLatencies();
    participant.getProcess().pause();
    var _ = startCommit(client, appendToAll("early", receiver));
    scenario.runFor(20 * MILLISECOND);
    var _ = startCommit(client, appendToAll("late", sender, receiver));
    scenario.runFor(5 * SECOND);

    assertCommitsAtOnce(sender);
  }

  @Test
  void nextLeaderOfAnInboxInheritsNoTransactionOfASilentSender() {
    var backlog = fillInbox();
    scenario.holdMessages(coordinator, participant);
    var _ = startCommit(client, appendToAll("in doubt", sender, receiver));
    coordinator.getProcess().pause();
    scenario.restartNode(participant);
    scenario.network.heal();
    scenario.runFor(5 * SECOND);

    assertThat(backlog).allMatch(CompletableFuture::isDone);
    assertCommitsAtOnce(receiver);
  }

  @Test
  void nextLeaderOfAnInboxNeedsNoVoteThatItsPredecessorHad() {
    var backlog = fillInbox();
    var _ = startCommit(client, appendToAll("decided", sender, receiver));
    scenario.runFor(STEP_NANOS);
    coordinator.getProcess().pause();
    scenario.restartNode(participant);
    scenario.network.heal();
    scenario.runFor(5 * SECOND);

    assertThat(backlog).allMatch(CompletableFuture::isDone);
    assertThat(scenario.readTexts(receiver)).contains("decided");
  }

  /** Lets the loop of {@code client} finish a round of latency samples for both partitions. */
  private void measureLatencies() {
    for (int round = 0; round < 3; round++) {
      scenario.runFor(3 * STEP_NANOS);
      submitBurst(10).forEach(cluster::waitFor);
    }
  }

  /** Makes the coordinator overdue, so that the gateway holds successors for the result. */
  private CompletableFuture<CommitResult> commitBeforeHeldSuccessors(Transaction.Builder builder) {
    long heldCount = scenario.getCount("commit.held_for_predecessor");
    scenario.holdMessages(coordinator, gateway);
    var _ = client.commit(appendToAll("overdue", neighborOfSender).build());
    scenario.runFor(2 * STEP_NANOS);
    var result = client.commit(builder.build());
    var successors = submitBurst(3);
    scenario.runFor(20 * MILLISECOND);
    assertThat(scenario.getCount("commit.held_for_predecessor")).isGreaterThan(heldCount);
    scenario.network.heal();
    successors.forEach(cluster::waitFor);
    return result;
  }

  /** Leaves several unpublished writes in the receiver, until the network heals. */
  private List<CompletableFuture<CommitResult>> fillInbox() {
    scenario.holdMessages(thirdLeader, participant);
    var commits = submitFromOtherSenders(8);
    scenario.runFor(5 * MILLISECOND);
    return commits;
  }

  private void commitFromOtherSenders() {
    submitFromOtherSenders(otherSenders.size()).forEach(cluster::waitFor);
  }

  private List<CompletableFuture<CommitResult>> submitFromOtherSenders(int senderCount) {
    return otherSenders.stream()
        .limit(senderCount)
        .map(other -> client.commit(appendToAll("other", other, receiver).build()))
        .toList();
  }

  private List<CompletableFuture<CommitResult>> submitBurst(int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> client.commit(appendToAll("" + index, sender, receiver).build()))
        .toList();
  }

  private void assertCommitsAtOnce(String stream) {
    assertThat(startCommit(scenario.connectClient(gateway), appendToAll("next", stream)))
        .isCompleted();
  }
}
