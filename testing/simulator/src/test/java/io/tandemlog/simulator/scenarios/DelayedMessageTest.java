package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.scenarios.RawClient.Commit;
import io.tandemlog.simulator.scenarios.RawClient.Result;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds back one message of the commit protocol, and acts while the transaction is half done. */
class DelayedMessageTest {
  private final Scenario scenario = Scenario.startUnreplicated(5, 5);
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode coordinator = cluster.getNode(0);
  private final SimulatedNode participant = cluster.getNode(1);
  private final SimulatedNode gateway = cluster.getNode(3);
  private final SimulatedNode otherGateway = cluster.getNode(4);
  private final String sender = scenario.findStream(coordinator, "sender");
  private final String receiver = scenario.findStream(participant, "receiver");
  private final String third = scenario.findStream(cluster.getNode(2), "third");
  private final RawClient rawClient = new RawClient(scenario, gateway);
  private final TandemClient client = scenario.connectClient(gateway);
  private final TandemClient otherClient = scenario.connectClient(otherGateway);
  private final Commit first = Commit.of(1, "first", sender, receiver);

  /** Opens the sessions, so that a held link delays a message and not a handshake. */
  DelayedMessageTest() {
    String[] streams =
        cluster.getNodes().stream()
            .map(node -> scenario.findStream(node, "warmup"))
            .toArray(String[]::new);
    for (String stream : streams) {
      scenario.commit(client, appendToAll("", streams).sender(stream));
      scenario.commit(otherClient, appendToAll("", streams).sender(stream));
    }
    scenario.runFor(STEP_NANOS);
  }

  @Test
  void participantRemembersACommitThatItsClientGaveUpOn() {
    scenario.holdMessages(participant, coordinator);
    rawClient.sendCommit(first);
    scenario.runFor(STEP_NANOS);
    // The coordinator's node gets no answer from the participant, so it must not be the gateway.
    var records = cluster.waitFor(otherClient.readAll(List.of(receiver), Position.earliest()));
    assertThat(Scenario.getTexts(records)).containsExactly("first");

    rawClient.commit(Commit.of(2, "second", receiver).withEarlierSequencesFinished());
    rawClient.sendFinished(3);
    scenario.runFor(3 * STEP_NANOS);
    // The held vote is lost, so the coordinator has to ask a participant that has finished its
    // part.
    scenario.restartNode(coordinator);
    scenario.restartNode(participant);
    scenario.network.heal();

    assertThat(scenario.readTexts(sender, receiver)).containsExactly("first", "first", "second");
    cluster.waitUntilQuiescent();
  }

  @Test
  void deadPartitionDoesNotBlockTheStreamsOfAWaitingSuccessor() {
    Commit successor = Commit.of(2, "successor", sender, third).withPredecessor();
    participant.getProcess().pause();
    rawClient.sendCommit(first);
    rawClient.sendCommit(successor);
    scenario.runFor(STEP_NANOS);

    long startNanos = scenario.getNanos();
    assertThat(scenario.commit(otherClient, appendToAll("other", third)).getOffsets())
        .containsExactly(0);
    assertThat(scenario.getNanos() - startNanos).isLessThan(SECOND);
    assertThat(rawClient.awaitOutcome(successor)).isEqualTo(Result.ABORTED);

    participant.getProcess().resume();
    cluster.waitUntilQuiescent();
    assertThat(scenario.readTexts(sender, third)).doesNotContain("successor");
  }

  @Test
  void laterTransactionCannotTakeAnExpectedOffset() {
    scenario.holdMessages(gateway, participant);
    var conditional =
        client.commit(appendToAll("expected", sender, receiver, third).expectOffset(0).build());
    scenario.runFor(STEP_NANOS);
    // Its timestamp would be below the proposal that the participant has yet to make.
    var later = otherClient.commit(appendToAll("later", third).build());
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();

    assertThat(cluster.waitFor(conditional).getOffsets()).containsExactly(0, 0, 0);
    assertThat(cluster.waitFor(later).getOffsets()).containsExactly(1);
  }

