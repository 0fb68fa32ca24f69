package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import org.junit.jupiter.api.Test;

/** A receiver that votes last frees its stream from a slow sender, but only before it has voted. */
class LastVoterTest {
  private final Scenario scenario = Scenario.startUnreplicated(4, 4);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode coordinator = cluster.getNode(0);
  private final SimulatedNode participant = cluster.getNode(1);
  private final SimulatedNode gateway = cluster.getNode(3);
  private final String sender = scenario.findStream(coordinator, "sender");
  private final String inbox = scenario.findStream(participant, "inbox");
  private final RawClient rawClient = new RawClient(scenario, gateway);
  private final TandemClient otherClient = scenario.connectClient(gateway);
  private final RawClient.Commit slow = RawClient.Commit.of(2, "slow", sender, inbox);

  /** Opens the sessions, so that a held link delays a message and not a handshake. */
  LastVoterTest() {
    rawClient.commit(
        RawClient.Commit.of(
            1,
            "",
            scenario.findStream(coordinator, "warmup"),
            scenario.findStream(participant, "warmup")));
  }

  @Test
  void silentSenderDoesNotBlockTheInbox() {
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(slow);
    scenario.runFor(10 * MILLISECOND);
    long startNanos = scenario.getNanos();

    assertThat(scenario.commit(otherClient, appendToAll("other", inbox)).getOffsets())
        .containsExactly(0);

    assertThat(scenario.getNanos() - startNanos).isLessThan(350 * MILLISECOND);
    scenario.network.heal();
    assertThat(rawClient.awaitOutcome(slow)).isEqualTo(RawClient.Result.ABORTED);
    assertThat(scenario.readTexts(sender, inbox)).containsExactly("other");
  }

  @Test
  void lateVoteCommitsIfNoRecordWaits() {
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(slow);
    scenario.runFor(4 * STEP_NANOS);
    scenario.network.heal();

    assertThat(rawClient.awaitOutcome(slow)).isEqualTo(RawClient.Result.ofCommitted(0L, 0L));
  }

  @Test
  void retryOfASlowSenderCommitsWithoutBlockingTheInbox() {
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(slow);
    scenario.runFor(10 * MILLISECOND);
    scenario.commit(otherClient, appendToAll("other", inbox));
    scenario.network.heal();
    assertThat(rawClient.awaitOutcome(slow)).isEqualTo(RawClient.Result.ABORTED);
    scenario.runFor(SECOND);

    RawClient.Commit retry = RawClient.Commit.of(3, "slow", sender, inbox);
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(retry);
    scenario.runFor(10 * MILLISECOND);
    var unblocked = otherClient.commit(appendToAll("unblocked", inbox).build());
    scenario.runFor(STEP_NANOS);
    assertThat(unblocked).isCompleted();
    scenario.runFor(3 * STEP_NANOS);
    scenario.network.heal();

    assertThat(rawClient.awaitOutcome(retry)).isEqualTo(RawClient.Result.ofCommitted(0L, 2L));
  }

  @Test
  void receiverThatHasVotedWaitsForTheSender() {
    scenario.holdMessages(coordinator, participant);
    commitBehindASuccessor(inbox);

    assertThat(scenario.readTexts(sender, inbox)).containsExactly("slow", "slow", "other");
  }

  @Test
  void busyInboxOfASenderIsFreedFromAnUnavailableReceiver() {
    makeStreamBusy(sender);
    assertOutageOfReceiverFreesSender(RawClient.Commit.of(20, "lost", sender, inbox));
  }

  @Test
  void senderOfAWideTransactionIsFreedFromAnUnavailableReceiver() {
    String third = scenario.findStream(cluster.getNode(2), "third");
    assertOutageOfReceiverFreesSender(RawClient.Commit.of(2, "lost", sender, inbox, third));
  }

  @Test
  void senderThatVotesLastWaitsForASlowReceiver() {
    scenario.holdMessages(participant, coordinator);
    commitBehindASuccessor(sender);

    assertThat(scenario.readTexts(sender, inbox)).containsExactly("slow", "other", "slow");
  }

  @Test
  void silentSenderWithAPredecessorDoesNotBlockABusyInbox() {
    makeStreamBusy(inbox);
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(RawClient.Commit.of(20, "slow", sender, inbox).withPredecessor());
    scenario.runFor(10 * MILLISECOND);
    var other = otherClient.commit(appendToAll("other", inbox).build());
    scenario.runFor(350 * MILLISECOND);

    assertThat(other).isCompleted();
  }

