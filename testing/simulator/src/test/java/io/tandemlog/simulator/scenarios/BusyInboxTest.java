package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A transaction in doubt stays off a stream to which many senders write. */
class BusyInboxTest extends TwoPartitionFixture {
  private final List<String> otherSenders =
      ExchangeLoad.findStreams(scenario, "other", 200, thirdLeader);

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
    for (int round = 0; round < 2; round++) {
      scenario.runFor(3 * STEP_NANOS);
      scenario.commit(client, appendToAll("base latency", sender));
    }
    scenario.holdMessages(participant, gateway);
    var _ = startCommit(client, appendToAll("overdue", receiver));
    scenario.runFor(STEP_NANOS);
    coordinator.getProcess().pause();
    var _ = startCommit(otherClient, appendToAll("early", sender));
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

  @Test
  void duplicatesAndFinalFailuresRefuseNoHeldSuccessor() {
    scenario.commit(client, appendToAll("keyed", sender, receiver).idempotencyKey("key"));
    commitFromOtherSenders();
    var duplicate =
        client.commit(appendToAll("keyed", sender, receiver).idempotencyKey("key").build());
    var failure =
        client.commit(
            appendToAll("failed", receiver)
                .append(sender, "x")
                .expectOffset(99)
                .sender(sender)
                .build());

    submitBurst(3).forEach(cluster::waitFor);

    assertThat(cluster.waitFor(duplicate).isDuplicate()).isTrue();
    assertThat(failure).isCompletedExceptionally();
    assertThat(scenario.getCount("commit.held_for_predecessor")).isPositive();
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
    scenario.runFor(5 * STEP_NANOS);
    long heldCount = scenario.getCount("commit.held_for_predecessor");
    assertThat(heldCount).isPositive();

    scenario.runFor(STEP_NANOS);

    assertThat(scenario.getCount("commit.held_for_predecessor")).isEqualTo(heldCount);
    load.drainExchanges();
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
    submitBurst(10).forEach(cluster::waitFor);
    scenario.runFor(3 * STEP_NANOS);
    submitBurst(10).forEach(cluster::waitFor);
    participant.getProcess().pause();
    var _ = startCommit(otherClient, appendToAll("early", receiver));
    scenario.runFor(20 * MILLISECOND);
    var _ = startCommit(otherClient, appendToAll("late", sender, receiver));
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
