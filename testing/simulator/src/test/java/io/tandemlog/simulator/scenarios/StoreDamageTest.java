package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage to stores that parity cannot undo. Each of the three partitions has one stream. */
class StoreDamageTest {
  private static final int PARTITION_COUNT = 3;

  private final Scenario scenario = Scenario.startCluster(3, PARTITION_COUNT);
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<SimulatedNode> nodes = cluster.getNodes();
  private final TandemClient client = scenario.connectClient();
  private final String[] streams =
      IntStream.range(0, PARTITION_COUNT)
          .mapToObj(StoreDamageTest::findStream)
          .toArray(String[]::new);
  private final List<String> texts = new ArrayList<>();
  private long garbageCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void differentTablesOfOnePartitionOnEveryNodeAreRebuiltFromTheOwnLogs(boolean isStopped) {
    appendRecords(30);
    if (isStopped) {
      nodes.forEach(SimulatedNode::powerOff);
    }
    damageTable(nodes.get(0), 0, PartitionKeys.STATE_TABLE);
    damageTable(nodes.get(1), 0, PartitionKeys.STREAM_TABLE);
    damageTable(nodes.get(2), 0, PartitionKeys.CHUNK_TABLE);
    nodes.forEach(SimulatedNode::start);

    assertRepaired();
    assertThat(scenario.getCount("replication.tables_lost")).isEqualTo(3);
    assertThat(scenario.getCount("replication.snapshot_started")).isZero();
  }

  @Test
  void wholeStoresOfAllNodesAreRebuiltWhileOneLogIsBehind() {
    appendRecords(20);
    nodes.get(2).kill();
    appendRecords(10);
    for (SimulatedNode node : nodes) {
      node.kill();
      node.damageStore(new byte[0], StoreKeys.getNodeValuesEnd(), false);
    }
    nodes.forEach(SimulatedNode::start);

    assertRepaired();
  }

  @Test
  void differentPartitionsOnEveryNodeAreRebuiltFromPeersAfterTheLogsWereReleased() {
    releaseLogs();
    appendRecords(10);
    nodes.forEach(SimulatedNode::powerOff);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      damageTable(nodes.get(index), index, PartitionKeys.CHUNK_TABLE);
    }
    nodes.forEach(SimulatedNode::start);

