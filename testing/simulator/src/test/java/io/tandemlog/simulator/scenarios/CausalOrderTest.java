package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.Snapshot;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client's writes are ordered after all that it has seen, although leaders' clocks differ. */
class CausalOrderTest extends TwoPartitionFixture {
  private static final long LEAD_MICROS = 95_000;

  private final RawClient clockClient = new RawClient(scenario, coordinator);

  /** Its gateway relays nothing of the other clients. */
  private final TandemClient observer = scenario.connectClient(thirdLeader);

  @ParameterizedTest
  @ValueSource(
      strings = {"condition", "participant condition", "listing", "trim", "delete", "follow"})
  void commitFollowsTheTransactionThatAnAnswerRevealed(String answer) {
    long revealedTimestamp = commitAheadOfClusterTime();

    switch (answer) {
      case "condition" -> failCondition(sender);
      case "participant condition" -> failCondition(thirdStream);
      case "listing" -> assertThat(cluster.waitFor(observer.listStreams(sender, "", 9))).hasSize(1);
      case "trim" -> cluster.waitFor(observer.trim(sender, 0));
      case "delete" -> cluster.waitFor(observer.delete(sender));
      default -> {
        FollowEvents events = FollowEvents.followStream(observer, sender, Position.tail());
        assertThat(cluster.getScheduler().runUntil(() -> events.openedOffset == 1, SECOND))
            .isTrue();
      }
    }

    assertNextCommitIsAbove(revealedTimestamp);
  }

  @Test
  void commitFollowsTheDeleteThatEndedAFollow() {
    commitAheadOfClusterTime();
    String deleted = scenario.findStream(coordinator, "deleted");
    scenario.commit(client, appendToAll("", deleted));
    FollowEvents events = FollowEvents.followStream(observer, deleted, Position.tail());
    scenario.runFor(SECOND);
    long revealedTimestamp = clockClient.commitAhead(2, sender, LEAD_MICROS);
    cluster.waitFor(client.delete(deleted));
    assertThat(cluster.getScheduler().runUntil(() -> events.error != null, SECOND)).isTrue();

    assertNextCommitIsAbove(revealedTimestamp);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotWithoutACommitLacksTheRemovalAfterIt(boolean isDelete) {
    scenario.commit(observer, appendToAll("job", receiver));
    commitAheadOfClusterTime();
    var read = startReadAndHoldSecondPhase();
    scenario.commit(observer, appendToAll("job", sender));
    cluster.waitFor(isDelete ? observer.delete(receiver) : observer.trim(receiver, 1));
    scenario.network.heal();

    assertBothStreamsHaveOneRecord(read);
  }

  @Test
  void snapshotWithoutATrimLacksTheTrimAfterIt() {
    scenario.commit(observer, appendToAll("job", receiver));
    commitAheadOfClusterTime();
    var read = startReadAndHoldSecondPhase();
    cluster.waitFor(observer.trim(sender, 1));
    cluster.waitFor(observer.trim(receiver, 1));
    scenario.network.heal();

    assertBothStreamsHaveOneRecord(read);
  }

  @Test
  void snapshotLacksTheLaterDeleteOfAnEmptyStream() {
    scenario.commit(observer, appendToAll("job", receiver));
    cluster.waitFor(observer.trim(receiver, 1));
    var read = startReadAndHoldSecondPhase();
    scenario.commit(observer, appendToAll("audit", sender));
    cluster.waitFor(observer.delete(receiver));
    scenario.network.heal();

    assertThat(cluster.waitFor(read).states().values())
        .containsExactly(
            new StreamState(0, 0, false, Map.of()), new StreamState(1, 1, false, Map.of()));
  }

  @Test
  void listingWaitsForATransactionThatAnotherPartitionHasPublished() {
    FollowEvents events = FollowEvents.followStream(observer, receiver, Position.earliest());
    scenario.holdMessages(participant, coordinator);
    var _ = startCommit(client, appendToAll("exchange", sender, receiver));
    assertThat(events.texts).containsExactly("exchange");
    var listing = observer.listStreams(sender, "", 9);
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();

    assertThat(cluster.waitFor(listing)).hasSize(1);
  }

  /** Without a logged ceiling, the next leader of the sender may propose below the timestamp. */
  @Test
  void snapshotOfAFullPartitionRestartsAfterALeaderChange() {
    coordinator.getDisk().setNearlyFull(true);
    cluster.waitUntil("a full log", coordinator.getDisk().getStorage().getLog()::isNearlyFull);
    scenario.runFor(SECOND);
    scenario.commit(observer, appendToAll("", scenario.findStream(participant, "busy")));
    var read = startReadAndHoldSecondPhase();
    coordinator.getDisk().setNearlyFull(false);
    scenario.restartNode(coordinator);
    scenario.commit(observer, appendToAll("exchange", sender, receiver));
    scenario.network.heal();

    assertBothStreamsHaveOneRecord(read);
  }

  private long commitAheadOfClusterTime() {
    return clockClient.commitAhead(1, sender, LEAD_MICROS);
  }

  private void failCondition(String senderStream) {
    Transaction transaction =
        Transaction.builder()
            .sender(senderStream)
            .append(senderStream, "")
            .expectCursor(sender, "position", 1)
            .build();
    assertThat(scenario.awaitError(observer.commit(transaction)).getCode())
        .isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  private void assertNextCommitIsAbove(long timestamp) {
    assertThat(scenario.commit(observer, appendToAll("", receiver)).getTimestamp())
        .isGreaterThan(timestamp);
    assertThat(participant.getNode().getClusterView(0).getClusterMicros()).isLessThan(timestamp);
  }

  /**
   * Starts a read that has the sender's state, and whose request for the receiver's is in transit.
   */
  private CompletableFuture<Snapshot> startReadAndHoldSecondPhase() {
    scenario.network.setExtraDelay(participant.getHost(), 10 * MILLISECOND);
    var read = client.read(List.of(sender, receiver), Position.tail(), 0, _ -> {});
    scenario.runFor(15 * MILLISECOND);
    scenario.network.setExtraDelay(participant.getHost(), 0);
    scenario.holdMessages(gateway, participant);
    scenario.runFor(10 * MILLISECOND);
    assertThat(read).isNotDone();
    return read;
  }

  private void assertBothStreamsHaveOneRecord(CompletableFuture<Snapshot> read) {
    assertThat(cluster.waitFor(read).states().values())
        .containsOnly(new StreamState(0, 1, false, Map.of()));
  }
}
