package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.kernel.ScrubStatus.State;
import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.LogContents.LogRecord;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage in the part of the log that a start replays. */
class ReplayDamageTest {
  private static final String STREAM = "stream";

  private final Scenario scenario = Scenario.startCluster(3, 1);
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();
  private final SimulatedNode leader = scenario.findLeader(STREAM);
  private final SimulatedNode second = scenario.listOtherNodes(leader).getFirst();
  private final SimulatedNode third = scenario.listOtherNodes(leader).getLast();
  private final List<String> texts = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void differentEntriesDamagedOnEveryReplicaAreRepaired(boolean isUnreadable) {
    appendRecords(10);
    killAllNodes();
    damageText(leader, 3, isUnreadable);
    damageText(second, 4, isUnreadable);
    damageText(third, 5, isUnreadable);
    damageText(leader, 7, isUnreadable);
    damageText(second, 7, isUnreadable);
    damageText(third, 9, isUnreadable);

    assertRepairedAfterStart();
    assertThat(scenario.getCount("replication.snapshot_installed")).isZero();
  }

  @Test
  void readOutageDuringTheStartOfEveryNodeLosesNothing() {
    appendRecords(10);
    killAllNodes();
    for (SimulatedNode node : cluster.getNodes()) {
      node.powerOff();
      makeLogUnreadable(node);
      node.start();
    }
    scenario.runFor(60 * SECOND);
    cluster.getNodes().forEach(node -> node.getDisk().getStorage().clearLogReadErrors());

    assertRepairedAfterStart();
  }

  @Test
  void entryThatAnEarlierStartCouldNotReadReturnsAfterARestart() {
    appendRecords(10);
    killAllNodes();
    for (SimulatedNode node : cluster.getNodes()) {
      damageText(node, 6, true);
      checkpointAlone(node);
      node.getDisk().getStorage().clearLogReadErrors();
    }

    assertRepairedAfterStart();
  }

  @Test
  void nodeWithAnUnreadableLogStartsOnceTheOthersHaveAMajority() {
    appendRecords(10);
    killAllNodes();
    makeLogUnreadable(second);

    assertRepairedAfterStart();
    assertThat(second.getDiskGeneration()).isZero();
  }

  @Test
  void longestUndamagedLogDoesNotWinOverEntriesBehindDamage() {
    appendRecords(5);
    third.kill();
    appendRecords(5);
    killAllNodes();
    damageText(leader, 1, false);
    damageText(leader, 6, false);
    damageText(second, 2, false);
    damageText(second, 9, false);

    assertRepairedAfterStart();
  }