  @Test
  void duplicateKeyIsAnsweredOnlyOnceTheOriginalIsVisibleEverywhere() {
    scenario.commit(client, appendToAll("earlier", receiver));
    scenario.holdMessages(coordinator, participant);
    var original =
        client.commit(appendToAll("keyed", sender, receiver).idempotencyKey("k").build());
    scenario.runFor(STEP_NANOS);
    var duplicate =
        otherClient.commit(appendToAll("keyed", sender, receiver).idempotencyKey("k").build());
    scenario.runFor(3 * STEP_NANOS);
    assertThat(original).isNotDone();
    assertThat(duplicate).isNotDone();
    scenario.network.heal();

    assertThat(cluster.waitFor(duplicate).isDuplicate()).isTrue();
    assertThat(cluster.waitFor(duplicate).getOffsets()).containsExactly(0, 1);
    assertThat(scenario.readTexts(sender, receiver)).containsExactly("keyed", "earlier", "keyed");
  }

  @Test
  void keyedRetryIgnoresTheOffsetThatItsFirstCopyTook() {
    Transaction.Builder builder =
        appendToAll("keyed", sender, receiver).expectOffset(0).idempotencyKey("k");
    scenario.commit(client, builder);
    scenario.runFor(STEP_NANOS);
    // The participant's failed condition reaches the coordinator before the key does.
    scenario.holdMessages(otherGateway, coordinator);
    var retry = otherClient.commit(builder.build());
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();

    assertThat(cluster.waitFor(retry).isDuplicate()).isTrue();
    assertThat(cluster.waitFor(retry).getOffsets()).containsExactly(0, 0);
  }

  @Test
  void snapshotWaitsForATransactionThatIsVisibleInAnotherStream() {
    // Only with a predecessor does the participant vote before it has the coordinator's vote.
    rawClient.commit(Commit.of(1, "predecessor", scenario.findStream(coordinator, "other")));
    scenario.holdMessages(coordinator, participant);
    scenario.holdMessages(gateway, coordinator);
    rawClient.sendCommit(Commit.of(2, "first", sender, receiver).withPredecessor());
    scenario.runFor(STEP_NANOS);
    // The coordinator prepares late, so the timestamp is above the clocks of the streams in the
    // read.
    scenario.network.heal();
    scenario.holdMessages(coordinator, participant);
    FollowEvents receipts = FollowEvents.followStream(otherClient, sender, Position.earliest());
    receipts.awaitTexts(scenario, List.of("first"));

    var snapshot = otherClient.readAll(List.of(receiver, third), Position.earliest());
    scenario.runFor(STEP_NANOS);
    assertThat(snapshot).isNotDone();
    scenario.network.heal();
    assertThat(Scenario.getTexts(cluster.waitFor(snapshot))).containsExactly("first");
  }

  @Test
  void snapshotWaitsForATransactionThatBeganAfterItsFirstPhase() {
    scenario.holdMessages(otherGateway, participant);
    var snapshot = otherClient.readAll(List.of(sender, receiver), Position.earliest());
    scenario.runFor(STEP_NANOS);
    scenario.holdMessages(participant, coordinator);
    rawClient.sendCommit(first);
    scenario.runFor(STEP_NANOS);
    scenario.network.heal();
    scenario.holdMessages(participant, coordinator);
    scenario.runFor(3 * STEP_NANOS);
    assertThat(snapshot).isNotDone();
    scenario.network.heal();

    assertThat(Scenario.getTexts(cluster.waitFor(snapshot))).containsExactly("first", "first");
  }