    assertRepaired();
    assertThat(scenario.getCount("replication.snapshot_installed")).isEqualTo(PARTITION_COUNT);
  }

  @Test
  void intactReplicasOfADamagedStoreServeWhileAnotherNodeIsDown() {
    appendRecords(10);
    nodes.get(1).kill();
    damageTable(nodes.get(2), 0, PartitionKeys.CHUNK_TABLE);
    awaitRepairedStores();

    scenario.commit(client, appendToAll("later", streams[1], streams[2]));
    assertThat(scenario.readTexts(streams[1])).hasSize(11);
    nodes.get(1).start();
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @Test
  void summaryNamesAWaitingControllerBeforeDegradedPartitions() {
    appendRecords(1);
    nodes.get(1).kill();
    nodes.get(2).kill();
    nodes
        .get(2)
        .damageStore(
            StoreKeys.getTableStart(MessageTargets.CONTROLLER_GROUP, 0),
            StoreKeys.getTableStart(MessageTargets.CONTROLLER_GROUP + 1, 0),
            false);
    nodes.get(2).start();
    awaitRepairedStores();
    scenario.runFor(10 * SECOND);

    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("despite a problem (the controller has no leader", "no answer from the replica");
  }

  @Test
  void lastCopiesStayInTheLogAndAReplicaThatLacksThemIsNotElected() {
    releaseLogs();
    nodes.get(2).kill();
    LogRange records = appendLastCopies();
    for (SimulatedNode node : nodes.subList(0, 2)) {
      node.kill();
      damageTable(node, 0, PartitionKeys.STATE_TABLE);
    }
    nodes.forEach(SimulatedNode::start);
    awaitRepairedStores();
    writeGarbage(); // Checkpoints flush every change to the store before the restart.
    scenario.restartNode(nodes.getFirst());
    writeGarbage();

    assertThat(cluster.findLeader(0)).isNull();
    assertStoredOnFirstNode(records);
  }

  @Test
  void replicaThatLacksOnlyTheLastAcknowledgedEntryIsNotElected() {
    releaseLogs();
    SimulatedNode survivor =
        nodes.stream().filter(node -> node != cluster.findLeader(0)).findFirst().orElseThrow();
    survivor.kill();
    scenario.commit(client, appendToAll("acknowledged", streams[0]));
    // No later entry records that this one was committed.
    for (SimulatedNode node : nodes) {
      if (node != survivor) {
        node.kill();
        damageTable(node, 0, PartitionKeys.STATE_TABLE);
      }
    }
    nodes.forEach(SimulatedNode::start);
    awaitRepairedStores();
    scenario.runFor(20 * SECOND);

    assertThat(cluster.findLeader(0)).isNull();
  }

  @Test
  void trustWhileAMemberIsDownDoesNotHideLostTables() {
    releaseLogs();
    appendRecords(2);
    nodes.get(2).kill();
    MemoryStorage backup = nodes.get(1).getDisk().getStorage().copy();
    scenario.commit(client, appendToAll("acknowledged", streams[0]));
    nodes.forEach(SimulatedNode::powerOff);
    damageTable(nodes.get(0), 0, PartitionKeys.STATE_TABLE);
    nodes.get(1).getDisk().getStorage().restore(backup);
    nodes.get(0).start();
    nodes.get(2).start();
    scenario.runFor(10 * SECOND);

    scenario.assertTrustDiskIsRefused(client);
    nodes.get(1).start();

    scenario.assertWaitForDamagedEntriesAndAcceptLoss(client);
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @Test
  void entryWhoseHoldersAreDamagedAndRolledBackIsGivenUpOnlyByTheOperator() {
    releaseLogs();
    appendRecords(2);
    nodes.get(2).kill();
    MemoryStorage backup = nodes.get(1).getDisk().getStorage().copy();
    scenario.commit(client, appendToAll("acknowledged", streams[0]));
    nodes.forEach(SimulatedNode::kill);
    damageTable(nodes.get(0), 0, PartitionKeys.STATE_TABLE);
    nodes.get(1).powerOff();
    nodes.get(1).getDisk().getStorage().restore(backup);
    nodes.forEach(SimulatedNode::start);

    scenario.assertWaitForDamagedEntriesAndAcceptLoss(client);
    cluster.waitUntilReplicated();
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedEntryOfALostReplicaNeedsAnOperatorOnlyIfNoMajorityHasProof(boolean isPowerLost) {
    releaseLogs();
    appendRecords(5);
    SimulatedNode leader = cluster.findLeader(0);
    try (TandemClient writer = scenario.connectClient(leader)) {
      scenario.runFor(SECOND);
      cluster.partition(List.of(leader));
      var _ = writer.commit(appendToAll("uncommitted", streams[0]).build());
      scenario.runFor(SECOND / 10);
      nodes.forEach(isPowerLost ? SimulatedNode::powerOff : SimulatedNode::kill);
      writer.abort();
    }
    scenario.network.heal();
    damageTable(leader, 0, PartitionKeys.STATE_TABLE);
    nodes.forEach(SimulatedNode::start);
    if (isPowerLost) {
      scenario.assertWaitForDamagedEntriesAndAcceptLoss(client);
    }
    cluster.waitUntilReplicated();
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @Test
  void lostTablesAreRememberedAcrossRestartsWithARetentionRule() {
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"other\",\"max_age_s\":3600}"));
    releaseLogs();
    appendRecords(2);
    nodes.get(2).kill();
    scenario.commit(client, appendToAll("acknowledged", streams[0]));
    for (SimulatedNode node : nodes.subList(0, 2)) {
      node.kill();
      damageTable(node, 0, PartitionKeys.STATE_TABLE);
    }
    nodes.forEach(SimulatedNode::start);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      appendRecords(0);
      nodes.subList(0, 2).forEach(SimulatedNode::kill);
      nodes.forEach(SimulatedNode::start);
    }

    scenario.assertWaitForDamagedEntriesAndAcceptLoss(client);
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @Test
  void lastCopiesStayInTheLogIfTheCheckpointIsLostToo() {
    releaseLogs();
    LogRange records = appendLastCopies();
    // After a clean stop, the replay meets no record of the group.
    nodes.forEach(SimulatedNode::stop);
    for (SimulatedNode node : nodes) {
      cluster.waitUntil("the stop", () -> !node.isRunning());
      node.damageStore(createCheckpointKey(0), createCheckpointKey(1), false);
    }
    nodes.forEach(SimulatedNode::start);
    awaitRepairedStores();
    writeGarbage();

    assertThat(cluster.findLeader(0)).isNull();
    assertStoredOnFirstNode(records);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyThatExceedsTheHeapIsRebuiltInParts(boolean isInterrupted) {
    ClusterSettings settings = ClusterSettings.createDefault(3, 1);
    Scenario small = new Scenario(1, settings.withReplication(ReplicationSettings.createTiny()));
    TandemClient writer = small.connectClient();
    List<String> expected = IntStream.range(0, 1500).mapToObj(Integer::toString).toList();
    expected.forEach(text -> small.commit(writer, appendToAll(text, "stream")));
    small.runFor(10 * SECOND);
    for (SimulatedNode node : small.cluster.getNodes()) {
      node.kill();
      damageTable(node, 0, PartitionKeys.STATE_TABLE);
    }
    small.cluster.getNodes().forEach(SimulatedNode::start);

    small.cluster.waitUntil(
        "several parts", () -> small.getCount("replication.replay_continued") > 6);
    if (isInterrupted) {
      small.cluster.getNodes().forEach(SimulatedNode::powerOff);
      small.cluster.getNodes().forEach(SimulatedNode::start);
    }
    small.cluster.waitFor(writer.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}"));

    assertThat(small.readTexts("stream")).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 6})
  void replicaWithDamagedStoreAndLogFreesTheLaterLogAndCanStillBeRebuilt(int damagedIndex) {
    appendRecords(10);
    for (SimulatedNode node : nodes) {
      node.kill();
      damageTable(node, 0, PartitionKeys.STATE_TABLE);
      MemoryStorage storage = node.getDisk().getStorage();
      LogContents.read(storage).records().stream()
          .filter(each -> each.isEntry() && each.getGroupId() == 0)
          .filter(entry -> entry.getIndex() == damagedIndex)
          .forEach(entry -> storage.damageLog(entry.end() - 1, /* isUnreadable= */ true));
    }
    nodes.forEach(SimulatedNode::start);
    awaitRepairedStores();
    IntStream.range(0, 3).forEach(_ -> writeGarbage());
    appendGarbage();
    nodes.forEach(SimulatedNode::kill);
    nodes.forEach(SimulatedNode::start);
    writeGarbage();

    assertThat(cluster.findLeader(0)).isNull();
    for (SimulatedNode node : nodes) {
      assertThat(node.getDisk().getStorage().getDiskUsage().usedBytes()).isLessThan(3_000_000);
      node.kill();
      node.getDisk().getStorage().clearLogReadErrors();
    }
    nodes.forEach(SimulatedNode::start);
    assertThat(scenario.readTexts(streams[0])).isEqualTo(texts);
  }

  @Test
  void operatorIsToldThatNoReplicaHasSurvived() {
    releaseLogs();
    for (SimulatedNode node : nodes) {
      node.kill();
      damageTable(node, 0, PartitionKeys.STATE_TABLE);
    }
    nodes.forEach(SimulatedNode::start);
    scenario.runFor(20 * SECOND);

    assertThat(cluster.waitFor(client.admin("status", "{}")))
        .contains("no surviving replica: partition 0")
        .doesNotContain("trust-disk");
    assertThat(
            cluster.waitFor(client.admin("trust-disk", "{\"all\":true,\"accept_data_loss\":true}")))
        .contains("\"trusted\":false");
  }

  private static byte[] createCheckpointKey(int groupId) {
    return StoreKeys.allocateKey(StoreKeys.NODE_GROUP, 0, Integer.BYTES).putInt(groupId).array();
  }

  private void assertRepaired() {
    awaitRepairedStores();
    cluster.waitUntilReplicated();
    appendRecords(1);
    for (SimulatedNode node : nodes) {
      assertThat(node.getDiskGeneration()).isZero();
      node.kill();
      for (String stream : streams) {
        assertThat(scenario.readTexts(stream)).isEqualTo(texts);
      }
      node.start();
      cluster.waitUntilReplicated();
    }
  }

  private void awaitRepairedStores() {
    cluster.waitUntil(
        "no store is damaged",
        () -> nodes.stream().noneMatch(node -> node.getDisk().getStorage().getStore().isDamaged()));
  }

  private void appendRecords(int count) {
    for (int i = 0; i < count; i++) {
      texts.add("text " + texts.size());
      scenario.commit(client, appendToAll(texts.getLast(), streams));
    }
    // The replay position then is past the records.
    scenario.runFor(2 * cluster.getSettings().replication().checkpointInterval().toNanos());
  }

  private void releaseLogs() {
    writeGarbage();
    assertThat(nodes).allMatch(node -> node.getDisk().getStorage().getLog().hasReleasedRecords());
  }

  private void appendGarbage() {
    for (int i = 0; i < 300; i++, garbageCount++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), streams[1]));
    }
  }

  private void writeGarbage() {
    appendGarbage();
    cluster.waitFor(client.trim(streams[1], texts.size() + garbageCount));
    scenario.runFor(90 * SECOND);
  }

  private LogRange appendLastCopies() {
    SharedLog log = nodes.getFirst().getDisk().getStorage().getLog();
    long startPosition = log.getEndPosition();
    appendRecords(10);
    return new LogRange(startPosition, log.getEndPosition());
  }

  private void assertStoredOnFirstNode(LogRange records) {
    assertThat(nodes.getFirst().getDisk().getStorage().getLog().listStoredRanges())
        .anyMatch(range -> range.start() <= records.start() && range.end() >= records.end());
  }

  private static void damageTable(SimulatedNode node, int partitionId, int tableId) {
    node.damageStore(
        StoreKeys.getTableStart(partitionId, tableId),
        StoreKeys.getTableStart(partitionId, tableId + 1),
        false);
  }

  private static String findStream(int partitionId) {
    return IntStream.range(0, 1000)
        .mapToObj(index -> "stream-" + index)
        .filter(
            name ->
                PartitionMap.createUniform(PARTITION_COUNT).getPartitionId(name.getBytes(UTF_8))
                    == partitionId)
        .findFirst()
        .orElseThrow();
  }
}