  /** The repaired entry is in the new leader's memory, and its successors are only on disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerCatchesUpFromARepairedEntry(boolean isRepairedOnLeader) {
    appendRecords(5);
    cluster.waitUntilQuiescent();
    third.getDisk().getStorage().commitAll();
    third.kill();
    long nextIndex =
        listRecords(third, ReplayDamageTest::isPartitionEntry).getLast().getIndex() + 1;
    appendRecords(5);
    killAllNodes();
    SimulatedNode repairedNode = isRepairedOnLeader ? leader : second;
    listRecords(repairedNode, record -> isPartitionEntry(record) && record.getIndex() == nextIndex)
        .forEach(record -> damageRecord(repairedNode, record, false));
    damageText(isRepairedOnLeader ? second : leader, 9, false);

    assertRepairedAfterStart();
  }

  /** If {@code isAcknowledged}, the second replica had the leader's last entries and loses them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesBehindDamageSurviveAfterThePeersHaveReleasedTheDamagedEntry(boolean isAcknowledged) {
    MemoryStorage backup = leader.getDisk().getStorage().copy();
    appendRecords(80);
    scenario.runFor(SECOND);
    for (int count = 0; count < 200; count++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "filler"));
    }
    cluster.waitFor(client.delete("filler"));
    scenario.runFor(SECOND);
    for (SimulatedNode follower : List.of(second, third)) {
      long position = findText(follower, 3).end();
      checkpointAlone(follower);
      follower.start();
      cluster.waitUntilReplicated();
      cluster.waitUntil(
          "the release",
          () -> follower.getDisk().getStorage().getLog().getStartPosition() > position);
    }
    if (isAcknowledged) {
      third.kill();
      long lastSharedIndex =
          listRecords(leader, ReplayDamageTest::isPartitionEntry).getLast().getIndex();
      appendRecords(2);
      killAllNodes();
      damageEntriesFrom(second, lastSharedIndex + 1);
    } else {
      appendUncommittedEntries(2);
    }
    damageText(leader, 3, false);
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    // As if the leader had flushed no checkpoint meanwhile.
    leader.getDisk().getStorage().restoreStore(backup);

    assertRepairedAfterStart();
    assertThat(scenario.getCount("replication.detached_entry_received")).isPositive();
  }

  @Test
  void leaderRepairsARecordFromAnEntryThatItsFollowerCannotApply() {
    MemoryStorage backup = second.getDisk().getStorage().copy();
    third.kill();
    appendRecords(2);
    long releasedPosition = findText(leader, 1).end();
    for (int count = 0; count < 200; count++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "filler"));
    }
    cluster.waitFor(client.delete("filler"));
    checkpointAlone(leader);
    leader.start();
    cluster.waitUntil(
        "the release",
        () -> leader.getDisk().getStorage().getLog().getStartPosition() > releasedPosition);
    appendRecords(3);
    scenario.runFor(SECOND);
    killAllNodes();
    checkpointAlone(leader);
    damageText(leader, 3, false);
    damageText(second, 1, false);
    second.getDisk().getStorage().restoreStore(backup);
    cluster.getNodes().forEach(SimulatedNode::powerOff);

    assertRepairedAfterStart();
  }

  @Test
  void detachedEntriesSurviveCheckpointsAndRestarts() {
    appendRecords(10);
    killAllNodes();
    damageText(leader, 2, false);
    damageText(second, 9, false);
    damageText(third, 9, false);
    checkpointAlone(leader);
    leader.powerOff();

    assertRepairedAfterStart();
  }

  @Test
  void hiddenOverwriteDoesNotReviveTheOldEntries() {
    appendRecords(2);
    long firstStaleIndex = appendUncommittedEntries(2);
    second.start();
    third.start();
    appendRecords(5);
    leader.start();
    cluster.waitUntilReplicated();
    killAllNodes();
    List<LogRecord> entries =
        listRecords(
            leader, record -> isPartitionEntry(record) && record.getIndex() >= firstStaleIndex);
    int staleCount =
        entries.stream().map(LogRecord::getIndex).toList().lastIndexOf(firstStaleIndex);
    assertThat(staleCount).isPositive();
    // The indexes of the remaining entries have no gap.
    entries
        .subList(staleCount, 2 * staleCount)
        .forEach(entry -> damageRecord(leader, entry, false));

    assertRepairedAfterStart();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedUncommittedEntryNeedsAnOperatorOnlyIfNoMajorityHasProof(boolean isPowerLost) {
    appendRecords(2);
    appendUncommittedEntries(3);
    damageFirstUncommittedEntry(false);

    if (isPowerLost) {
      cluster.getNodes().forEach(SimulatedNode::powerOff);
      assertOnlyOperatorEndsWait(2);
      assertThat(scenario.getCount("replication.detached_entries_dropped")).isPositive();
    } else {
      assertRepairedAfterStart();
    }
  }

  @Test
  void damagedUnappliedEntryOfACheckpointCostsOnlyTheUncommittedEntries() {
    appendRecords(2);
    appendUncommittedEntries(3);
    checkpointAlone(leader);
    damageFirstUncommittedEntry(true);
    // Only the longest log wins a unanimous election, so the leader finds the damage as it sends.
    cluster.getNodes().forEach(SimulatedNode::powerOff);

    assertOnlyOperatorEndsWait(2);
    assertThat(scenario.getCount("replication.detached_entries_dropped")).isPositive();
    assertThat(scenario.getCount("replication.snapshot_installed")).isZero();
  }

  @Test
  void replicaWhoseLastEntriesMayBeHiddenDoesNotElectAShorterLog() {
    appendRecords(2);
    scenario.runFor(SECOND);
    third.kill();
    long lastSharedIndex =
        listRecords(third, ReplayDamageTest::isPartitionEntry).getLast().getIndex();
    appendRecords(2);
    killAllNodes();
    damageEntriesFrom(second, lastSharedIndex + 1);
    second.start();
    third.start();
    scenario.runFor(10 * SECOND);

    assertThat(cluster.findLeader(0)).isNull();
    scenario.assertTrustDiskIsRefused(client);
    assertRepairedAfterStart();
  }

  @Test
  void entryWhoseHoldersAreDamagedAndRolledBackIsGivenUpOnlyByTheOperator() {
    appendRecords(2);
    scenario.runFor(SECOND);
    third.kill();
    MemoryStorage backup = second.getDisk().getStorage().copy();
    appendRecords(1);
    killAllNodes();
    // The checkpoint names the last entry, and does not show that it was committed.
    // The continuity file would.
    leader.powerOff();
    checkpointAlone(leader);
    damageText(leader, 2, false);
    second.powerOff();
    second.getDisk().getStorage().restore(backup);

    assertOnlyOperatorEndsWait(2);
  }

  /**
   * The second replica loses its last entries, which include the leader's damaged one only if
   * {@code isAcknowledged}. The replicas cannot tell the two cases apart.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entryWithoutACopyThatAHiddenSuffixMayHoldIsGivenUpOnlyByTheOperator(boolean isAcknowledged) {
    appendRecords(2);
    scenario.runFor(SECOND);
    third.kill();
    long lastSharedIndex =
        listRecords(third, ReplayDamageTest::isPartitionEntry).getLast().getIndex();
    appendRecords(2);
    if (isAcknowledged) {
      appendRecords(2);
      killAllNodes();
      damageText(leader, 4, false);
    } else {
      appendUncommittedEntries(2);
      damageFirstUncommittedEntry(false);
    }
    damageEntriesFrom(second, lastSharedIndex + 1);

    assertOnlyOperatorEndsWait(4);
  }

  /**
   * No later entry and no checkpoint shows that the entries existed. Only the continuity files do.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void lastEntriesThatBothHoldersHaveLostAreGivenUpOnlyByTheOperator(
      boolean isLeaderRolledBack, boolean isSecondRolledBack) {
    appendRecords(2);
    scenario.runFor(3 * SECOND);
    third.kill();
    long lastSharedIndex =
        listRecords(third, ReplayDamageTest::isPartitionEntry).getLast().getIndex();
    List<SimulatedNode> holders = List.of(leader, second);
    List<MemoryStorage> backups =
        holders.stream().map(node -> node.getDisk().getStorage().copy()).toList();
    appendRecords(1);
    killAllNodes();
    for (int index = 0; index < holders.size(); index++) {
      if (index == 0 ? isLeaderRolledBack : isSecondRolledBack) {
        holders.get(index).getDisk().getStorage().restore(backups.get(index));
      } else {
        damageEntriesFrom(holders.get(index), lastSharedIndex + 1);
      }
    }

    assertOnlyOperatorEndsWait(2);
  }

  @Test
  void lastEntriesThatTwoRebootedFileCopiesLackAreGivenUpOnlyByTheOperator() {
    appendRecords(2);
    scenario.runFor(3 * SECOND);
    third.kill();
    List<SimulatedNode> holders = List.of(leader, second);
    List<MemoryStorage> backups =
        holders.stream().map(node -> node.getDisk().getStorage().copy()).toList();
    appendRecords(1);
    holders.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < holders.size(); index++) {
      holders.get(index).getDisk().getStorage().restoreFiles(backups.get(index));
    }

    assertOnlyOperatorEndsWait(2);
  }

  @Test
  void markedLastEntriesWithOneFlippedBitSurviveARollbackOfTheirOtherHolder() {
    damageLastEntryAndRollBackItsOtherHolder(0b1);

    assertRepairedAfterStart();
  }

  @Test
  void damageAfterTheLastKnownEntryBesideAnOldDiskIsGivenUpOnlyByTheOperator() {
    damageLastEntryAndRollBackItsOtherHolder(0b11);

    assertOnlyOperatorEndsWait(2);
  }

  /** The first restart replays the damage again, and the later ones start behind it. */
  @Test
  void restartsForgetNoDamageBesideAnOldDisk() {
    damageLastEntryAndRollBackItsOtherHolder(0b11);
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.runFor(SECOND);
    scenario.restartNode(leader);
    scenario.runFor(3 * cluster.getSettings().replication().checkpointInterval().toNanos());
    scenario.restartNode(leader);
    scenario.runFor(10 * SECOND);
    leader.powerOff();

    assertOnlyOperatorEndsWait(2);
  }

