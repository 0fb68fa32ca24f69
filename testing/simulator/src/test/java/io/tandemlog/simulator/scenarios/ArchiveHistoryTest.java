package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.client.TandemClient;
import io.tandemlog.server.partition.index.ArchiveNames;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing is deleted on the word of an older or copied state, and its records are found again. */
class ArchiveHistoryTest extends ArchiveFixture {
  @Test
  void oldDisksGetTheRecordsThatALostHistoryHasMoved() {
    archiveRounds(3);
    assertOldDisksGetMovedRecords(/* damagedResponsePercent= */ 0);
  }

  @Test
  void childOfASplitDeletesNothingWhileAnObjectOfItsParentIsMissing() {
    archiveRounds(3);
    splitPartitions();
    assertOldDisksGetMovedRecords(/* damagedResponsePercent= */ 0);
  }

  @Test
  void searchRepeatsTheReadOfACandidateAfterADamagedResponse() {
    archiveRounds(3);
    assertOldDisksGetMovedRecords(/* damagedResponsePercent= */ 100);
  }

  private void assertOldDisksGetMovedRecords(int damagedResponsePercent) {
    String oldObject = findObject("s-1", 0);
    Scenario restored = copyWithSameId();
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 1)));
    scenario.runFor(SWEEPS_NANOS);
    assertThat(listRecordObjects()).doesNotContain(oldObject);
    assertOldDisksRecover(restored, damagedResponsePercent);
  }

  private void assertOldDisksRecover(Scenario restored, int damagedResponsePercent) {
    SortedSet<String> laterObjects = listRecordObjects();
    stopCluster();

    store.setDamagedResponsePercent(damagedResponsePercent);
    restored.cluster.getNodes().forEach(SimulatedNode::start);
    restored.runFor(10 * SECOND);
    store.setDamagedResponsePercent(0);
    restored.runFor(SWEEPS_NANOS - 10 * SECOND);

    // The first records have left the archive, and nothing is deleted while they are needed.
    assertThat(readStatus(restored)).contains("objects that the archive lacks");
    assertThat(listRecordObjects()).containsAll(laterObjects);
    TandemClient restoredClient = restored.connectClient();
    STREAMS.forEach(stream -> restored.cluster.waitFor(restoredClient.trim(stream, 1)));
    ArchiveContents.unlockDeletions(store);
    for (String stream : STREAMS) {
      assertThat(restored.readTexts(stream)).isEqualTo(listTexts(stream, 1));
    }
    restored.runFor(SWEEPS_NANOS);
    assertThat(new ArchiveContents(restored.cluster).findProblem()).isNull();
    assertThat(readStatus(restored)).doesNotContain("the archive");
  }

  @Test
  void objectsOfALostSplitAreSweptOnceTheirRecordsAreFound() {
    archiveRounds(3);
    Scenario restored = copyWithSameId();
    splitPartitions();
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 1)));
    scenario.runFor(SWEEPS_NANOS);
    assertOldDisksRecover(restored, /* damagedResponsePercent= */ 0);
  }

  @Test
  void copyWithTheSameIdDeletesNothingOfTheRunningOriginalsSplit() {
    archiveRounds(1);
    Scenario copy = copyWithSameId();
    splitPartitions();
    archiveRounds(3);
    SortedSet<String> originalNames = listRecordObjects();

    copy.cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(2 * SWEEPS_NANOS);

    assertThat(listRecordObjects()).containsAll(originalNames);
  }

  @Test
  void copyWithTheSameIdDeletesNothingWhileTheOriginalRuns() {
    archiveRounds(3);
    Scenario copy = copyWithSameId();
    archiveRounds(3);
    SortedSet<String> originalNames = listRecordObjects();

    copy.cluster.getNodes().forEach(SimulatedNode::start);
    TandemClient copyClient = copy.connectClient();
    STREAMS.forEach(stream -> copy.cluster.waitFor(copyClient.delete(stream)));
    scenario.runFor(2 * SWEEPS_NANOS);

    assertThat(listRecordObjects()).containsAll(originalNames);
    assertThat(readStatus(scenario)).contains("another cluster with this cluster's id");
    assertTexts(scenario, STREAMS);

    copy.cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.waitFor(client.delete("s-0"));
    scenario.runFor(SWEEPS_NANOS);
    assertThat(listRecordObjects()).containsAll(originalNames);
    ArchiveContents.unlockDeletions(store);
    scenario.runFor(SWEEPS_NANOS);
    assertExactObjectsAfterSweeps();
    assertThat(readAllObjects()).doesNotContain("<s-0@");
  }

  @Test
  void copyWithTheSameIdDeletesNothingOfTheStoppedOriginal() {
    archiveRounds(3);
    Scenario copy = copyWithSameId();
    archiveRounds(3);

    assertStoppedOriginalKeepsItsRecords(copy);
  }

  @Test
  void restoredCopyDeletesNothingAfterItsOwnReboot() {
    archiveRounds(3);
    Scenario copy = copyWithSameId();
    // The restored timeline ends before any of its leaders has reached the store.
    store.setFailurePercent(100);
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.runFor(10 * SECOND);
    copy.cluster.getNodes().forEach(SimulatedNode::powerOff);
    store.setFailurePercent(0);

    assertStoppedOriginalKeepsItsRecords(copy);
  }

  private void assertStoppedOriginalKeepsItsRecords(Scenario copy) {
    SortedSet<String> originalNames = listRecordObjects();
    stopCluster();
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    TandemClient copyClient = copy.connectClient();
    STREAMS.forEach(stream -> copy.cluster.waitFor(copyClient.delete(stream)));
    copy.runFor(2 * SWEEPS_NANOS);

    assertThat(listRecordObjects()).containsAll(originalNames);
    assertThat(readStatus(copy)).contains("identity/deletion-lock");
    cluster.getNodes().forEach(SimulatedNode::start);
    assertTexts(scenario, STREAMS);
  }

  @Test
  void copyOfAnEmptyArchiveDeletesNothingOfAnOriginalThatIgnoresOwners() {
    Scenario copy = copyWithSameId();
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.runFor(10 * SECOND);
    // Like release 0.3.0, the original neither reads nor writes owners and locks.
    MemoryObjectStore privateStore = new MemoryObjectStore(1);
    ObjectStore previousReleaseStore =
        redirectObjects(privateStore, name -> name.matches(".*/(owner|deletion-lock)"));
    cluster.getNodes().forEach(node -> restartWithArchive(node, previousReleaseStore));
    archiveRounds(3);
    scenario.runFor(2 * SWEEPS_NANOS);

    assertTexts(scenario, STREAMS);
  }

  @Test
  void copyFromVolumeSnapshotsDeletesNothingOfAnOriginalThatHasContinued() {
    archiveRounds(3);
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(10 * SECOND);
    List<SimulatedNode.Snapshot> snapshots =
        cluster.getNodes().stream().map(SimulatedNode::takeSnapshot).toList();
    archiveRounds(3);
    scenario.runFor(10 * SECOND);
    SortedSet<String> originalNames = listRecordObjects();
    stopCluster();

    for (int index = 0; index < snapshots.size(); index++) {
      cluster
          .getNode(index)
          .revertToSnapshot(new SimulatedNode.Snapshot(snapshots.get(index).storage(), Map.of()));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(SWEEPS_NANOS);

    assertThat(listRecordObjects()).containsAll(originalNames);
    assertThat(readStatus(scenario)).contains("identity/deletion-lock");
    ArchiveContents.unlockDeletions(store);
    rebootCluster();
    assertExactObjectsAfterSweeps();
  }

  @Test
  void statusAdvisesOnlyTheTrimOfRecordsThatNoObjectHas() {
    archiveRounds(3);
    Scenario restored = copyWithSameId();
    String deletedStream = "s-9";
    cluster.waitFor(client.delete(deletedStream));
    scenario.runFor(SWEEPS_NANOS);
    stopCluster();
    restored.cluster.getNodes().forEach(SimulatedNode::start);

    restored.cluster.waitUntil("the advice", () -> readStatus(restored).contains("trim"));

    assertThat(readStatus(restored)).contains(deletedStream);
  }

  @Test
  void rebootsAndSplitsLockNoDeletion() {
    archiveRounds(3);
    rebootCluster();
    rebootCluster();
    splitPartitions();
    rebootCluster();
    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(SWEEPS_NANOS);

    assertThat(listRecordObjects()).isEmpty();
  }

  @Test
  void splitAfterAnUnlockedRestoreLocksNoDeletion() {
    archiveRounds(3);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.setIdentity(cluster.getIdentity());
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(10 * SECOND);
    assertThat(readStatus(scenario)).contains("identity/deletion-lock");
    ArchiveContents.unlockDeletions(store);
    splitPartitions();
    archiveRounds(1);
    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));
    scenario.runFor(SWEEPS_NANOS);

    assertThat(listRecordObjects()).isEmpty();
  }

  @Test
  void objectsOfSixLostSplitsAreSearchedAndSwept() {
    archiveRounds(3);
    Scenario restored = copyWithSameId();
    for (int depth = 0; depth < 6; depth++) {
      splitPartition(cluster.getPartitionId("s-1"));
    }
    STREAMS.forEach(stream -> cluster.waitFor(client.trim(stream, 1)));
    scenario.runFor(SWEEPS_NANOS);

    assertOldDisksRecover(restored, /* damagedResponsePercent= */ 0);
  }

  private void rebootCluster() {
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
  }

  @Test
  void laterTimelineUploadsNothingBeforeItHasClaimedItsDirectory() {
    archiveRounds(1);
    Scenario copy = copyWithSameId();
    STREAMS.forEach(
        stream -> store.setStalled(getDirectory(findObject(stream, 0)) + "/owner", true));
    SortedSet<String> originalNames = listRecordObjects();
    copy.cluster.getNodes().forEach(SimulatedNode::start);

    copy.commit(copy.connectClient(), Scenario.appendToAll("only in the copy", "s-copy"));
    copy.runFor(SWEEPS_NANOS);

    assertThat(copy.readTexts("s-copy")).containsExactly("only in the copy");
    assertThat(listRecordObjects()).containsAll(originalNames);
  }

  @Test
  void copyWithItsOwnIdCopiesTheObjectsBehindAMissingOne() {
    archiveRounds(1);
    archiveRounds(2);
    store.deleteObject(findObject("s-0", 0));
    SortedSet<String> originalNames = listRecordObjects();
    stopCluster();
    Scenario copy = new Scenario(cluster.createCopy("copy"));
    store.setFailurePercent(100);
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.runFor(10 * SECOND);
    assertThat(readStatus(copy)).contains("of the original cluster");

    store.setFailurePercent(0);
    copy.runFor(SWEEPS_NANOS);

    assertThat(readStatus(copy))
        .doesNotContain("of the original cluster")
        .contains("objects that the archive lacks");
    originalNames.forEach(store::deleteObject);
    TandemClient copyClient = copy.connectClient();
    for (String stream : STREAMS) {
      copy.cluster.waitFor(copyClient.trim(stream, 1));
      assertThat(copy.readTexts(stream)).isEqualTo(listTexts(stream, 1));
    }
  }

  @Test
  void copyWarnsOfTheOriginalsUploadsBehindAMissingOne() {
    // Three reads of each object precede its row, so no replica indexes an upload.
    List<String> readNames = new ArrayList<>();
    failReadsOnAllNodes(
        name ->
            ArchiveNames.parseName(name) != null
                && readNames.add(name)
                && Collections.frequency(readNames, name) > 3);
    // The rows of long names fill an object early.
    List<String> streams =
        IntStream.range(0, 60)
            .mapToObj(index -> "s-" + "n".repeat(240) + index)
            .filter(stream -> cluster.getPartitionId(stream) == 0)
            .toList();
    streams.forEach(stream -> scenario.commit(client, Scenario.appendToAll("text", stream)));
    scenario.runFor(5 * SECOND);
    startArchiving();
    cluster.waitUntil("the uploads", () -> scenario.getCount("archive.object_uploaded") >= 2);
    scenario.runFor(SECOND / 10);
    stopCluster();
    store.deleteObject(readNames.getFirst());
    SortedSet<String> originalNames = listRecordObjects();
    Scenario copy = new Scenario(cluster.createCopy("copy"));
    // The search then runs while the leader still waits at the first upload.
    store.setLatencyNanos(SECOND / 2);
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.cluster.waitUntil("the warning", () -> readStatus(copy).contains("the original cluster"));

    copy.cluster.waitUntil("its end", () -> !readStatus(copy).contains("the archive"));
    originalNames.forEach(store::deleteObject);

    copy.runFor(2 * SECOND);
    assertThat(copy.readTexts(streams.toArray(String[]::new))).hasSameSizeAs(streams);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void copyWithoutArchiveUrlWarnsThatItNeedsTheOriginal(int nodeCountWithoutUrl) {
    archiveRounds(1);
    stopCluster();
    Scenario copy = new Scenario(cluster.createCopy("copy"));
    copy.cluster
        .getNodes()
        .subList(0, nodeCountWithoutUrl)
        .forEach(node -> node.getHost().setArchive(null));
    copy.cluster.getNodes().forEach(SimulatedNode::start);
    copy.runFor(SWEEPS_NANOS);
    assertThat(readStatus(copy)).contains("of the original cluster", "lacks the setting");

    TandemClient copyClient = copy.connectClient();
    STREAMS.forEach(stream -> copy.cluster.waitFor(copyClient.delete(stream)));
    copy.runFor(SWEEPS_NANOS);

    assertThat(readStatus(copy)).doesNotContain("of the original cluster");
  }

  @Test
  void partitionWhoseLeaderKeepsChangingIsSwept() {
    archiveRounds(3);
    STREAMS.forEach(stream -> cluster.waitFor(client.delete(stream)));

    // A sweep takes place every 3 s, and no leader lasts for two.
    for (int step = 0; step < 15; step++) {
      String node = "{\"node\":%d".formatted(cluster.getNode(step % 3).readNodeId());
      cluster.waitFor(client.admin("drain", node + ",\"leaders_only\":true}"));
      scenario.runFor(SECOND);
      cluster.waitFor(client.admin("drain", node + ",\"cancel\":true}"));
    }

    assertThat(listRecordObjects()).isEmpty();
  }

  /**
   * Returns stopped nodes with copies of the disks. The original runs on. The two share only the
   * archive, because nodes with one cluster id would otherwise join each other.
   */
  private Scenario copyWithSameId() {
    cluster.getNodes().forEach(SimulatedNode::kill);
    Scenario copy = new Scenario(cluster.createUnpreparedCopy("copy"));
    copy.cluster.setIdentity(cluster.getIdentity());
    scenario.network.partition(
        cluster.getNodes().stream().map(SimulatedNode::getHost).toList(),
        copy.cluster.getNodes().stream().map(SimulatedNode::getHost).toList());
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
    return copy;
  }

  private static String getDirectory(String name) {
    return name.substring(0, name.lastIndexOf('/'));
  }

  private void stopCluster() {
    client.close();
    cluster.getNodes().forEach(SimulatedNode::kill);
  }
}
