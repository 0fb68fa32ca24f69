package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.messages.operation.AbortReason;
import io.tandemlog.server.messages.operation.CommitProtocol;
import io.tandemlog.server.messages.operation.TransactionId;
import io.tandemlog.server.messages.operation.Vote;
import io.tandemlog.server.messages.operation.VoteMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No outcome and no order rests on a vote that a recovery with data loss may have revoked. */
class RecoveryNumberTest extends TwoPartitionFixture {
  /** The coordinator has committed recovery number 1 when the vote arrives. */
  @ParameterizedTest
  @CsvSource({"0, 0", "1, 1", "2, 0"})
  void voteCountsOnlyUnderTheCommittedRecoveryNumber(int voteNumber, long expectedAbortCount) {
    injectNoVote(new TransactionId(otherClient.getClientId(), 99), 1);
    scenario.holdMessages(participant, coordinator);
    var result = startCommit(client, appendToAll("first", sender, receiver));
    injectNoVote(new TransactionId(client.getClientId(), 1), voteNumber);

    assertThat(result).isNotDone();
    assertThat(getAbortCount()).isEqualTo(expectedAbortCount);
  }

  @ParameterizedTest
  @CsvSource({"2", "3"})
  void recoveryOfAnotherPartitionEndsNoFollow(int streamCount) {
    FollowEvents events = FollowEvents.followStream(otherClient, sender, Position.earliest());
    scenario.holdMessages(gateway, participant);
    inheritAcrossRecovery(Arrays.copyOf(new String[] {sender, receiver, thirdStream}, streamCount));
    scenario.network.heal();
    participant.start();

    events.awaitTexts(scenario, List.of("inherited"));
    assertThat(scenario.getCount("commit.stream_epoch_raised")).isZero();
  }

  @Test
  void noVoteWithoutAResultMayStandForARecoveredThirdPartition() {
    inheritAcrossRecovery(sender, receiver, thirdStream);
    injectNoVote(new TransactionId(client.getClientId(), 1), 1);

    assertThat(scenario.getCount("commit.stream_epoch_raised")).isPositive();
  }

  /** A child asks a coordinator whose map still has the parent. A no would abort only the child. */
  @ParameterizedTest
  @CsvSource({"0, 1", "100, 0"})
  void queryCountsOnlyFromAPartitionOfTheMap(int sourceId, long expectedFenceCount) {
    TransactionId id = new TransactionId(otherClient.getClientId(), 99);
    long submitMicros = scenario.commit(client, appendToAll("first", sender)).getTimestamp();
    injectVote(
        new VoteMessage(
            VoteMessage.QUERY_FLAG,
            id,
            sourceId,
            0,
            0,
            0,
            submitMicros,
            0,
            Vote.ofAbort(0, AbortReason.UNKNOWN),
            List.of()));
    scenario.runFor(SECOND);

    assertThat(scenario.getCount("commit.fenced")).isEqualTo(expectedFenceCount);
  }

  /** The leader cannot exclude a change of the stream, so the follow's position decides. */
  @Test
  void forgottenAbortEndsNoFollowOfAnIntactPartition() {
    scenario.commit(otherClient, appendToAll("earlier", sender));
    FollowEvents events = FollowEvents.followStream(otherClient, sender, Position.earliest());

    inheritForgottenAbort(1);

    events.awaitTexts(scenario, List.of("earlier", "later"));
    assertThat(scenario.getCount("commit.stream_epoch_raised")).isPositive();
  }

  @Test
  void forgottenAbortEndsNoFollowWithoutARecovery() {
    FollowEvents events = FollowEvents.followStream(otherClient, sender, Position.earliest());
    inheritForgottenAbort(0);

    events.awaitTexts(scenario, List.of("later"));
  }

  /** A new coordinator asks for a no vote that was forgotten when its client closed. */
  private void inheritForgottenAbort(int recoveryNumber) {
    List<String> expectedTexts = new ArrayList<>(scenario.readTexts(sender));
    expectedTexts.add("later");
    createAndDelete(receiver);
    scenario.holdMessages(participant, coordinator);
    // The client closes once this timeout has passed.
    var _ =
        client.commit(
            appendToAll("aborted", sender, receiver, thirdStream).build(), Duration.ofSeconds(1));
    scenario.runFor(20 * MILLISECOND);
    injectNoVote(new TransactionId(otherClient.getClientId(), 99), recoveryNumber);
    coordinator.kill();
    scenario.network.heal();
    client.close();
    scenario.runFor(10 * SECOND);
    coordinator.start();
    scenario.commit(otherClient, appendToAll("later", sender));
    scenario.runFor(SECOND);
    assertThat(scenario.readTexts(sender)).isEqualTo(expectedTexts);
  }

  /** Leaves a transaction of recovery number 0 in doubt at a new coordinator with number 1. */
  private void inheritAcrossRecovery(String... streams) {
    scenario.holdMessages(participant, coordinator);
    var _ = startCommit(client, appendToAll("inherited", streams));
    injectNoVote(new TransactionId(otherClient.getClientId(), 99), 1);
    participant.kill();
    coordinator.kill();
    coordinator.start();
    cluster.waitUntil("the new leader", () -> scenario.getCount("commit.inherited") > 0);
    scenario.runFor(STEP_NANOS);
  }

  @Test
  void overtakenCommitKeepsItsTimestampWithoutItsParticipant() {
    scenario.holdMessages(gateway, participant);
    scenario.holdMessages(thirdLeader, coordinator);
    var _ = startCommit(client, appendToAll("overtaken", sender, receiver).ordered(false));
    var overtaking = startCommit(client, appendToAll("overtaking", sender).ordered(false));
    var blocker = startCommit(client, appendToAll("blocker", sender, thirdStream).ordered(false));
    scenario.network.heal();
    scenario.holdMessages(thirdLeader, coordinator);
    // The held PREPARE arrives after a random retransmission delay.
    cluster.waitUntil("the overtaking commit", overtaking::isDone);
    scenario.runFor(STEP_NANOS);
    assertThat(overtaking).isCompleted();
    assertThat(blocker).isNotDone();

    participant.kill();
    coordinator.kill();
    scenario.network.heal();
    coordinator.start();
    var records = otherClient.readAll(List.of(sender), Position.earliest());
    scenario.runFor(10 * SECOND);

    assertThat(records).isCompleted();
    assertThat(Scenario.getTexts(records.join()))
        .containsExactly("overtaking", "blocker", "overtaken");
  }

  /** Sends the coordinator a no vote of the participant's partition, from another node. */
  private void injectNoVote(TransactionId id, int recoveryNumber) {
    injectVote(
        new VoteMessage(
            0,
            id,
            getPartition(receiver),
            recoveryNumber,
            0,
            0,
            0,
            0,
            Vote.ofAbort(recoveryNumber, AbortReason.UNKNOWN),
            List.of()));
  }

  private void injectVote(VoteMessage message) {
    Messenger messenger = thirdLeader.getNode().getSessionLayer().getMessenger(0);
    int nodeId = coordinator.getNode().getNodeId();
    thirdLeader
        .getProcess()
        .getLoop(0)
        .execute(() -> messenger.send(nodeId, getPartition(sender), CommitProtocol.VOTE, message));
    scenario.runFor(20 * MILLISECOND);
  }

  private int getPartition(String stream) {
    return cluster.getPartitionId(stream);
  }
}