  /** Only the first start sees the discarded tail, and it is killed before any checkpoint. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedUnmarkedTailBesideAFileCopyIsGivenUpOnlyByTheOperator(boolean isRestarted) {
    MemoryStorage backup = damageUnmarkedLastEntry();
    second.getDisk().getStorage().restoreFiles(backup);
    if (isRestarted) {
      leader.start();
      cluster.waitUntil("the start", leader::isServing);
      leader.powerOff();
    }

    assertOnlyOperatorEndsWait(2);
  }

  @Test
  void damagedUnmarkedTailBesideAnIntactHolderNeedsNoOperator() {
    var _ = damageUnmarkedLastEntry();

    assertRepairedAfterStart();
  }

  /** No disk is faulty: a power loss can store a write's last block without an earlier one. */
  @Test
  void tornWritesWithIntactSealsOnAMajorityNeedNoOperator() {
    appendRecords(2);
    scenario.runFor(3 * SECOND);
    third.kill();
    List<SimulatedNode> holders = List.of(leader, second);
    holders.forEach(node -> node.getDisk().setHung(true));
    try (TandemClient writer = scenario.connectClient(leader)) {
      var _ = writer.commit(appendToAll("uncommitted" + ".".repeat(10_000), "other").build());
      scenario.runFor(100 * MILLISECOND);
    }
    for (SimulatedNode node : holders) {
      MemoryStorage storage = node.getDisk().getStorage();
      var _ = storage.writeBatch();
      storage.syncBatches();
      node.powerOff();
      node.getDisk().setHung(false);
      storage.revertLogBlock(
          listRecords(node, record -> record.containsText("uncommitted")).getFirst().start());
    }

    assertRepairedAfterStart();
  }

