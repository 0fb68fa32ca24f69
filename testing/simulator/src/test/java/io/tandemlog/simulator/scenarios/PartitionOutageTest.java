package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client commits to healthy streams, and to streams that the participant's outage blocks. */
class PartitionOutageTest extends TwoPartitionFixture {
  private static final String DATA = ".".repeat(10_000);

  private final List<CompletableFuture<CommitResult>> blocked = new ArrayList<>();
  private final List<Transaction> blockedTransactions = new ArrayList<>();

  @Test
  void transactionsForTheUnavailablePartitionLeaveHalfOfTheSubmissionBuffer() {
    TandemClient shared = connectWithBuffer(2 << 20);
    participant.kill();
    for (int index = 0; index < 400; index++) {
      shared.discardFailed(receiver);
      submitBlocked(shared, appendToAll(DATA, receiver));
      scenario.commit(shared, appendToAll(DATA, thirdStream));
      scenario.runFor(50 * MILLISECOND);
    }

    participant.start();
    assertThat(scenario.awaitError(blocked.get(200)).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    blocked.subList(0, 90).forEach(cluster::waitFor);
  }

  @Test
  void keyedTransactionThatLeftTheSubmissionBufferCommitsOnARetry() {
    TandemClient shared = connectWithBuffer(1 << 20);
    participant.kill();
    for (int index = 0; index < 80; index++) {
      submitBlocked(shared, appendToAll(DATA, receiver));
      scenario.runFor(50 * MILLISECOND);
    }
    Transaction keyed = appendToAll("keyed", receiver).idempotencyKey("key").build();
    var firstAttempt = shared.commit(keyed);
    // Only an answer during the outage shows other demand. A PREPARE that is lost with the leader
    // delays the client's detection of the outage by the gateway's resend timeout of 3 s.
    scenario.runFor(2 * SECOND);
    scenario.commit(shared, appendToAll(DATA, thirdStream));
    assertThat(scenario.awaitError(firstAttempt).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);

    participant.start();
    commitBlockedAgain(shared);
    cluster.waitFor(shared.commit(keyed));
    assertThat(scenario.readTexts(receiver)).containsOnlyOnce("keyed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timedOutTransactionAndItsPredecessorsKeepTheirPositions(boolean hasCancelledRetry) {
    TandemClient shared = connectWithBuffer(1 << 20);
    participant.kill();
    for (int index = 0; index < 80; index++) {
      submitBlocked(shared, appendToAll(DATA, receiver));
      scenario.runFor(50 * MILLISECOND);
    }
    Transaction keyed = appendToAll("keyed", receiver).idempotencyKey("key").build();
    var firstAttempt = shared.commit(keyed, Duration.ofSeconds(1));
    assertThat(scenario.awaitError(firstAttempt).getCode()).isEqualTo(ErrorCode.TIMEOUT);
    if (hasCancelledRetry) {
      shared.commit(keyed, Duration.ofMinutes(2)).cancel(false);
    }
    scenario.commit(shared, appendToAll(DATA, thirdStream));
    cluster.waitUntil("the drop", () -> !keyed.isPending());
    assertThat(scenario.awaitError(blocked.getLast()))
        .hasMessageContaining("half of the submission buffer");

    participant.start();
    Transaction last = appendToAll("last", receiver).build();
    assertThat(scenario.awaitError(shared.commit(last)).getCode()).isEqualTo(ErrorCode.ABORTED);
    assertThat(scenario.awaitError(shared.commit(keyed)).getCode()).isEqualTo(ErrorCode.ABORTED);
    commitBlockedAgain(shared);
    cluster.waitFor(shared.commit(keyed));
    cluster.waitFor(shared.commit(last));
    assertThat(scenario.readTexts(receiver)).hasSize(82).endsWith("keyed", "last");
  }

  @Test
  void timedOutTransactionsLeaveTheSubmissionBufferToHealthyStreams() {
    TandemClient shared = connectWithBuffer(1 << 20);
    participant.kill();
    for (int index = 0; shared.isWritable(); index++) {
      var _ =
          shared.commit(
              appendToAll(DATA, receiver).idempotencyKey("key" + index).build(),
              Duration.ofSeconds(1));
    }
    Transaction healthy = appendToAll(DATA, thirdStream).build();
    assertThat(scenario.awaitError(shared.commit(healthy)).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);

    cluster.waitFor(shared.whenWritable());
    cluster.waitFor(shared.commit(healthy));
  }

  @Test
  void transactionsForTheUnavailablePartitionLeaveHalfOfASharedLimit() {
    TandemClient shared =
        cluster
            .addClient(
                builder ->
                    builder
                        .servers(gateway.getAddress())
                        .pinGateway(true)
                        .sharedSubmissionBytes(() -> 40 << 20))
            .client();
    cluster.waitFor(shared.whenConnected());
    participant.kill();
    scenario.runFor(2 * SECOND);
    submitBlocked(shared, appendToAll("first", receiver));
    submitBlocked(shared, appendToAll("second", receiver));
    scenario.runFor(15 * SECOND);

    participant.start();
    cluster.waitFor(blocked.getFirst());
    assertThat(scenario.awaitError(blocked.getLast()).getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(scenario.readTexts(receiver)).contains("first").doesNotContain("second");
  }

  @Test
  void producerThatOnlyWaitsForTheOutageGetsNoError() {
    TandemClient producer = connectWithBuffer(1 << 20);
    participant.kill();
    while (producer.isWritable()) {
      submitBlocked(producer, appendToAll(DATA, receiver));
    }
    scenario.runFor(15 * SECOND);

    participant.start();
    blocked.forEach(cluster::waitFor);
  }

  @Test
  void senderThatFailsFastGoesOnWithoutTheUnavailableReceiver() {
    TandemClient failing =
        cluster.addClient(builder -> builder.servers(gateway.getAddress()).failFast(true)).client();
    participant.kill();
    scenario.runFor(5 * SECOND);

    Transaction refused = appendToAll("refused", sender, receiver).build();
    var attempt = failing.commit(refused);
    var next = failing.commit(appendToAll("next", sender, thirdStream).build());
    scenario.runFor(3 * Scenario.STEP_NANOS);
    assertThat(attempt).isCompletedExceptionally();
    assertThat(next).isCompleted();

    participant.start();
    scenario.commit(otherClient, appendToAll("", receiver));
    scenario.runFor(SECOND);
    cluster.waitFor(failing.commit(refused));
    assertThat(scenario.readTexts(sender)).containsExactly("next", "refused");
  }

  @Test
  void senderThatFailsFastWaitsForASlowElection() {
    TandemClient failing =
        cluster.addClient(builder -> builder.servers(gateway.getAddress()).failFast(true)).client();
    participant.kill();
    var commit = failing.commit(appendToAll("first", sender, receiver).build());
    scenario.runFor(3 * Scenario.STEP_NANOS);
    participant.start();

    assertThat(cluster.waitFor(commit).getOffsets()).containsExactly(0, 0);
  }

  @Test
  void participantRefusesBehindATransactionThatWaitsForAThirdPartition() {
    TandemClient failing =
        cluster.addClient(builder -> builder.servers(gateway.getAddress()).failFast(true)).client();
    scenario.holdMessages(participant, coordinator);
    var inDoubt = startCommit(client, appendToAll("in doubt", sender, thirdStream, receiver));
    // A coordinator that has inherited the transaction cannot abort it alone.
    participant.kill();
    scenario.restartNode(coordinator);
    scenario.runFor(7 * SECOND);

    var refused = startCommit(failing, appendToAll("refused", thirdStream));
    assertThat(refused).isCompletedExceptionally();

    scenario.network.heal();
    participant.start();
    cluster.waitFor(inDoubt);
    assertThat(scenario.readTexts(thirdStream)).containsExactly("in doubt");
  }

  @Test
  void transactionsBehindOneInDoubtLeaveTheWindowToHealthyStreams() {
    scenario.holdMessages(participant, coordinator);
    blocked.add(startCommit(otherClient, appendToAll("in doubt", sender, receiver)));
    for (int index = 0; index < 200; index++) {
      submitBlocked(client, appendToAll(DATA, thirdStream + index, sender).ordered(false));
    }
    scenario.runFor(Scenario.STEP_NANOS);
    participant.kill();
    scenario.runFor(4 * SECOND);

    for (int index = 0; index < 100; index++) {
      submitBlocked(client, appendToAll(DATA, sender).ordered(false));
      var healthy = client.commit(appendToAll(DATA, thirdStream).build());
      scenario.runFor(Scenario.STEP_NANOS);
      assertThat(healthy).as("commit %d", index).isCompleted();
    }

    scenario.network.heal();
    participant.start();
    blocked.forEach(cluster::waitFor);
    assertThat(scenario.readTexts(sender)).hasSameSizeAs(blocked);
  }

  @Test
  void transactionsInDoubtLeaveLeaderMemoryToOtherStreams() {
    scenario.holdMessages(participant, coordinator);
    for (var node : List.of(coordinator, thirdLeader, gateway)) {
      TandemClient submitter = scenario.connectClient(node);
      for (int index = 0; index < 1000; index++) {
        String stream = scenario.findStream(coordinator, "agent" + blocked.size() + "-");
        submitBlocked(submitter, appendToAll("", stream, scenario.findStream(participant, stream)));
      }
    }
    cluster.waitUntil(
        "a full leader", () -> scenario.getCount("commit.refused_by_leader.OVERLOADED") > 0);
    scenario.runFor(5 * SECOND);
    participant.kill();
    scenario.runFor(10 * SECOND);

    scenario.commit(otherClient, appendToAll("", sender, thirdStream));

    scenario.network.heal();
    participant.start();
    blocked.forEach(cluster::waitFor);
  }

  private void submitBlocked(TandemClient submitter, Transaction.Builder builder) {
    blockedTransactions.add(builder.build());
    blocked.add(submitter.commit(blockedTransactions.getLast(), Duration.ofMinutes(2)));
  }

  private void commitBlockedAgain(TandemClient submitter) {
    blockedTransactions.stream().map(submitter::commit).toList().forEach(cluster::waitFor);
  }

  private TandemClient connectWithBuffer(int bufferBytes) {
    TandemClient added =
        cluster
            .addClient(
                builder ->
                    builder
                        .servers(gateway.getAddress())
                        .pinGateway(true)
                        .submissionBufferBytes(bufferBytes))
            .client();
    cluster.waitFor(added.whenConnected());
    return added;
  }
}