  @Test
  void chainOfASilentSenderDoesNotBlockAnInbox() {
    TandemClient client = scenario.connectClient(gateway);
    coordinator.getProcess().pause();
    for (int index = 0; index < 3; index++) {
      var _ = client.commit(appendToAll("early", sender).build());
    }
    scenario.runFor(2 * STEP_NANOS);
    var _ = client.commit(appendToAll("late", sender, inbox).build());
    scenario.runFor(10 * MILLISECOND);
    var other = otherClient.commit(appendToAll("other", inbox).build());
    scenario.runFor(4 * STEP_NANOS);

    assertThat(other).isCompleted();
  }

  @Test
  void senderIsFreedFromAReceiverThatHasBeenSilent() {
    TandemClient client = scenario.connectClient(gateway);
    participant.getProcess().pause();
    var _ = client.commit(appendToAll("early", inbox).build());
    scenario.runFor(2 * STEP_NANOS);
    var _ = client.commit(appendToAll("late", sender, inbox).build());
    scenario.runFor(5 * SECOND);
    var other = otherClient.commit(appendToAll("other", sender).build());
    scenario.runFor(STEP_NANOS);

    assertThat(other).isCompleted();
  }

  @Test
  void inboxWithoutWaitingRecordsIsFreedInAnOutageOfTheSender() {
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(slow);
    scenario.runFor(10 * MILLISECOND);
    coordinator.kill();
    scenario.network.heal();
    scenario.runFor(5 * SECOND);
    var other = otherClient.commit(appendToAll("other", inbox).build());
    scenario.runFor(STEP_NANOS);

    assertThat(other).isCompleted();
  }

  @Test
  void successorOfATransactionInDoubtDoesNotBlockItsReceiver() {
    String third = scenario.findStream(cluster.getNode(2), "third");
    TandemClient client = scenario.connectClient(gateway);
    scenario.holdMessages(participant, coordinator);
    var _ = client.commit(appendToAll("in doubt", sender, inbox).build());
    scenario.runFor(10 * MILLISECOND);
    participant.kill();
    scenario.runFor(STEP_NANOS);
    var _ = client.commit(appendToAll("successor", sender, third).build());
    scenario.runFor(10 * MILLISECOND);
    var other = otherClient.commit(appendToAll("other", third).build());
    scenario.runFor(STEP_NANOS);

    assertThat(other).isCompleted();
  }

  @Test
  void senderThatHasReleasedItsInboxIsFreedFromIt() {
    holdChainOfTwoForBusyInbox(() -> participant.getProcess().pause());
    scenario.network.heal();
    scenario.runFor(5 * SECOND);
    var other = otherClient.commit(appendToAll("other", sender).build());
    scenario.runFor(STEP_NANOS);

    assertThat(scenario.getCount("commit.release_sent")).isEqualTo(2);
    assertThat(other).isCompleted();
  }

  @Test
  void releaseThatOvertakesItsPrepareAbortsNothing() {
    holdChainOfTwoForBusyInbox(() -> scenario.holdMessages(gateway, participant));
    scenario.network.heal();
    scenario.holdMessages(gateway, participant);
    scenario.runFor(STEP_NANOS);
    assertThat(scenario.getCount("commit.release_sent")).isEqualTo(2);
    assertThat(scenario.getCount("commit.last_vote_released")).isZero();
    scenario.network.heal();
    scenario.runFor(STEP_NANOS);

    assertThat(scenario.getCount("commit.last_vote_released")).isEqualTo(2);
    assertThat(scenario.readTexts(inbox)).endsWith("second", "third");
  }

  @Test
  void recordThatIsLoggedJustAfterAReleaseDoesNotWaitForIt() {
    participant.getDisk().setExtraSyncDelayNanos(25 * MILLISECOND);
    holdChainOfTwoForBusyInbox(
        () -> {
          for (int index = 0; index < 8; index++) {
            var _ = otherClient.commit(appendToAll("pending", inbox).build());
          }
          scenario.runFor(10 * MILLISECOND);
        });
    scenario.network.heal();
    for (int millis = 0;
        millis < 100 && scenario.getCount("commit.last_vote_released") < 2;
        millis++) {
      scenario.runFor(MILLISECOND);
    }
    scenario.holdMessages(coordinator, participant);

    var other = otherClient.commit(appendToAll("other", inbox).build());
    scenario.runFor(2 * STEP_NANOS);

    assertThat(other).isCompleted();
    scenario.network.heal();
    assertThat(scenario.readTexts(inbox)).endsWith("other", "second", "third");
  }

