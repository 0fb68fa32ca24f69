package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions, trims and deletes between the phases that fix a backup's timestamp. */
class BackupTimestampTest extends TwoPartitionFixture {
  private final SteppedOperator steps =
      new SteppedOperator(
          scenario,
          true,
          cluster.addClient(builder -> builder.servers(gateway.getAddress()).pinGateway(true)));

  @Test
  void transactionAfterTheTimestampLeavesNoRecordCursorOrKey() {
    scenario.commit(client, createExchange(1));
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    scenario.commit(client, createExchange(2));
    steps.runUntil((_, request) -> request.hasSealPin());
    scenario.commit(client, createExchange(3));
    scenario.runFor(Scenario.STEP_NANOS);

    Scenario restored = finishAndRestore(backup);

    assertHasExchanges(restored, 2);
    assertThat(restored.commit(restored.connectClient(), createExchange(3)).isDuplicate())
        .isFalse();
  }

  /** The participant has published, and the coordinator does not know the outcome. */
  @Test
  void backupWaitsForTheOtherHalfOfAVisibleTransaction() {
    assertBackupWaitsForLink(participant, coordinator, createExchange(1));
  }

  /** The coordinator has published, and cannot log the key without the participant's offset. */
  @Test
  void backupWaitsForTheKeyOfAPublishedTransaction() {
    assertBackupWaitsForLink(coordinator, participant, createExchange(1).append(thirdStream, "1"));
  }

  @Test
  void acknowledgedTransactionIsIncludedAlthoughItsRowsAreNotLogged() {
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    scenario.commit(client, appendToAll("1", sender, receiver));

    assertThat(finishAndRestore(backup).readTexts(sender, receiver)).containsExactly("1", "1");
  }

  /**
   * An application copies a record, and then removes the original. The backup needs one of them.
   */
  @Test
  void trimsAndDeletesAfterTheCheckpointAreLeftOut() {
    scenario.commit(client, createExchange(1));
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasSealPin());
    scenario.commit(client, appendToAll("copy", thirdStream));
    cluster.waitFor(client.trim(sender, 1));
    cluster.waitFor(client.delete(receiver));

    Scenario restored = finishAndRestore(backup);

    assertThat(restored.readTexts(thirdStream)).isEmpty();
    assertHasExchanges(restored, 1);
  }

  @Test
  void transactionComesWithTheTrimsAndDeletesThatItsClientHasFinished() {
    scenario.commit(client, createExchange(1));
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    cluster.waitFor(client.trim(sender, 1));
    cluster.waitFor(client.delete(receiver));
    scenario.commit(client, appendToAll("erased", thirdStream));

    Scenario restored = finishAndRestore(backup);

    assertThat(restored.readTexts(sender, thirdStream)).containsExactly("erased");
    assertThat(
            restored
                .awaitError(restored.connectClient().commit(appendToAll("", receiver).build()))
                .getCode())
        .isEqualTo(ErrorCode.STREAM_DELETED);
  }

  /** The trim's client has not seen the copy, whose partition has reported its clock already. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void trimBetweenTwoClockReadsNeverComesWithoutAnEarlierCopy(int delaySeconds) {
    scenario.commit(client, createExchange(1));
    int trimmedId = cluster.getPartitionId(sender);
    int[] readCount = {0};
    var backup = steps.operator.createBackup();
    steps.runUntil(
        (id, request) -> request.hasReadClock() && id == trimmedId && ++readCount[0] == 2);
    scenario.commit(otherClient, appendToAll("copy", receiver));
    scenario.runFor(delaySeconds * SECOND);
    var trim = client.trim(sender, 1);
    scenario.runFor(Scenario.STEP_NANOS);

    assertThat(trim.isDone()).isEqualTo(delaySeconds > 0);
    Scenario restored = finishAndRestore(backup);
    assertThat(restored.readTexts(sender)).hasSize(delaySeconds > 0 ? 0 : 1);
    assertThat(restored.readTexts(sender, receiver)).hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  void trimInALateCheckpointComesWithTheTransactionsBeforeIt() {
    scenario.commit(client, createExchange(1));
    var backup = steps.operator.createBackup();
    steps.runUntil(
        (id, request) -> request.hasPinCheckpoint() && id == cluster.getPartitionId(sender));
    scenario.commit(otherClient, appendToAll("copy", thirdStream));
    cluster.waitFor(client.trim(sender, 1));

    assertThat(steps.sentRequests).noneMatch(BackupRequest::hasReadClock);
    assertThat(finishAndRestore(backup).readTexts(sender, thirdStream)).containsExactly("copy");
  }

  private void assertBackupWaitsForLink(
      SimulatedNode source, SimulatedNode destination, Transaction.Builder transaction) {
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasReadClock());
    scenario.holdMessages(source, destination);
    CompletableFuture<CommitResult> commit = startCommit(client, transaction);
    steps.releaseRequests();
    scenario.runFor(2 * Scenario.STEP_NANOS);
    assertThat(steps.sentRequests)
        .anyMatch(BackupRequest::hasSealPin)
        .noneMatch(BackupRequest::hasExportObject);
    scenario.network.heal();

    Scenario restored = finishAndRestore(backup);

    assertThat(restored.readTexts(sender, receiver)).containsExactly("1", "1");
    CommitResult repeated = restored.commit(restored.connectClient(), transaction);
    assertThat(repeated.isDuplicate()).isTrue();
    assertThat(repeated.getTimestamp()).isEqualTo(cluster.waitFor(commit).getTimestamp());
  }

  private void assertHasExchanges(Scenario restored, long count) {
    TandemClient reader = restored.connectClient();
    for (String stream : List.of(sender, receiver)) {
      assertThat(restored.readTexts(stream))
          .isEqualTo(LongStream.rangeClosed(1, count).mapToObj(Long::toString).toList());
    }
    assertThat(cluster.waitFor(reader.stat(receiver)).cursors()).isEqualTo(Map.of("last", count));
    assertThat(restored.commit(reader, createExchange(count)).isDuplicate()).isTrue();
  }

  private Scenario finishAndRestore(CompletableFuture<BackupCreation.Result> backup) {
    return SteppedOperator.restoreIntoNewCluster(scenario, steps.runToEnd(backup));
  }

  private Transaction.Builder createExchange(long number) {
    return appendToAll(Long.toString(number), sender, receiver)
        .setCursor(receiver, "last", number)
        .idempotencyKey("key-" + number);
  }
}
