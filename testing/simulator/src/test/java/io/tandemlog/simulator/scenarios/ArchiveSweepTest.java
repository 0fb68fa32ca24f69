package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.archive.store.ObjectStoreException;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Objects leave the archive when nothing refers to them, and no earlier. */
class ArchiveSweepTest extends ArchiveFixture {
  @Test
  void retentionEmptiesTheArchive() {
    archiveRounds(20);

    setRule("s-", "\"max_age_s\":1");
    scenario.runFor(SWEEPS_NANOS);

    assertThat(cluster.waitFor(client.stat("s-0")).firstOffset()).isEqualTo(20);
    assertThat(listRecordObjects()).isEmpty();
  }

  @Test
  void deletedRecordsLeaveObjectsThatOtherRecordsShare() {
    archiveRounds(3);

    cluster.waitFor(client.delete("s-0"));
    cluster.waitFor(client.trim("s-1", 2));

    assertExactObjectsAfterSweeps();
    assertThat(readAllObjects()).doesNotContain("<s-0@", "<s-1@0>", "<s-1@1>");
    assertThat(scenario.readTexts("s-1")).isEqualTo(listTexts("s-1", 2));
    assertTexts(scenario, STREAMS.subList(2, STREAMS.size()));
  }

  @Test
  void deletedRecordsLeaveTheDisksThatHadThemBeforeTheArchive() {
    for (int round = 0; round < 5; round++) {
      appendRounds(1);
      scenario.commit(client, Scenario.appendToAll(PADDING.repeat(10), "local"));
    }
    startArchiving();
    scenario.runFor(5 * SECOND);
    assertThat(listLogContents()).allMatch(content -> content.contains("<s-0@"));

    cluster.waitFor(client.delete("s-0"));
    scenario.runFor(6 * SECOND);

    assertThat(listLogContents()).noneMatch(content -> content.contains("<s-0@"));
  }

  private List<String> listLogContents() {
    return cluster.getNodes().stream()
        .map(node -> node.getDisk().getStorage().readLogFiles())
        .toList();
  }

  @Test
  void replicaThatWasDownPassesDeletedObjects() {
    appendRounds(3);
    SimulatedNode node = cluster.getNode(2);
    node.getHost().setArchive(new MemoryObjectStore(1));
    scenario.restartNode(node);
    cluster.waitFor(
        client.admin("drain", "{\"node\":%d,\"leaders_only\":true}".formatted(node.readNodeId())));
    startArchiving();
    scenario.runFor(5 * SECOND);
    cluster.waitFor(client.delete("s-0"));
    cluster.waitFor(client.trim("s-1", 2));
    scenario.runFor(SWEEPS_NANOS);
    assertThat(scenario.getCount("archive.object_deleted")).isPositive();

    restartWithArchive(node, store);

    awaitArchiving(scenario);
    assertExactObjectsAfterSweeps();
  }

  @Test
  void childrenOfASplitShareTheirParentsObjects() {
    archiveRounds(3);
    SortedSet<String> parentObjects = listRecordObjects();
    splitPartitions();

    assertExactObjectsAfterSweeps();
    assertThat(cluster.getPartitions().getCount()).isEqualTo(6);
    assertThat(listRecordObjects()).isEqualTo(parentObjects);

    // The lower children sweep their parents' directories.
    Map<Boolean, List<String>> streamsByIsLower =
        STREAMS.stream()
            .collect(
                Collectors.partitioningBy(
                    stream ->
                        cluster.getPartitions().getSplits().listSplits().stream()
                            .anyMatch(split -> split.lowerId() == cluster.getPartitionId(stream))));
    streamsByIsLower.get(true).forEach(stream -> cluster.waitFor(client.delete(stream)));
    assertExactObjectsAfterSweeps();
    assertThat(streamsByIsLower.values()).noneMatch(List::isEmpty);
    assertTexts(scenario, streamsByIsLower.get(false));

    streamsByIsLower.get(false).forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(SWEEPS_NANOS);
    assertThat(listRecordObjects()).isEmpty();
  }