  /**
   * Both holders of the last entry lose power before a mark covers it. Returns a copy of the second
   * one's disk without that entry.
   */
  private MemoryStorage damageUnmarkedLastEntry() {
    appendRecords(2);
    scenario.runFor(3 * SECOND);
    third.kill();
    MemoryStorage backup = second.getDisk().getStorage().copy();
    texts.add("the last text" + ".".repeat(1000));
    var commit = client.commit(appendToAll(texts.getLast(), STREAM).build());
    MemoryStorage storage = leader.getDisk().getStorage();
    assertThat(cluster.getScheduler().runUntil(commit::isDone, 10 * SECOND)).isTrue();
    assertThat(commit).isCompleted();
    leader.powerOff();
    second.powerOff();
    storage.flipLogBits(findText(leader, 2).end() - 1, 0b11);
    return backup;
  }

  /** Both holders reboot, so no continuity file names the entry. */
  private void damageLastEntryAndRollBackItsOtherHolder(int mask) {
    third.kill();
    MemoryStorage backup = second.getDisk().getStorage().copy();
    appendRecords(2);
    scenario.runFor(5 * SECOND); // The leader stores a later position of the other holder's log.
    appendRecords(1);
    killAllNodes();
    leader.powerOff();
    second.powerOff();
    leader.getDisk().getStorage().flipLogBits(findText(leader, 2).end() - 1, mask);
    second.getDisk().getStorage().restore(backup);
  }

