package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.schema.BackupRequest;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ObjectReference;
import io.tandemlog.archive.schema.PartitionBackup;
import io.tandemlog.archive.schema.RestoreStage;
import io.tandemlog.backup.BackupCreation;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BackupSplitTest extends BackupFixture {
  @ParameterizedTest
  @EnumSource(names = {"PIN_CHECKPOINT", "READ_CLOCK", "SEAL_PIN", "EXPORT_OBJECT"})
  void backupContinuesWithTheChildrenOfASplit(BackupRequest.CallCase step) {
    SteppedOperator steps = new SteppedOperator(scenario, true);
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.getCallCase() == step);
    splitPartition(scenario, 0);
    appendRounds(1);
    BackupCreation.Result result = steps.runToEnd(backup);

    assertThat(result.manifest().getPartitionsList())
        .extracting(PartitionBackup::getPartitionId)
        .containsExactly(1, 2, 3, 4);
    assertRestoresCurrentState(result);
  }

  @Test
  void backupAfterASplitCopiesOnlyTheParentsRecordsAgain() {
    int senderPartitionId = cluster.getPartitionId(STREAMS.getFirst());
    long parentBytes =
        createBackup().manifest().getPartitions(senderPartitionId).getTotals().getRecordBytes();
    splitPartition(scenario, senderPartitionId);
    BackupCreation.Result second = createBackup();

    assertThat(second.addedBytes()).isBetween(parentBytes, parentBytes + ROUND_BYTES);
    assertThat(target.pruneBackups(1)).isGreaterThan(parentBytes);
    assertThat(
            second.manifest().getPartitionsList().stream()
                .flatMap(partition -> partition.getKeyObjectsList().stream())
                .flatMap(object -> readBlocks(object).stream())
                .mapToInt(Block::getKeysCount)
                .sum())
        .isEqualTo(20);
    Scenario restored = assertRestoresCurrentState(second);
    assertThat(restored.commit(restored.connectClient(), createRound(0)).isDuplicate()).isTrue();
  }

  @Test
  void objectsOfAnotherRangeWithTheSameIdAreNotReused() {
    appendToPartition(1, 100);
    scenario.runFor(SECOND);
    // Without a reboot, the children continue the timeline that the copies have.
    List<MemoryStorage> disks = copyDisks();
    splitPartition(scenario, 0);
    createBackup();
    revertDisks(disks);
    splitPartition(scenario, 1);

    assertRestoresCurrentState(createBackup());
  }

  @Test
  void splitWaitsForARunningRestore() {
    Scenario restored = SteppedOperator.startEmptyCluster(scenario);
    SteppedOperator steps = new SteppedOperator(restored, true);
    var restore = steps.operator.restoreBackup(createBackup().manifest().getNumber());
    steps.runUntil(
        (_, request) -> request.getSetRestoreStage() == RestoreStage.RESTORE_STAGE_FINISHED);
    int partitionId = restored.cluster.getPartitionId(STREAMS.getFirst());
    startSplit(restored, partitionId);
    restored.runFor(10 * SECOND);

    assertThat(cluster.waitFor(restored.connectClient().admin("status", "{}")))
        .contains("waits for the end of the restore");
    steps.runToEnd(restore);
    awaitSplit(restored, partitionId);
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
  }

  @Test
  void restoreContinuesAfterSplitsAtItsStartAndEnd() {
    Scenario restored = SteppedOperator.startEmptyCluster(scenario);
    SteppedOperator steps = new SteppedOperator(restored, true);
    var restore = steps.operator.restoreBackup(createBackup().manifest().getNumber());
    steps.runUntil((_, request) -> request.hasSetRestoreStage());
    splitPartition(restored, 0);
    int partitionId = restored.cluster.getPartitionId(STREAMS.getFirst());
    steps.runUntil(
        (id, request) ->
            id != partitionId
                && request.getSetRestoreStage() == RestoreStage.RESTORE_STAGE_FINISHED);
    steps.operator.kill();
    splitPartition(restored, partitionId);

    assertThat(restore).isNotDone();
    cluster.waitFor(new SteppedOperator(restored, true).operator.restoreBackup(1));
    assertThat(describeStreams(restored)).isEqualTo(describeStreams(scenario));
  }

  private List<Block> readBlocks(ObjectReference object) {
    return ArchiveFormat.decodeObject(
        object, ArchiveFormat.readBytes(store, object.getName(), 0, object.getSize()));
  }

  /** Gives the partition a longer log than the others have. */
  private void appendToPartition(int partitionId, int count) {
    String stream =
        STREAMS.stream()
            .filter(name -> cluster.getPartitionId(name) == partitionId)
            .findFirst()
            .orElseThrow();
    for (int i = 0; i < count; i++) {
      scenario.commit(client, Scenario.appendToAll("", stream));
    }
  }

  private static void splitPartition(Scenario owner, int partitionId) {
    startSplit(owner, partitionId);
    awaitSplit(owner, partitionId);
  }

  private static void startSplit(Scenario owner, int partitionId) {
    owner.cluster.waitFor(
        owner.connectClient().admin("split", "{\"partition\":" + partitionId + "}"));
  }

  private static void awaitSplit(Scenario owner, int partitionId) {
    owner.cluster.waitUntil(
        "the split",
        () ->
            owner.cluster.getNodes().stream()
                .noneMatch(node -> SplitScenario.hasReplica(node, partitionId)));
    owner.runFor(2 * SECOND);
  }
}
