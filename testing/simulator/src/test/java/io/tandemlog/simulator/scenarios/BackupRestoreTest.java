package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.schema.BackupManifest;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.backup.BackupTarget;
import io.tandemlog.backup.BackupVerifier;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Compression;
import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.BackupRoute;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.security.Tokens;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.runtime.SimulatedHost;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupRestoreTest extends BackupFixture {
  private final Scenario restored = SteppedOperator.startEmptyCluster(scenario);
  private final SteppedOperator steps = new SteppedOperator(restored, true);
  private final TandemClient newClient = restored.connectClient();

  @Test
  void streamsKeepTheirStateAndContinueAfterARestart() {
    cluster.waitFor(client.trim(STREAMS.get(0), 5));
    cluster.waitFor(client.trim(STREAMS.get(1), 20));
    cluster.waitFor(client.delete(STREAMS.get(2)));
    scenario.commit(
        client,
        appendToAll("", "other")
            .setCursor(STREAMS.get(3), "a", -1)
            .setCursor("only-cursor", "b", 7));
    BackupManifest backup = steps.runToEnd(startRestore());
    restored.cluster.getNodes().forEach(restored::restartNode);

    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
    assertThat(cluster.waitFor(newClient.stat("only-cursor")).cursors()).isEqualTo(Map.of("b", 7L));
    CommitResult next =
        restored.commit(newClient, appendToAll("new", STREAMS.get(0), STREAMS.get(1)));
    assertThat(next.getOffsets()).containsExactly(20, 20);
    assertThat(next.getTimestamp()).isGreaterThan(backup.getTimestamp());
    assertThat(
            restored
                .awaitError(newClient.commit(appendToAll("", STREAMS.get(2)).build()))
                .getCode())
        .isEqualTo(ErrorCode.STREAM_DELETED);
  }

  @Test
  void compressedRecordsOfAClusterThatIgnoredKeysAreRestoredByTheirKey() {
    cluster.replaceHashRule(HashRule.PLACEMENT_KEY, HashRule.WHOLE_NAME);
    scenario.runFor(SECOND);
    String[] streams = STREAMS.stream().map(name -> "{key}/" + name).toArray(String[]::new);
    String text = "x".repeat(20 * RECORD_BYTES);
    Transaction.Builder transaction = appendToAll(text, streams).idempotencyKey("keyed");
    scenario.commit(
        cluster.addClient(builder -> builder.compression(Compression.ZSTD)).client(), transaction);
    BackupManifest backup = steps.runToEnd(startRestore());

    assertThat(BackupTarget.sumRecords(backup).getRecordBytes()).isLessThan(22 * ROUND_BYTES);
    PartitionMap oldPartitions = cluster.getNode(0).getNode().getClusterView(0).getPartitions();
    assertThat(
            Arrays.stream(streams)
                .map(name -> oldPartitions.getPartitionId(name.getBytes(UTF_8)))
                .distinct())
        .hasSize(3);
    assertThat(Arrays.stream(streams).map(restored.cluster::getPartitionId).distinct()).hasSize(1);
    assertThat(restored.readTexts(streams)).hasSize(streams.length).containsOnly(text);
    assertThat(restored.commit(newClient, transaction).isDuplicate()).isTrue();
  }

  @Test
  void backupWaitsForTheHashRuleOfAnUpgradedCluster() {
    cluster.replaceHashRule(HashRule.PLACEMENT_KEY, HashRule.WHOLE_NAME);
    scenario.runFor(SECOND);
    List<Transaction.Builder> transactions =
        STREAMS.stream()
            .map(name -> appendToAll("", "{key}/" + name).idempotencyKey("key"))
            .toList();
    transactions.forEach(transaction -> scenario.commit(client, transaction));
    cluster.replaceHashRule(HashRule.WHOLE_NAME, HashRule.UNDECIDED);
    cluster.waitUntil(
        "the undecided rule", () -> listHashRules().equals(List.of(HashRule.UNDECIDED)));
    steps.runToEnd(startRestore());

    assertThat(transactions)
        .allMatch(transaction -> restored.commit(newClient, transaction).isDuplicate());
  }

  @Test
  void newRecordsSortAfterThoseOfAClusterWhoseTimeWasAhead() {
    cluster
        .getNode(0)
        .getNode()
        .getClusterView(0)
        .raiseClusterTime(SimulatedHost.START_WALL_MICROS + TimeUnit.DAYS.toMicros(30));
    scenario.runFor(5 * SECOND);
    long timestamp =
        scenario.commit(scenario.connectClient(), appendToAll("future", "a")).getTimestamp();
    steps.runToEnd(startRestore());

    assertThat(restored.commit(newClient, appendToAll("next", "a")).getTimestamp())
        .isGreaterThan(timestamp);
  }

  @Test
  void halfRestoredClusterServesNothingUntilTheRestoreIsRepeated() {
    FollowEvents events = new FollowEvents();
    newClient.follow(STREAMS.getFirst(), 0, events);
    var _ = startRestore();
    steps.runUntil(
        (_, request) -> request.getImportObject().getObject().getName().contains("keys"));
    steps.operator.kill();
    restored.restartNode(restored.findLeader("unused"));
    restored.runFor(5 * SECOND);
    TandemClient writer = restored.connectClient();

    for (CompletableFuture<?> call :
        List.of(
            newClient.stat(STREAMS.getFirst()),
            newClient.stat("unused"),
            newClient.listStreams("", "", 10),
            newClient.readAll(STREAMS, Position.earliest()),
            newClient.trim(STREAMS.getFirst(), 1),
            writer.commit(appendToAll("", "unused").build(), Duration.ofSeconds(1)))) {
      assertThat(restored.awaitError(call)).hasMessageContaining("a backup is being restored");
    }
    // A transaction that is in flight at its timeout may be retried, and commit after the restore.
    writer.abort();
    assertThat(events.texts).isEmpty();
    assertThat(cluster.waitFor(newClient.admin("status", "{}")))
        .contains("\"unavailable\"", "an unfinished restore of a backup", "tandem backup restore");

    cluster.waitFor(new SteppedOperator(restored, false).operator.restoreBackup(1));
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
    cluster.waitUntil("the follow's records", () -> events.texts.size() == 20);
    assertThat(cluster.waitFor(newClient.admin("status", "{}"))).doesNotContain("restore of a");
  }

  @Test
  void restoreThatWasInterruptedInItsLastStepIsCompletedWithoutData() {
    var _ = startRestore();
    steps.runUntil(
        (id, request) ->
            id == 3 && request.getSetRestoreStage() == RestoreStage.RESTORE_STAGE_FINISHED);
    steps.operator.kill();
    SteppedOperator repeat = new SteppedOperator(restored, true);
    repeat.runToEnd(repeat.operator.restoreBackup(1));

    assertThat(repeat.sentRequests).noneMatch(BackupRequest::hasImportObject);
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
    assertFails(repeat.operator.restoreBackup(1), "restored into it completely");
  }

  @Test
  void lateCopiesOfTheRequestsChangeNothing() {
    scenario.commit(client, appendToAll("", "other").setCursor("only-cursor", "a", 1));
    steps.runToEnd(startRestore());
    restored.commit(newClient, appendToAll("", "other").setCursor("only-cursor", "a", 2));

    for (BackupRequest request : steps.sentRequests) {
      BackupRoute route =
          new BackupRoute(restored.cluster.getPartitionId("only-cursor"), BackupRoute.LEADER);
      cluster.waitFor(
          newClient.sendBackupRequest(route, request.toByteArray()).handle((_, _) -> true));
    }

    assertThat(cluster.waitFor(newClient.stat("only-cursor")).cursors()).isEqualTo(Map.of("a", 2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clusterWithARecordIsRefusedAndKeepsServing(boolean isWrittenAfterTheCheck) {
    var restore = startRestore();
    steps.runUntil(
        (_, request) ->
            isWrittenAfterTheCheck ? request.hasSetRestoreStage() : request.hasReadRestore());
    restored.commit(newClient, appendToAll("own", STREAMS.getFirst()));
    steps.releaseRequests();

    assertFails(restore, "the cluster is not empty");
    assertThat(restored.readTexts(STREAMS.toArray(String[]::new))).containsExactly("own");
    assertThat(cluster.waitFor(newClient.listStreams("", "", 10))).hasSize(1);
  }

  @Test
  void missingObjectIsReportedBeforeAnyChange() {
    createBackup();
    store.deleteObject(findRecordObject());

    assertFails(steps.operator.restoreBackup(1), "is missing");
    assertThat(steps.sentRequests).isEmpty();
  }

  @Test
  void damagedObjectEndsTheRestoreAndNoOtherBackupCanCompleteIt() {
    createBackup();
    createBackup();
    store.damageObject(findRecordObject());

    assertFails(steps.operator.restoreBackup(1), findRecordObject());
    assertFails(newClient.stat(STREAMS), "a backup is being restored");
    assertFails(steps.operator.restoreBackup(2), "another backup");
  }

  @Test
  void retentionRulesAreRestoredAndExpireOldRecords() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"s-1\"}"));
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"s-\",\"max_age_s\":30}"));
    cluster.waitFor(newClient.admin("retention", "{\"prefix\":\"\",\"max_age_s\":1}"));
    assertFails(startRestore(), "a retention rule for \"\" that the backup lacks");
    cluster.waitFor(newClient.admin("retention", "{\"prefix\":\"\",\"remove\":true}"));
    steps.runToEnd(steps.operator.restoreBackup(1));

    assertThat(cluster.waitFor(newClient.admin("retention", "{}")))
        .isEqualTo(cluster.waitFor(client.admin("retention", "{}")));
    assertThat(restored.readTexts("s-0")).hasSize(20);
    restored.runFor(80 * SECOND);
    assertThat(restored.readTexts("s-0")).isEmpty();
    assertThat(restored.readTexts("s-1")).hasSize(20);
  }

  @Test
  void quotasAreRestoredAndCountTheRestoredRecords() {
    cluster.waitFor(
        client.admin("quota", "{\"prefix\":\"s-\",\"record_rate\":7,\"max_stored\":100}"));
    steps.runToEnd(startRestore());
    restored.runFor(10 * SECOND);

    assertThat(cluster.waitFor(newClient.admin("quota", "{}")))
        .contains("\"prefix\":\"s-\",\"write_rate\":0,\"record_rate\":7,\"max_stored\":100,");
    assertThat(restored.awaitError(newClient.commit(Scenario.appendToAll("x", "s-0").build())))
        .hasMessageContaining("quota of 100 stored bytes");
  }

  @Test
  void keysOutliveAShorterWindowOfTheNewCluster() {
    cluster.waitFor(
        newClient.admin("windows", "{\"key_window_ms\":5000,\"retry_window_ms\":2000}"));
    steps.runToEnd(startRestore());
    restored.runFor(100 * SECOND);

    assertThat(restored.commit(newClient, createRound(0)).isDuplicate()).isTrue();
  }

  @Test
  void positionsAndTokensOfTheOldClusterAreRefused() {
    cluster.waitFor(
        client.admin(
            "token.create",
            "{\"name\":\"reader\",\"sha256\":\"%s\",\"grants\":[\"read:\"]}"
                .formatted(Tokens.hashToken(Tokens.PREFIX + "a"))));
    TandemClient reader = scenario.connectClient(cluster.getNode(0), Tokens.PREFIX + "a");
    Position position =
        cluster
            .waitFor(reader.readAll(List.of("s-0"), Position.earliest()))
            .getFirst()
            .getNextPosition();
    assertFails(
        reader.sendBackupRequest(new BackupRoute(0, BackupRoute.LEADER), new byte[0]),
        "has no admin right");
    steps.runToEnd(startRestore());

    FollowEvents events = FollowEvents.followStream(newClient, "s-0", position);
    cluster.waitUntil("the end of the follow", () -> events.error != null);
    assertThat(events.error.getCode()).isEqualTo(ErrorCode.HISTORY_CHANGED);
    assertThat(
            restored
                .awaitError(
                    restored
                        .addPinnedClient(restored.cluster.getNode(0), Tokens.PREFIX + "a")
                        .whenConnected())
                .getCode())
        .isEqualTo(ErrorCode.UNAUTHENTICATED);
  }

  private CompletableFuture<BackupManifest> startRestore() {
    return steps.operator.restoreBackup(createBackup().manifest().getNumber());
  }

  private List<HashRule> listHashRules() {
    return cluster.getNodes().stream()
        .map(node -> node.getNode().getClusterView(0).getPartitions().getHashRule())
        .distinct()
        .toList();
  }

  private void assertFails(CompletableFuture<?> operation, String expectedText) {
    cluster.waitUntil("the failure", operation::isDone);
    assertThat(operation.exceptionNow()).hasMessageContaining(expectedText);
  }

  @Test
  void ruleOfTheNewClusterTrimsNothingBeforeItsExemptionIsRestored() {
    String rule = "{\"prefix\":\"s-\",\"max_stream_bytes\":5000}";
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"s-1\"}"));
    cluster.waitFor(client.admin("retention", rule));
    cluster.waitFor(newClient.admin("retention", rule));
    var restore = startRestore();
    steps.runUntil((_, request) -> request.hasImportObject());
    steps.runUntil((_, request) -> request.hasReadRestore());
    restored.runFor(100 * SECOND);
    steps.runToEnd(restore);

    assertThat(restored.readTexts("s-1")).hasSize(20);
  }

  @Test
  void backupFromBeforeARestoreHidesNoRestoredKey() {
    int number = createBackup().manifest().getNumber();
    BackupTarget newTarget = new BackupTarget(new MemoryObjectStore(1));
    BackupOperator operator = new BackupOperator(restored.cluster, newTarget);
    cluster.waitFor(operator.createBackup());
    steps.runToEnd(steps.operator.restoreBackup(number));
    BackupManifest second = cluster.waitFor(operator.createBackup()).manifest();

    assertThat(BackupVerifier.findProblems(newTarget, second, Runnable::run, (_, _) -> {}))
        .isEmpty();
    Scenario third = SteppedOperator.startEmptyCluster(scenario);
    cluster.waitFor(new BackupOperator(third.cluster, newTarget).restoreBackup(second.getNumber()));
    assertThat(third.commit(third.connectClient(), createRound(0)).isDuplicate()).isTrue();
  }

  @Test
  void backupThatHasPinnedAPartitionBeforeARestoreStartsAgain() {
    BackupTarget sourceTarget = new BackupTarget(new MemoryObjectStore(1));
    cluster.waitFor(new BackupOperator(cluster, sourceTarget).createBackup());
    int pinnedId = restored.cluster.getPartitionId(STREAMS.getFirst());
    var backup = steps.operator.createBackup();
    steps.runUntil((id, request) -> id != pinnedId && request.hasPinCheckpoint());
    restored.runFor(SECOND);
    cluster.waitFor(new BackupOperator(restored.cluster, sourceTarget).restoreBackup(1));

    assertRestoresCurrentState(steps.runToEnd(backup));
  }

  @Test
  void recordsThatWereRemovedAfterAnEarlierBackupReachNoLog() {
    scenario.commit(
        client,
        Transaction.builder()
            .append("trimmed", "<removed>")
            .append("trimmed", "<kept>")
            .append("deleted", "<removed>"));
    createBackup();
    cluster.waitFor(client.trim("trimmed", 1));
    cluster.waitFor(client.delete("deleted"));
    steps.runToEnd(startRestore());

    assertThat(
            restored.cluster.getNodes().stream()
                .flatMap(node -> LogContents.read(node.getDisk().getStorage()).records().stream()))
        .anyMatch(record -> record.containsText("<kept>"))
        .noneMatch(record -> record.containsText("<removed>"));
  }
}