  @Test
  void inboxBehindAReceiverThatHasNotVotedIsNotReleased() {
    String third = scenario.findStream(cluster.getNode(2), "third");
    String fourth = scenario.findStream(gateway, "fourth");
    makeStreamBusy(inbox);
    rawClient.commit(RawClient.Commit.of(2, "", sender, third, fourth, inbox));
    scenario.holdMessages(cluster.getNode(2), coordinator);
    gateway.getDisk().setExtraSyncDelayNanos(20 * MILLISECOND);
    rawClient.sendCommit(RawClient.Commit.of(20, "first", sender, fourth));
    rawClient.sendCommit(RawClient.Commit.of(21, "second", sender, inbox).withPredecessor());
    rawClient.sendCommit(RawClient.Commit.of(22, "late", sender, third).withPredecessor());
    rawClient.sendCommit(RawClient.Commit.of(23, "last", sender, inbox).withPredecessor());
    scenario.runFor(STEP_NANOS);
    var other = otherClient.commit(appendToAll("other", inbox).build());
    scenario.runFor(4 * STEP_NANOS);

    assertThat(scenario.getCount("commit.release_sent")).isEqualTo(1);
    assertThat(other).isCompleted();
  }

  /** Their predecessor lacks the vote of a third partition, until the network heals. */
  private void holdChainOfTwoForBusyInbox(Runnable fault) {
    String third = scenario.findStream(cluster.getNode(2), "third");
    makeStreamBusy(inbox);
    // The gateway holds successors for untested partitions after what may be a retransmission.
    rawClient.commit(RawClient.Commit.of(2, "", sender, third, inbox));
    fault.run();
    scenario.holdMessages(cluster.getNode(2), coordinator);
    rawClient.sendCommit(RawClient.Commit.of(20, "first", sender, third));
    rawClient.sendCommit(RawClient.Commit.of(21, "second", sender, inbox).withPredecessor());
    rawClient.sendCommit(RawClient.Commit.of(22, "third", sender, inbox).withPredecessor());
    scenario.runFor(20 * MILLISECOND);
  }

  private void makeStreamBusy(String stream) {
    for (int index = 0; index < 10; index++) {
      rawClient.commit(RawClient.Commit.of(10 + index, "", "other-" + index, stream));
    }
  }

  /** Heals the network 500 ms after another record for {@code stream} has begun to wait. */
  private void commitBehindASuccessor(String stream) {
    rawClient.sendCommit(slow.withPredecessor());
    scenario.runFor(10 * MILLISECOND);
    var other = otherClient.commit(appendToAll("other", stream).build());
    scenario.runFor(5 * STEP_NANOS);
    scenario.network.heal();
    cluster.waitFor(other);
  }

  private void assertOutageOfReceiverFreesSender(RawClient.Commit commit) {
    scenario.holdMessages(gateway, participant);
    rawClient.sendCommit(commit);
    scenario.runFor(10 * MILLISECOND);
    participant.kill();
    var other = otherClient.commit(appendToAll("other", sender).build());
    scenario.runFor(4 * STEP_NANOS);
    assertThat(other).isCompleted();

    scenario.network.heal();
    participant.start();
    assertThat(scenario.readTexts(sender, inbox)).doesNotContain("lost");
  }

  @Test
  void receiverThatInheritedThePrepareWaitsForTheSender() {
    scenario.runFor(SECOND);
    assertThat(rawClient.commit(slow)).isEqualTo(RawClient.Result.ofCommitted(0L, 0L));
    // The participant has voted and delivered, but has not logged the offset yet.
    coordinator.getProcess().pause();
    scenario.restartNode(participant);
    var other = otherClient.commit(appendToAll("other", inbox).build());
    cluster.waitUntil("the takeover", () -> scenario.getCount("commit.inherited") > 0);
    scenario.runFor(2 * SECOND);
    coordinator.getProcess().resume();

    cluster.waitFor(other);
    assertThat(scenario.readTexts(sender, inbox)).containsExactly("slow", "slow", "other");
  }
}
