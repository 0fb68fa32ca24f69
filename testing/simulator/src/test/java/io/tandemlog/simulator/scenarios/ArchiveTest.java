package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveTest extends ArchiveFixture {
  private static final long QUOTA_BYTES = 1 << 20;

  @Test
  void readsAndPositionsDoNotChange() {
    appendRounds(20);
    List<Object> before = BackupFixture.describeStreams(scenario);
    StreamRecord seen = cluster.waitFor(client.readAll(List.of("s-1"), Position.earliest())).get(7);

    startArchiving();
    awaitArchiving(scenario);

    assertThat(BackupFixture.describeStreams(scenario)).isEqualTo(before);
    assertThat(scenario.getCount("follow.fetch_from_archive")).isPositive();
    assertThat(
            Scenario.getTexts(
                cluster.waitFor(
                    client.readAll(List.of("s-1"), Position.time(seen.getTimestamp())))))
        .isEqualTo(listTexts("s-1", 7));
    FollowEvents follow = FollowEvents.followStream(client, "s-1", seen.getNextPosition());
    appendRounds(2);
    follow.awaitTexts(scenario, listTexts("s-1", 8));
  }

  @Test
  void onlyOldRecordsOfTheRulesStreamsAreArchived() {
    setRule("s-1", "\"max_age_s\":0");
    setRule("s-", "\"archive_after_s\":20");
    appendRounds(1);
    scenario.runFor(15 * SECOND);
    assertThat(listRecordObjects()).isEmpty();

    appendRounds(1);
    scenario.runFor(10 * SECOND);

    assertThat(readAllObjects()).contains("<s-0@0>", "<s-9@0>").doesNotContain("@1>", "<s-1");
  }

  @Test
  void clusterKeepsFiveTimesItsQuotaThroughAnOutageALeadersDeathAndAWipe() {
    AtomicBoolean killsUploader = new AtomicBoolean();
    for (SimulatedNode node : cluster.getNodes()) {
      Runnable kill = () -> scenario.restartNode(node);
      restartWithArchive(
          node,
          interceptUploads(
              () -> {
                if (killsUploader.getAndSet(false)) {
                  cluster.getScheduler().schedule(0, kill);
                }
              }));
      limitToQuota(node);
    }
    startArchiving();
    long roundCount = 5 * 2 * QUOTA_BYTES / BackupFixture.ROUND_BYTES;

    for (int round = 0; round < roundCount; round++) {
      store.setFailurePercent(round >= 100 && round < 130 ? 100 : 0);
      killsUploader.compareAndSet(false, round == 300);
      if (round == 500) {
        cluster.getNode(1).wipe();
        cluster.getNode(1).start();
      }
      appendRounds(1);
      scenario.runFor(100 * MILLISECOND);
    }

    assertThat(killsUploader).isFalse();
    assertThat(scenario.getCount("archive.store_failed")).isPositive();
    assertTexts(scenario, STREAMS);
    cluster.waitUntilReplicated();
    scenario.runFor(SWEEPS_NANOS);
    assertExactObjectsAfterSweeps();
  }

  @Test
  void disksThatAnOutageHasFilledTakeWritesAgain() {
    cluster.getNodes().forEach(this::limitToQuota);
    startArchiving();
    store.setFailurePercent(100);
    CompletableFuture<CommitResult> commit;
    do {
      commit = client.commit(appendToAll(PADDING.repeat(20), "s-large").build());
      scenario.runFor(SECOND);
    } while (commit.isDone());
    scenario.runFor(5 * SECOND);
    assertThat(commit).isNotDone();

    store.setFailurePercent(0);

    assertThat(cluster.waitFor(commit).getOffset(0) + 1)
        .isEqualTo(scenario.readTexts("s-large").size());
  }

  @Test
  void statusWarnsOfAFailingArchiveUntilItsRequestsSucceed() {
    startArchiving();
    store.setFailurePercent(100);
    appendRounds(1);
    scenario.runFor(90 * SECOND);
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("requests to the archive fail", "\"archive_error\":\"");

    store.setFailurePercent(0);
    scenario.runFor(20 * SECOND);

    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .doesNotContain("requests to the archive fail", "\"archive_error\":\"");
  }

  @Test
  void rebuiltReplicaServesArchivedRecords() {
    archiveRounds(20);
    scenario.runFor(5 * SECOND);
    SimulatedNode node = cluster.getNode(0);

    node.wipe();
    node.start();
    scenario.runFor(5 * SECOND);
    cluster.waitUntilReplicated();
    cluster.waitUntil(
        "a leadership",
        () -> STREAMS.stream().anyMatch(stream -> node.equals(scenario.findLeader(stream))));

    assertThat(node.getDisk().getStorage().getLog().getEndPosition())
        .isLessThan(10 * BackupFixture.ROUND_BYTES);
    assertTexts(scenario, STREAMS);
  }

  @Test
  void hangingStoreDelaysOnlyArchivedRecords() {
    archiveRounds(5);
    scenario.commit(client, appendToAll("local", "other"));
    scenario.network.setTransferDelayNanos(40 * SECOND);
    List<FollowEvents> follows =
        STREAMS.stream()
            .map(stream -> FollowEvents.followStream(client, stream, Position.earliest()))
            .toList();
    scenario.runFor(5 * SECOND);

    long startNanos = scenario.getNanos();
    appendRounds(1);
    cluster.waitFor(client.trim("s-0", 3));
    assertThat(
            Scenario.getTexts(
                cluster.waitFor(client.readAll(List.of("other"), Position.earliest()))))
        .containsExactly("local");
    assertThat(scenario.getNanos() - startNanos).isLessThan(2 * SECOND);

    scenario.network.setTransferDelayNanos(0);
    follows.get(1).awaitTexts(scenario, listTexts("s-1", 0));
  }

  @Test
  void damagedRecordEndsItsFollow() {
    archiveRounds(5);
    store
        .listObjects(cluster.getIdentity().toString())
        .forEach(
            (name, size) -> {
              String content =
                  new String(
                      store.readRange(name, 0, size.intValue()), StandardCharsets.ISO_8859_1);
              store.putObject(
                  name,
                  content.replace("<s-2@3>", "<s-2@4>").getBytes(StandardCharsets.ISO_8859_1));
            });

    FollowEvents follow = FollowEvents.followStream(client, "s-2", Position.earliest());
    cluster.waitUntil("the follow's end", () -> follow.error != null);

    assertThat(follow.error.getCode()).isEqualTo(ErrorCode.RECORD_DAMAGED);
    assertThat(follow.texts).isEqualTo(listTexts("s-2", 0).subList(0, 3));
    assertTexts(scenario, List.of("s-3"));
  }

  @Test
  void nodesThatDoNotShareTheStoreKeepTheirRecords() {
    restartWithArchive(cluster.getNode(1), new MemoryObjectStore(1));
    restartWithArchive(cluster.getNode(2), null);
    scenario.runFor(10 * SECOND);
    appendRounds(20);
    cluster.waitFor(
        scenario
            .connectClient(cluster.getNode(0))
            .admin("retention", "{\"prefix\":\"\",\"archive_after_s\":1}"));
    scenario.runFor(SWEEPS_NANOS);

    store.setFailurePercent(100);
    cluster.getNode(0).kill();

    assertTexts(scenario, STREAMS);
  }

  @Test
  void ruleNeedsTheSetting() {
    restartWithArchive(cluster.getNode(0), null);

    assertThat(
            scenario.awaitError(
                scenario
                    .connectClient(cluster.getNode(0))
                    .admin("retention", "{\"prefix\":\"\",\"archive_after_s\":1}")))
        .hasMessageContaining("archive-url");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupHasArchivedRecords(boolean hasArchive) {
    archiveRounds(20);
    appendRounds(2);
    scenario.commit(
        client, Transaction.builder().setMetadata("s-3", Map.of("a", "b")).close("s-3"));
    BackupCreation.Result backup =
        cluster.waitFor(new SteppedOperator(scenario, false).operator.createBackup());
    listRecordObjects().forEach(store::deleteObject);
    Scenario restored =
        SteppedOperator.startEmptyCluster(scenario, Scenario::shortenCheckpointInterval);
    if (!hasArchive) {
      restored.cluster.getNodes().forEach(node -> node.getHost().setArchive(null));
      restored.cluster.getNodes().forEach(restored::restartNode);
    }

    SteppedOperator steps = new SteppedOperator(restored, false);
    var restore = steps.operator.restoreBackup(backup.manifest().getNumber());
    steps.runUntil(
        (_, request) -> request.getSetRestoreStage() == RestoreStage.RESTORE_STAGE_FINISHED);
    restored.runFor(40 * SECOND);
    assertThat(new ArchiveContents(restored.cluster).getLocalRecordCount() == 0)
        .isEqualTo(hasArchive);
    steps.runToEnd(restore);

    assertTexts(restored, STREAMS);
    assertThat(cluster.waitFor(restored.connectClient().stat(STREAMS)))
        .isEqualTo(cluster.waitFor(client.stat(STREAMS)));
  }

  /** The quota is what the log may use above its reserve, which has the same size. */
  private void limitToQuota(SimulatedNode node) {
    node.getDisk().limitFreeBytes(2 * QUOTA_BYTES);
  }
}