  @Test
  void acceptingALossKeepsEarlierEntriesThatOnlyAReplicaWithoutProofHas() {
    appendRecords(2);
    third.kill();
    appendRecords(4);
    killAllNodes();
    long firstIndex = findText(leader, 2).getIndex();
    long lostIndex = findText(leader, 4).getIndex();
    listRecords(leader, ReplayDamageTest::isPartitionEntry).stream()
        .filter(record -> record.getIndex() >= firstIndex && record.getIndex() <= lostIndex)
        .forEach(record -> damageRecord(leader, record, false));
    damageEntriesFrom(second, lostIndex);
    // The two other replicas would be the first to finish an election.
    scenario.network.setExtraDelay(second.getHost(), 100 * MILLISECOND);

    assertOnlyOperatorEndsWait(4);
  }

  @Test
  void followerFetchesAnAppliedEntryThatItsLeaderCannotRead() {
    third.kill();
    appendRecords(10);
    killAllNodes();
    checkpointAlone(leader);
    checkpointAlone(second);
    damageText(leader, 2, false);
    damageText(second, 4, true);
    // Otherwise the leader may hand over first, and its successor sends the entry.
    scenario.holdMessages(leader, second);
    scenario.holdMessages(second, leader);

    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.waitUntil("the repair", () -> scenario.getCount("replication.entry_repaired") > 0);
    scenario.network.heal();
    cluster.waitUntilReplicated();
    killAllNodes();
    assertRepairedAfterStart();
    assertThat(scenario.getCount("replication.entry_repaired")).isEqualTo(1);
    assertThat(scenario.getCount("replication.snapshot_installed")).isZero();
  }

  @Test
  void damagedRecordWithoutACopyStopsOnlyItsOwnOffsetAfterTheAdvisedCommand() {
    blockExportByDamagedRecord();
    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("no leader because damaged records on node", "trust-disk");

    damageText(leader, 1, false); // Only the receiver of the snapshot has this record now.
    cluster.waitFor(client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));
    appendRecords(1);