  @Test
  void unconfirmedUploadStaysUntilItsLeaderEnds() {
    AtomicBoolean losesAnswers = new AtomicBoolean(true);
    ObjectStore lossyStore =
        interceptUploads(
            () -> {
              if (losesAnswers.get()) {
                throw new ObjectStoreException("the answer is lost");
              }
            });
    cluster.getNodes().forEach(node -> restartWithArchive(node, lossyStore));
    scenario.runFor(SWEEPS_NANOS);
    appendRounds(3);
    startArchiving();

    scenario.runFor(SWEEPS_NANOS);
    SortedSet<String> unconfirmedNames = listRecordObjects();
    assertThat(unconfirmedNames).isNotEmpty();
    assertThat(scenario.getCount("archive.object_deleted")).isZero();

    cluster.getNodes().forEach(scenario::restartNode);
    losesAnswers.set(false);
    assertExactObjectsAfterSweeps();
    assertThat(listRecordObjects()).doesNotContainAnyElementsOf(unconfirmedNames);
    assertTexts(scenario, STREAMS);
  }

  @Test
  void isolatedLeaderDeletesNothingOfItsSuccessor() {
    SimulatedNode leader = scenario.findLeader("s-0");
    TandemClient majorityClient =
        scenario.connectClient(scenario.listOtherNodes(leader).getFirst());
    appendRounds(3);
    cluster.partition(List.of(leader));

    cluster.waitFor(majorityClient.admin("retention", "{\"prefix\":\"\",\"archive_after_s\":1}"));
    scenario.runFor(SWEEPS_NANOS);

    assertThat(readAllObjects()).contains("<s-0@0>");
    assertThat(scenario.getCount("archive.object_deleted")).isZero();
  }

  @Test
  void statusShowsARefusedDeletionBesideSuccessfulUploads() {
    archiveRounds(1);
    store.setRefusesDeletions(true);
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 1)));
    scenario.runFor(10 * SECOND);

    for (int round = 0; round < 5; round++) {
      archiveRounds(1);
      assertThat(readStatus(scenario)).contains("cannot delete");
    }

    store.setRefusesDeletions(false);
    assertExactObjectsAfterSweeps();
    assertThat(readStatus(scenario)).doesNotContain("cannot delete");
  }

  @Test
  void runningBackupKeepsItsObjects() {
    archiveRounds(3);
    SteppedOperator steps = new SteppedOperator(scenario, false);
    var backup = steps.operator.createBackup();
    steps.runUntil((_, request) -> request.hasExportObject());

    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(SWEEPS_NANOS);

    assertTexts(SteppedOperator.restoreIntoNewCluster(scenario, steps.runToEnd(backup)), STREAMS);
    scenario.runFor(SWEEPS_NANOS);
    assertThat(new ArchiveContents(cluster).listOwnObjects()).isEmpty();
  }

  @Test
  void leaderThatHasLostItsIndexDeletesNothing() {
    archiveRounds(3);
    int partitionId = cluster.getPartitionId("s-0");

    cluster
        .findLeader(partitionId)
        .getDisk()
        .getStorage()
        .getStore()
        .write(
            batch ->
                batch.deleteRange(
                    StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE),
                    StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE + 1)));
    scenario.runFor(SWEEPS_NANOS);

    assertThat(scenario.getCount("archive.object_deleted")).isZero();
  }

  @Test
  void copyOfTheClusterCopiesTheObjectsAndDeletesNoneOfTheOriginal() {
    archiveRounds(3);
    SortedSet<String> originalNames = listRecordObjects();
    client.close();
    cluster.getNodes().forEach(SimulatedNode::kill);
    Scenario copy = new Scenario(cluster.createCopy("copy"));

    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.runFor(SWEEPS_NANOS);

    assertThat(listRecordObjects()).containsAll(originalNames);
    originalNames.forEach(store::deleteObject);
    assertTexts(copy, STREAMS);
  }
}