  @Test
  void deleteWaitsForATransactionThatHasVotedYes() {
    scenario.holdMessages(coordinator, participant);
    rawClient.sendCommit(first);
    scenario.runFor(STEP_NANOS);
    var deletion = otherClient.delete(receiver);
    scenario.runFor(STEP_NANOS);
    assertThat(deletion).isNotDone();
    scenario.network.heal();

    assertThat(rawClient.awaitOutcome(first)).isEqualTo(Result.ofCommitted(0L, 0L));
    assertThat(cluster.waitFor(deletion)).isEqualTo(new StreamState(1, 1, true, Map.of()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldMessagesDoNotChangeTheNextTransaction(boolean isFirstAborted) {
    scenario.holdMessages(gateway, participant);
    rawClient.sendCommit(first);
    scenario.runFor(isFirstAborted ? SECOND : STEP_NANOS);
    rawClient.connectTo(otherGateway);
    Result firstResult = isFirstAborted ? Result.ABORTED : Result.ofCommitted(0L, 0L);
    assertThat(rawClient.commit(first)).isEqualTo(firstResult);

    Commit second = Commit.of(2, "second", sender, receiver);
    scenario.network.heal();
    scenario.holdMessages(otherGateway, coordinator);
    rawClient.sendCommit(second);
    scenario.runFor(3 * STEP_NANOS);
    scenario.network.heal();

    long offset = isFirstAborted ? 0 : 1;
    assertThat(rawClient.awaitOutcome(second)).isEqualTo(Result.ofCommitted(offset, offset));
    assertThat(rawClient.commit(first)).isEqualTo(firstResult);
    assertThat(scenario.readTexts(receiver))
        .isEqualTo(isFirstAborted ? List.of("second") : List.of("first", "second"));
  }

  @Test
  void prepareAfterAbortAndCleanupIsIgnored() {
    FollowEvents results = FollowEvents.followStream(otherClient, receiver, Position.earliest());
    scenario.holdMessages(gateway, participant);
    rawClient.sendCommit(first);
    cluster.waitUntil("a fence", () -> scenario.getCount("commit.aborted") == 2);
    rawClient.connectTo(otherGateway);
    rawClient.commit(Commit.of(2, "second", sender, receiver).withEarlierSequencesFinished());
    scenario.network.heal();

    cluster.waitUntil("the late PREPARE", () -> scenario.getCount("commit.obsolete_id") > 0);
    scenario.commit(otherClient, appendToAll("third", receiver));
    results.awaitTexts(scenario, List.of("second", "third"));
    cluster.waitUntilQuiescent();
  }

  @Test
  void timeoutThatRacesTheLastPrepareGivesOneOutcome() {
    Set<Integer> statuses = new HashSet<>();
    List<String> expectedTexts = new ArrayList<>();
    for (int sequence = 1; sequence <= 60; sequence++) {
      Commit commit = Commit.of(sequence, "t" + sequence, sender, receiver, third);
      scenario.holdMessages(gateway, participant);
      rawClient.sendCommit(commit);
      scenario.runFor((600 + 5L * sequence) * MILLISECOND);
      scenario.network.heal();
      int status = rawClient.awaitOutcome(commit).status();
      statuses.add(status);
      if (status == CommitStatus.COMMITTED) {
        expectedTexts.add(commit.text());
      }
      scenario.runFor(3 * STEP_NANOS);
    }

    assertThat(statuses).containsExactlyInAnyOrder(CommitStatus.COMMITTED, CommitStatus.ABORTED);
    assertThat(List.of(sender, receiver, third))
        .allSatisfy(stream -> assertThat(scenario.readTexts(stream)).isEqualTo(expectedTexts));
  }

  @Test
  void retryOnAnotherNodeReturnsTheOriginalOffsets() {
    scenario.holdMessages(coordinator, gateway);
    rawClient.sendCommit(first);
    scenario.runFor(STEP_NANOS);
    scenario.commit(otherClient, appendToAll("later", sender, receiver));
    assertThat(rawClient.hasResult(first)).isFalse();
    gateway.kill();
    rawClient.connectTo(otherGateway);

    assertThat(rawClient.commit(first)).isEqualTo(Result.ofCommitted(0L, 0L));
    assertThat(
            Scenario.getTexts(
                cluster.waitFor(otherClient.readAll(List.of(receiver), Position.earliest()))))
        .containsExactly("first", "later");
  }

  @Test
  void abortedTransactionIsInvisibleAndDoesNotConsumeItsKey() {
    FollowEvents receipts = FollowEvents.followStream(otherClient, sender, Position.earliest());
    Commit keyed = first.withKey("k");
    scenario.holdMessages(gateway, participant);
    rawClient.sendCommit(keyed);
    scenario.runFor(STEP_NANOS);
    otherClient.reconnect();
    cluster.waitUntil("a fence", () -> scenario.getCount("commit.aborted") == 2);
    scenario.network.heal();
    assertThat(rawClient.awaitOutcome(keyed)).isEqualTo(Result.ABORTED);
    scenario.restartNode(coordinator);

    assertThat(scenario.readTexts(sender, receiver)).isEmpty();
    assertThat(cluster.waitFor(otherClient.stat(sender)).nextOffset()).isZero();
    assertThat(cluster.waitFor(otherClient.listStreams("sender", "", 10))).isEmpty();
    assertThat(receipts.texts).isEmpty();

    assertThat(rawClient.commit(Commit.of(2, "first", sender, receiver).withKey("k")))
        .isEqualTo(Result.ofCommitted(0L, 0L));
    receipts.awaitTexts(scenario, List.of("first"));
    FollowEvents.followStream(client, sender, Position.earliest())
        .awaitTexts(scenario, List.of("first"));
  }
}