    assertThat(
            Scenario.getTexts(cluster.waitFor(client.readAll(List.of(STREAM), Position.offset(7)))))
        .isEqualTo(texts.subList(7, 11));
    assertThat(scenario.awaitError(client.readAll(List.of(STREAM), Position.offset(6))).getCode())
        .isEqualTo(ErrorCode.RECORD_DAMAGED);
    checkpointAlone(second);
    damageText(second, 1, false);
    assertRepairedAfterStart();
  }

  @Test
  void scrubFindsThePlaceholderOfASnapshotAfterARestart() {
    blockExportByDamagedRecord();
    cluster.waitFor(client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));
    appendRecords(1);
    scenario.runFor(SECOND);
    // A request for the record would reveal the placeholder too.
    leader.kill();
    third.kill();
    third.start();
    scenario.runFor(10 * SECOND);

    assertThat(third.getNode().getScrubStatus().state()).isEqualTo(State.REPAIRING_LOG);
    assertThat(third.getNode().getScrubStatus().damagedRecordCount()).isEqualTo(1);
  }

  /** Leaves {@code second} stopped, with the only intact copy of offset 6. */
  private void blockExportByDamagedRecord() {
    appendRecords(3);
    scenario.runFor(SECOND);
    third.kill();
    appendRecords(7);
    killAllNodes();
    checkpointAlone(leader);
    damageText(leader, 6, false);
    leader.start();
    third.start();
    scenario.runFor(30 * SECOND);
  }

  @Test
  void trustingADiskGivesUpNoEntryThatAnAbsentReplicaHas() {
    appendRecords(10);
    killAllNodes();
    for (SimulatedNode node : List.of(leader, second)) {
      damageText(node, 6, false);
      node.start();
    }
    scenario.runFor(5 * SECOND);
    scenario.assertTrustDiskIsRefused(client);
    scenario.runFor(5 * SECOND);

    assertRepairedAfterStart();
  }

  @Test
  void damagedConfigurationIsFetched() {
    appendRecords(3);
    killAllNodes();
    for (SimulatedNode node : List.of(leader, second)) {
      listRecords(node, record -> record.isEntry() && record.getIndex() == 1)
          .forEach(record -> damageRecord(node, record, false));
    }

    assertRepairedAfterStart();
  }

  @Test
  void committedEntryDamagedOnEveryReplicaIsGivenUpOnlyByTheOperator() {
    appendRecords(10);
    killAllNodes();
    cluster.getNodes().forEach(node -> damageText(node, 6, false));

    assertOnlyOperatorEndsWait(6);
  }

  /** Starts all nodes. The first {@code keptCount} records must remain after {@code trust-disk}. */
  private void assertOnlyOperatorEndsWait(int keptCount) {
    cluster.getNodes().forEach(SimulatedNode::start);
    scenario.assertWaitForDamagedEntriesAndAcceptLoss(client);
    texts.subList(keptCount, texts.size()).clear();
    assertRepairedAfterStart();
  }

  /**
   * Leaves entries that only the leader has, kills all nodes, and returns the first one's index.
   */
  private long appendUncommittedEntries(int count) {
    try (TandemClient writer = scenario.connectClient(leader)) {
      scenario.runFor(SECOND);
      long firstIndex =
          listRecords(leader, ReplayDamageTest::isPartitionEntry).getLast().getIndex() + 1;
      cluster.partition(List.of(leader));
      for (int number = 0; number < count; number++) {
        var _ = writer.commit(appendToAll("uncommitted", "other-" + number).build());
        scenario.runFor(20 * MILLISECOND);
      }
      killAllNodes();
      scenario.network.heal();
      return firstIndex;
    }
  }

  /** The second round replays the damage together with its repair. */
  private void assertRepairedAfterStart() {
    for (int round = 0; round < 2; round++) {
      cluster.getNodes().forEach(SimulatedNode::start);
      cluster.waitUntilReplicated();
      appendRecords(1);
      cluster.waitUntilQuiescent();
      assertThat(scenario.readTexts(STREAM)).isEqualTo(texts);
      killAllNodes();
    }
  }

  private void checkpointAlone(SimulatedNode node) {
    long roundCount = scenario.getCount("replication.checkpoint_round");
    node.start();
    cluster.waitUntil("the start", node::isServing);
    scenario.runFor(SECOND);
    node.stop();
    cluster.waitUntil("the stop", () -> !node.isRunning());
    assertThat(scenario.getCount("replication.checkpoint_round")).isGreaterThan(roundCount);
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      texts.add("text " + texts.size() + ".".repeat(1000));
      scenario.commit(client, appendToAll(texts.getLast(), STREAM));
    }
  }

  private void killAllNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getDisk().getStorage().commitAll();
      node.kill();
    }
  }

  private void damageText(SimulatedNode node, int offset, boolean isUnreadable) {
    damageRecord(node, findText(node, offset), isUnreadable);
  }

  private LogRecord findText(SimulatedNode node, int offset) {
    return listRecords(node, record -> record.containsText(texts.get(offset))).getFirst();
  }

  private void damageFirstUncommittedEntry(boolean isUnreadable) {
    damageRecord(
        leader,
        listRecords(leader, record -> record.containsText("uncommitted")).getFirst(),
        isUnreadable);
  }

  private void makeLogUnreadable(SimulatedNode node) {
    long endPosition = listRecords(node, _ -> true).getLast().end();
    for (long position = findText(node, 1).start(); position < endPosition; position += 100) {
      node.getDisk().getStorage().damageLog(position, true);
    }
  }

  private static void damageEntriesFrom(SimulatedNode node, long firstIndex) {
    listRecords(node, record -> isPartitionEntry(record) && record.getIndex() >= firstIndex)
        .forEach(record -> damageRecord(node, record, false));
  }

  private static void damageRecord(SimulatedNode node, LogRecord record, boolean isUnreadable) {
    node.getDisk().getStorage().damageLog((record.start() + record.end()) / 2, isUnreadable);
  }

  private static List<LogRecord> listRecords(SimulatedNode node, Predicate<LogRecord> filter) {
    MemoryStorage storage = node.getDisk().getStorage();
    return LogContents.read(storage).records().stream().filter(filter).toList();
  }

  private static boolean isPartitionEntry(LogRecord record) {
    return record.isEntry() && record.getGroupId() == 0;
  }
}
