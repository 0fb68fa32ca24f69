package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.client.TandemException;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.BackupOperator;
import io.tandemlog.simulator.runtime.SimulatedHost;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Backups and restores of a cluster with an archive. */
class ArchiveBackupTest extends ArchiveFixture {
  private final SteppedOperator steps = new SteppedOperator(scenario, false);

  @Test
  void restoreArchivesRecordsThatAreOlderThanALongAge() {
    appendRounds(20);
    cluster
        .getNode(0)
        .getNode()
        .getClusterView(0)
        .raiseClusterTime(SimulatedHost.START_WALL_MICROS + TimeUnit.DAYS.toMicros(3));
    scenario.runFor(5 * SECOND);
    setRule("s-", "\"archive_after_s\":86400");
    steps.runToEnd(steps.operator.createBackup());
    Scenario restored = SteppedOperator.startEmptyCluster(scenario);
    SteppedOperator restorer = new SteppedOperator(restored, false);
    var restore = restorer.operator.restoreBackup(1);
    restorer.runUntil((_, request) -> request.hasImportObject());
    restored.runFor(20 * SECOND);
    restorer.runUntil(
        (_, request) -> request.getSetRestoreStage() == RestoreStage.RESTORE_STAGE_FINISHED);
    restored.runFor(80 * SECOND);

    assertThat(new ArchiveContents(restored.cluster).getLocalRecordCount()).isZero();
    restorer.runToEnd(restore);
    assertTexts(restored, STREAMS);
  }

  /** An export of streams stalls in its upload, and one of records in its read of the archive. */
  @ParameterizedTest
  @EnumSource(names = {"OBJECT_KIND_STREAMS", "OBJECT_KIND_RECORDS"})
  void stalledExportOfAnEndedBackupDelaysNoSweep(ObjectKind kind) {
    archiveRounds(3);
    var _ = steps.operator.createBackup();
    steps.runUntil(
        (_, request) ->
            request.hasExportObject()
                && request.getExportObject().getKind() == kind
                && !request.getExportObject().getIsPlan());
    scenario.network.setTransferDelayNanos(TimeUnit.HOURS.toNanos(1));
    steps.releaseRequests();
    scenario.runFor(SECOND / 20);
    scenario.network.setTransferDelayNanos(0);
    steps.operator.kill();
    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(60 * SECOND + 2 * SWEEPS_NANOS);

    assertThat(new ArchiveContents(cluster).listOwnObjects()).isEmpty();
  }

  @Test
  void damagedArchivedRecordEndsTheBackupAtOnce() {
    archiveRounds(3);
    store
        .listObjects(cluster.getIdentity().toString())
        .forEach(
            (name, size) -> {
              String content = new String(store.readRange(name, 0, size.intValue()), ISO_8859_1);
              store.putObject(name, content.replace("<s-3@1>", "<s-3@?>").getBytes(ISO_8859_1));
            });
    long startNanos = scenario.getNanos();
    TandemException error = scenario.awaitError(steps.operator.createBackup());

    assertThat(error.getCode()).isEqualTo(ErrorCode.RECORD_DAMAGED);
    assertThat(error).hasMessageContaining("offset 1 of stream \"s-3\" is damaged in the archive");
    assertThat(scenario.getNanos() - startNanos).isLessThan(10 * SECOND);
  }

  @Test
  void streamsInMoreObjectsThanParallelReadsAreRestored() {
    for (int i = 0; i < 40; i++) {
      archiveRounds(1);
    }
    BackupCreation.Result backup =
        cluster.waitFor(new BackupOperator(cluster, false, 1 << 20).createBackup());

    assertTexts(SteppedOperator.restoreIntoNewCluster(scenario, backup), STREAMS);
  }
}
