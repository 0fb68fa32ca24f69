package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Garbage is freed wherever it is in the log, and whatever else the log has to keep. */
class LogCleanerTest {
  private static final int RECORD_BYTES = 5000;
  private static final int SMALL_RECORD_BYTES = 2500;
  private static final int TINY_RECORD_BYTES = 500;
  private static final long QUOTA_BYTES = 12 << 20;
  private static final long RESERVE_BYTES = 2 << 20;
  private static final int QUOTA_RECORD_COUNT = (int) (QUOTA_BYTES / RECORD_BYTES);
  private static final List<String> STREAMS =
      IntStream.range(0, 48).mapToObj(index -> "stream-" + index).toList();

  private final Map<String, Long> firstOffsets = new HashMap<>();
  private final Map<String, Long> nextOffsets = new HashMap<>();
  private Scenario scenario;
  private SimulatedCluster cluster;
  private TandemClient client;

  @Test
  void garbageBehindALivePrefixIsFreedBeforeWritesAreRefused() {
    startCluster(3, 3, 3);
    appendRecords(List.of("permanent"), QUOTA_RECORD_COUNT * 6 / 10);

    appendAndTrim("temporary", 2 * QUOTA_RECORD_COUNT);

    assertThat(scenario.getCount("commit.refused_by_leader.DISK_FULL")).isZero();
    assertRecordsOnEveryNode();
  }

  /** The list of the records to move has their streams' names, and exceeds the free space. */
  @Test
  void tinyRecordsOfLongNamesAreMovedInSmallerSteps() {
    startCluster(1, 1, 1);
    for (int round = 0; round < 400; round++) {
      Transaction.Builder builder = Transaction.builder().append("sender", "");
      for (int index = 0; index < 20; index++) {
        builder.append("n".repeat(245) + (20 * round + index), "");
      }
      scenario.commit(client, builder);
    }
    scenario.runFor(5 * SECOND);
    SimulatedNode node = cluster.getNode(0);
    MemoryStorage storage = node.getDisk().getStorage();
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + RESERVE_BYTES * 3 / 4);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":86400}"));
    cluster.waitUntil("the full disk", () -> isNearlyFull(node));

    cluster.waitUntil("free space", () -> !isNearlyFull(node));
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 48})
  void snapshotsWaitForTheCleanerInsteadOfUsingTheReserve(int partitionCount) {
    ClusterSettings settings =
        ClusterSettings.createDefault(3, partitionCount)
            .withReplication(ReplicationSettings.createTiny());
    // The cleaner copies whole batches. As on a real node, they are small beside the reserve.
    startCluster(
        3, Scenario.changeSettings(settings, 3, settings.storage().withSizes(64 << 10, 32 << 10)));
    List<String> streams = listStreamsOfEqualPartitions(partitionCount);
    appendRecords(streams, QUOTA_RECORD_COUNT * 65 / 100);
    SimulatedNode node = cluster.getNode(2);
    node.kill();
    for (int round = 0; round < 2; round++) {
      appendRecords(streams, streams.size());
      appendAndTrim("temporary", QUOTA_RECORD_COUNT / 2);
    }
    long expectedCount = scenario.getCount("replication.snapshot_installed") + partitionCount;

    node.start();
    cluster.waitUntil("the start", node::isServing);
    cluster.waitUntil(
        "the snapshots",
        () ->
            isNearlyFull(node)
                || scenario.getCount("replication.snapshot_installed") >= expectedCount);

    assertThat(isNearlyFull(node)).isFalse();
    assertRecordsOnEveryNode();
  }

  @Test
  void retentionKeepsUpOnADiskThatHoldsLessThanTwoCheckpointIntervals() {
    startCluster(1, 1, 2, ClusterSettings.createDefault(1, 2).replication());
    cluster.waitFor(
        client.admin("retention", "{\"prefix\":\"\",\"max_bytes\":" + QUOTA_BYTES * 6 / 10 + "}"));

    for (int second = 0; second < 120; second++) {
      appendRecords(STREAMS, 40);
      scenario.runFor(SECOND);
    }

    assertThat(scenario.getCount("commit.refused_by_leader.DISK_FULL")).isZero();
  }

  @Test
  void denseSegmentsAreCompactedByThePredictedPressure() {
    startCluster(1, 1, 1);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":86400}"));
    MemoryStorage storage = cluster.getNode(0).getDisk().getStorage();
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + 2 * RESERVE_BYTES);

    // About two thirds of the log are live, which is worth copying at a pressure of two thirds.
    while (scenario.getCount("cleaner.listed_moves") == 0) {
      scenario.commit(client, appendToAll(".".repeat(720), "stream"));
      scenario.runFor(SECOND / 60);
    }

    assertThat(storage.getLog().getSpacePressure()).isLessThan(0.35);
    cluster.waitUntil("the copies", () -> scenario.getCount("cleaner.moved_records") > 0);
  }

  @Test
  void logOfTinyRecordsIsCompactedBeforeRetentionFirstTrims() {
    startCluster(1, 1, 1);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":86400}"));
    MemoryStorage storage = cluster.getNode(0).getDisk().getStorage();
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + RESERVE_BYTES * 3 / 2);

    for (int index = 0; index < 4000; index++) {
      scenario.commit(client, appendToAll("text", "tiny"));
      scenario.runFor(SECOND / 50);
    }

    assertThat(storage.getLog().hasReleasedRecords()).isTrue();
    assertThat(scenario.getCount("commit.refused_by_leader.DISK_FULL")).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 300})
  void readGetsRecentlyTrimmedRecordsWhichAreFreedLater(int firstOffset) {
    startCluster(1, 1, 1);
    appendRecords(List.of("stream"), 300);
    appendRecords(List.of("other"), 300);
    TandemClient reader = scenario.connectClient();
    List<String> texts = new ArrayList<>();
    var read =
        reader.read(
            List.of("stream"),
            Position.earliest(),
            Long.MAX_VALUE,
            record -> {
              if (texts.isEmpty()) {
                reader.setReading(false);
              }
              texts.add(record.getText());
            });
    cluster.waitUntil("the first record", () -> !texts.isEmpty());
    cluster.waitFor(client.trim("stream", firstOffset));
    scenario.runFor(25 * SECOND);
    reader.setReading(true);

    cluster.waitFor(read);
    assertThat(texts).hasSize(300).last().isEqualTo(createText("stream", 299));
    SharedLog log = cluster.getNode(0).getDisk().getStorage().getLog();
    cluster.waitUntil("the release", log::hasReleasedRecords);
  }

  @Test
  void recordsThatAreKeptForReadsAreFreedBeforeSpaceIsShort() {
    startCluster(1, 1, 1);
    SharedLog log = cluster.getNode(0).getDisk().getStorage().getLog();

    // At 400 KB/s, the records of 30 s would exceed the quota.
    for (int second = 0; second < 45; second++) {
      appendRecords(List.of("temporary"), 80);
      assertThat(log.getSpacePressure()).isZero();
      assertRecords();
      trimStream("temporary");
      scenario.runFor(SECOND);
    }
  }

  @Test
  void addedNodeFreesTheDisksOfAFullCluster() {
    startCluster(3, 3, 12);
    // Moves balance the number of replicas, so only equal partitions free a quarter of every disk.
    checkAddedNodeFreesTheDisks(listStreamsOfEqualPartitions(12));
  }

  @Test
  @Disabled("In docs/reference/known-issues.md: moves ignore the sizes of replicas")
  void addedNodeFreesTheDisksOfAFullClusterWithUnequalPartitions() {
    startCluster(3, 3, 12);
    checkAddedNodeFreesTheDisks(STREAMS);
  }

  private void checkAddedNodeFreesTheDisks(List<String> streams) {
    for (int round = 0; round < 10; round++) {
      appendUntilNearlyFull(streams);
      scenario.runFor(5 * SECOND);
    }
    scenario.runFor(20 * SECOND);
    long writtenBytes = cluster.getNode(0).getDisk().getStorage().getDiskUsage().writtenBytes();
    scenario.runFor(20 * SECOND);
    // Without garbage the cleaner copies nothing, whatever the size of the batches.
    assertThat(cluster.getNode(0).getDisk().getStorage().getDiskUsage().writtenBytes())
        .isLessThan(writtenBytes + 50_000);

    cluster.addNode().start();

    cluster.waitUntil(
        "free space", () -> cluster.getNodes().stream().noneMatch(LogCleanerTest::isNearlyFull));
    appendRecords(streams, QUOTA_RECORD_COUNT / 10);
    assertRecords();
  }

  @Test
  void snapshotsReplaceAllReplicasOfANodeThatIsThreeQuartersFull() {
    startCluster(3, 3, 12);
    appendRecords(STREAMS, QUOTA_RECORD_COUNT * 6 / 10);
    SimulatedNode node = cluster.getNode(2);
    node.kill();
    appendAndTrim("temporary", QUOTA_RECORD_COUNT / 2);
    appendRecords(STREAMS, STREAMS.size());
    appendAndTrim("temporary", QUOTA_RECORD_COUNT / 2);

    node.start();
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();

    assertThat(scenario.getCount("replication.snapshot_installed")).isGreaterThanOrEqualTo(12);
    appendRecords(STREAMS, STREAMS.size());
    assertRecordsOnEveryNode();
  }

  @Test
  void replicasWithLostTablesAreRebuiltOnADiskThatIsOverHalfFull() {
    startCluster(3, 3, 12);
    appendAndTrim("temporary", 100);
    scenario.runFor(10 * SECOND);
    appendRecords(STREAMS, QUOTA_RECORD_COUNT * 6 / 10);
    scenario.runFor(10 * SECOND);
    SimulatedNode node = cluster.getNode(2);

    node.damageStore(StoreKeys.getTableStart(0, 0), StoreKeys.getTableStart(12, 0), false);
    scenario.restartNode(node);
    cluster.waitUntil("lost tables", () -> scenario.getCount("replication.tables_lost") >= 12);
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();

    appendRecords(STREAMS, STREAMS.size());
    assertRecordsOnEveryNode();
  }

  @Test
  void logWithoutTrimsRebuildsLostTablesWhileSpaceIsShort() {
    startCluster(1, 1, 2);
    // The entries of tiny records are mostly garbage once they are applied.
    for (int index = 0; index < 2000; index++) {
      scenario.commit(client, appendToAll("text", "tiny"));
    }
    appendRecords(STREAMS, 400);
    SimulatedNode node = cluster.getNode(0);
    MemoryStorage storage = node.getDisk().getStorage();
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + RESERVE_BYTES * 9 / 8);
    scenario.runFor(20 * SECOND);
    assertThat(storage.getLog().getSpacePressure()).isStrictlyBetween(0.0, 1.0);

    node.kill();
    node.damageStore(StoreKeys.getTableStart(0, 0), StoreKeys.getTableStart(2, 0), false);
    node.start();

    cluster.waitUntil("lost tables", () -> scenario.getCount("replication.tables_lost") == 2);
    assertRecords();
  }

  @Test
  void transactionInDoubtPinsOnlyItsOwnSegment() {
    startCluster(3, 1, 3);
    SimulatedNode node = cluster.getNode(0);
    SimulatedNode other = cluster.getNode(1);
    String temporary = scenario.findStream(node, "temporary");
    String[] streams = {scenario.findStream(node, "a"), scenario.findStream(other, "b")};
    scenario.holdMessages(other, node);
    scenario.holdMessages(other, cluster.getNode(2));
    var commit = client.commit(appendToAll("in doubt", streams).build(), Duration.ofHours(1));

    appendAndTrim(temporary, 2 * QUOTA_RECORD_COUNT);

    assertThat(commit).isNotDone();
    scenario.network.heal();
    cluster.waitFor(commit);
    assertThat(scenario.readTexts(streams)).containsExactly("in doubt", "in doubt");
  }

  @Test
  void transactionInDoubtDelaysOnlyTheExpiryOfItsOwnRecords() {
    startCluster(3, 1, 3);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":20}"));
    SimulatedNode node = cluster.getNode(0);
    SimulatedNode other = cluster.getNode(1);
    String unrelated = scenario.findStream(node, "unrelated");
    String blocked = scenario.findStream(node, "blocked");
    Transaction transaction = appendToAll("late", blocked, scenario.findStream(other, "b")).build();
    scenario.listOtherNodes(other).forEach(peer -> scenario.holdMessages(other, peer));
    var commit = client.commit(transaction, Duration.ofHours(1));
    scenario.runFor(SECOND);
    appendRecords(List.of(unrelated), 5);

    scenario.runFor(19 * SECOND);
    assertThat(cluster.waitFor(client.stat(unrelated)).firstOffset()).isZero();
    scenario.runFor(15 * SECOND);
    assertThat(cluster.waitFor(client.stat(unrelated)).firstOffset()).isEqualTo(5);

    assertThat(commit).isNotDone();
    scenario.network.heal();
    cluster.waitFor(commit);
    scenario.runFor(18 * SECOND);
    assertThat(scenario.readTexts(blocked)).containsExactly("late");
    scenario.runFor(15 * SECOND);
    assertThat(scenario.readTexts(blocked)).isEmpty();
  }

  @Test
  void replicaThatWaitsForAnUnreadableEntryPinsOnlyTheLogThatItSearches() {
    startCluster(1, 1, 2, ClusterSettings.createDefault(1, 2).replication());
    String damaged = findStreamOfPartition(0);
    appendRecords(List.of(damaged), 10);
    SimulatedNode node = cluster.getNode(0);
    MemoryStorage storage = node.getDisk().getStorage();
    storage.commitAll();
    node.kill();
    LogContents.read(storage).records().stream()
        .filter(record -> record.containsText(damaged + "@6"))
        .forEach(record -> storage.damageLog(record.findText(damaged + "@6") + 1000, true));
    node.start();

    appendAndTrim(findStreamOfPartition(1), 2 * QUOTA_RECORD_COUNT);

    assertThat(cluster.findLeader(0)).isNull();
    storage.clearLogReadErrors();
    scenario.restartNode(node);
    assertThat(scenario.readTexts(damaged)).hasSize(10).contains(createText(damaged, 6));
  }

  @Test
  void replicaWithLostTablesAndNoLeaderPinsOnlyTheOlderLog() {
    startCluster(1, 1, 2);
    String temporary = findStreamOfPartition(1);
    appendAndTrim(temporary, 100);
    scenario.runFor(10 * SECOND);
    appendRecords(List.of(findStreamOfPartition(0)), 10);
    SimulatedNode node = cluster.getNode(0);
    SharedLog log = node.getDisk().getStorage().getLog();
    long position = log.getEndPosition() - RECORD_BYTES;
    scenario.runFor(10 * SECOND);
    node.kill();
    node.damageStore(StoreKeys.getTableStart(0, 0), StoreKeys.getTableStart(1, 0), false);
    node.start();

    appendAndTrim(temporary, 2 * QUOTA_RECORD_COUNT);

    assertThat(cluster.findLeader(0)).isNull();
    assertThat(node.getDisk().getStorage().getLog().isReleased(position)).isFalse();
  }

  @Test
  void replayedReplicaWithoutAMajorityPinsOnlyTheOlderLog() {
    startCluster(5, 3, 10);
    int lostId =
        IntStream.range(0, 10)
            .filter(id -> findSeparatePartition(id) >= 0)
            .findFirst()
            .orElseThrow();
    String temporary = findStreamOfPartition(findSeparatePartition(lostId));
    appendRecords(List.of(findStreamOfPartition(lostId)), 10);
    scenario.runFor(10 * SECOND);
    List<SimulatedNode> replicas = listReplicas(lostId);
    SimulatedNode node =
        replicas.stream()
            .filter(listReplicas(findSeparatePartition(lostId))::contains)
            .findFirst()
            .orElseThrow();
    replicas.forEach(SimulatedNode::kill);
    node.damageStore(
        StoreKeys.getTableStart(lostId, 0), StoreKeys.getTableStart(lostId + 1, 0), false);
    node.start();
    cluster.waitUntil("the start", node::isServing);
    client = scenario.connectClient(node);

    appendAndTrim(temporary, QUOTA_RECORD_COUNT * 3 / 2);

    assertThat(scenario.getCount("replication.tables_lost")).isOne();
    assertThat(cluster.findLeader(lostId)).isNull();
    replicas.stream().filter(replica -> !replica.isRunning()).forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
    assertRecordsOnEveryNode();
  }

  @Test
  void tinyTrimsDoNotUseUpTheReserve() {
    // The trims come faster than the cleaner's runs, and take twice the free space.
    startCluster(3, 3, 1);
    Transaction.Builder builder = Transaction.builder();
    IntStream.range(0, 3000).forEach(_ -> builder.append("queue", ""));
    scenario.commit(client, builder);
    for (SimulatedNode node : cluster.getNodes()) {
      MemoryStorage storage = node.getDisk().getStorage();
      storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + (192 << 10));
    }

    for (int offset = 1; offset <= 3000; offset++) {
      cluster.waitFor(client.trim("queue", offset));
    }

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isServing);
  }

  @Test
  void exportFindsTheRecordsThatTheCleanerMovesMeanwhile() {
    ReplicationSettings tiny = ReplicationSettings.createTiny();
    startCluster(
        3,
        3,
        2,
        new ReplicationSettings(
            tiny.checkpointBytes(),
            tiny.checkpointInterval(),
            tiny.unappliedBytes(),
            tiny.followerWindowBytes(),
            tiny.operationsBytes(),
            50_000,
            tiny.chunkBytes(),
            tiny.recentEntryCount()));
    String kept = findStreamOfPartition(0);
    String temporary = findStreamOfPartition(1);
    appendAndTrim(kept, 100);
    scenario.runFor(10 * SECOND);
    appendRecords(List.of(kept, temporary), 400);
    SimulatedNode replaced = scenario.listOtherNodes(scenario.findLeader(kept)).getLast();
    replaced.wipe();
    replaced.start();
    cluster.waitUntil("the exports", () -> scenario.getCount("replication.snapshot_started") >= 2);

    for (SimulatedNode peer : scenario.listOtherNodes(replaced)) {
      MemoryStorage storage = peer.getDisk().getStorage();
      storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + RESERVE_BYTES * 3 / 4);
    }
    trimStream(temporary);
    cluster.waitUntil("the release", () -> scenario.getCount("cleaner.released_pinned_log") > 0);
    cluster.waitUntilReplicated();

    // Only the export of the trimmed records starts again.
    assertThat(scenario.getCount("replication.snapshot_log_released")).isLessThanOrEqualTo(1);
    assertRecordsOnEveryNode();
  }

  @Test
  void powerLossAfterEachStepOfARunLosesNoRecord() {
    int stepCount = 0;
    for (boolean isFinished = false; !isFinished; stepCount++) {
      startCluster(1, 1, 2);
      appendRecords(List.of("dense"), 40);
      for (int round = 0; round < 12; round++) {
        appendRecords(List.of("small-" + round), 1);
        appendRecords(List.of("temporary"), 5);
      }
      SimulatedNode node = cluster.getNode(0);
      trimStream("temporary");
      long trimPosition = node.getDisk().getStorage().getLog().getEndPosition();
      Scheduler scheduler = cluster.getScheduler();
      SharedLog log = node.getDisk().getStorage().getLog();
      // The first copies. Other entries take less than two records.
      scheduler.runUntil(
          () -> log.getEndPosition() > trimPosition + 2 * SMALL_RECORD_BYTES, 10 * SECOND);
      assertThat(log.getEndPosition()).isGreaterThan(trimPosition + 2 * SMALL_RECORD_BYTES);
      long releaseCount = scenario.getCount("cleaner.released_log");
      long eventCount = scheduler.getEventCount() + stepCount;
      scheduler.runUntil(() -> scheduler.getEventCount() >= eventCount, 10 * SECOND);
      assertThat(stepCount).isLessThan(200);
      isFinished = scenario.getCount("cleaner.released_log") > releaseCount;

      node.powerOff();
      node.start();
      cluster.waitUntilReplicated();
      scenario.runFor(5 * SECOND);
      assertThat(node.getDisk().getStorage().getLog().listStoredRanges()).hasSizeGreaterThan(1);
      assertRecords();
    }
    assertThat(stepCount).isGreaterThan(10);
  }

  @Test
  void powerLossAfterEachEventOfABurstOfStepsLosesNoRecord() {
    int eventIndex = 0;
    for (boolean isFinished = false; !isFinished; eventIndex++) {
      // A step copies a few segments' records, and all steps change the same two chunks.
      startNodeWithSmallSteps(8 << 10);
      for (int round = 0; round < 12; round++) {
        appendRecords(List.of("tiny-a", "tiny-b"), 4);
        appendRecords(List.of("temporary"), 5);
      }
      SimulatedNode node = cluster.getNode(0);
      Scheduler scheduler = cluster.getScheduler();
      trimStream("temporary");
      scheduler.runUntil(() -> scenario.getCount("cleaner.listed_moves") > 0, 10 * SECOND);
      long releaseCount = scenario.getCount("cleaner.released_log");
      long eventCount = scheduler.getEventCount() + eventIndex;
      scheduler.runUntil(() -> scheduler.getEventCount() >= eventCount, 10 * SECOND);
      assertThat(eventIndex).isLessThan(200);
      isFinished = scenario.getCount("cleaner.released_log") > releaseCount;
      if (isFinished) {
        assertThat(scenario.getCount("cleaner.moved_records")).isGreaterThan(2);
      }

      node.powerOff();
      node.start();
      cluster.waitUntilReplicated();
      scenario.runFor(5 * SECOND);

      assertThat(node.getDisk().getStorage().getLog().hasReleasedRecords()).isTrue();
      assertRecords();
    }
  }

  private void startCluster(int nodeCount, int replicaCount, int partitionCount) {
    startCluster(nodeCount, replicaCount, partitionCount, ReplicationSettings.createTiny());
  }

  private void startCluster(
      int nodeCount, int replicaCount, int partitionCount, ReplicationSettings replication) {
    startCluster(
        replicaCount,
        ClusterSettings.createDefault(nodeCount, partitionCount).withReplication(replication));
  }

  /** A step of the cleaner copies about half of {@code admissionBytes}. */
  private void startNodeWithSmallSteps(long admissionBytes) {
    ClusterSettings settings = ClusterSettings.createDefault(1, 1);
    DataSettings data = settings.data();
    startCluster(
        1,
        settings
            .withReplication(ReplicationSettings.createTiny())
            .withData(
                new DataSettings(
                    data.retryWindow(),
                    data.keyWindow(),
                    admissionBytes,
                    data.clientBufferBytes(),
                    data.followBytes(),
                    data.memory(),
                    data.keyFilterBytes(),
                    data.maintenanceInterval(),
                    data.eraseDeadline())));
  }

  private void startCluster(int replicaCount, ClusterSettings settings) {
    scenario =
        new Scenario(
            1,
            Scenario.changeSettings(
                settings,
                replicaCount,
                settings.storage().withDiskLimits(RESERVE_BYTES, QUOTA_BYTES)));
    cluster = scenario.cluster;
    client = scenario.connectClient(cluster.getNode(0));
    firstOffsets.clear();
    nextOffsets.clear();
  }

  private List<String> listStreamsOfEqualPartitions(int partitionCount) {
    int[] streamCounts = new int[partitionCount];
    List<String> streams = new ArrayList<>();
    for (int index = 0; streams.size() < STREAMS.size(); index++) {
      String stream = "stream-" + index;
      if (streamCounts[cluster.getPartitionId(stream)]++ < STREAMS.size() / partitionCount) {
        streams.add(stream);
      }
    }
    return streams;
  }

  private String findStreamOfPartition(int partitionId) {
    return STREAMS.stream()
        .filter(stream -> cluster.getPartitionId(stream) == partitionId)
        .findFirst()
        .orElseThrow();
  }

  private List<SimulatedNode> listReplicas(int partitionId) {
    return cluster.getNodes().stream()
        .filter(
            node ->
                node.getReplicaStatuses().stream()
                    .anyMatch(status -> status.groupId() == partitionId))
        .toList();
  }

  /** Returns a partition that shares exactly one node with {@code partitionId}, or -1. */
  private int findSeparatePartition(int partitionId) {
    return IntStream.range(0, cluster.getSettings().partitionCount())
        .filter(
            id ->
                listReplicas(id).stream().filter(listReplicas(partitionId)::contains).count() == 1)
        .findFirst()
        .orElse(-1);
  }

  private void appendRecords(List<String> streams, int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      String stream = streams.get(index % streams.size());
      long offset = nextOffsets.merge(stream, 1L, Long::sum) - 1;
      scenario.commit(client, appendToAll(createText(stream, offset), stream));
    }
  }

  private void appendUntilNearlyFull(List<String> streams) {
    for (int index = 0;
        cluster.getNodes().stream().noneMatch(LogCleanerTest::isNearlyFull);
        index++) {
      String stream = streams.get(index % streams.size());
      long offset = nextOffsets.getOrDefault(stream, 0L);
      var commit =
          client.commit(
              appendToAll(createText(stream, offset), stream).build(), Duration.ofSeconds(1));
      if (cluster.waitFor(commit.handle((_, error) -> error == null))) {
        nextOffsets.put(stream, offset + 1);
      }
    }
  }

  /** Writes 250 KB a second, and trims them each second. */
  private void appendAndTrim(String stream, int recordCount) {
    for (int count = 0; count < recordCount; count += 50) {
      appendRecords(List.of(stream), 50);
      trimStream(stream);
      scenario.runFor(SECOND);
    }
  }

  private void trimStream(String stream) {
    firstOffsets.put(stream, nextOffsets.get(stream));
    cluster.waitFor(client.trim(stream, nextOffsets.get(stream)));
  }

  private void assertRecordsOnEveryNode() {
    for (SimulatedNode node : cluster.getNodes()) {
      scenario.restartNode(node);
      cluster.waitUntilReplicated();
      assertRecords();
    }
  }

  private void assertRecords() {
    nextOffsets.forEach(
        (stream, nextOffset) ->
            assertThat(cluster.waitFor(client.readAll(List.of(stream), Position.earliest())))
                .map(StreamRecord::getText)
                .isEqualTo(
                    LongStream.range(firstOffsets.getOrDefault(stream, 0L), nextOffset)
                        .mapToObj(offset -> createText(stream, offset))
                        .toList()));
    assertThat(scenario.getCount("record.damaged")).isZero();
    assertThat(scenario.getCount("scrub.damaged_record")).isZero();
  }

  private static boolean isNearlyFull(SimulatedNode node) {
    return node.getDisk().getStorage().getLog().isNearlyFull();
  }

  private static String createText(String stream, long offset) {
    String prefix = stream + "@" + offset;
    int byteCount =
        stream.startsWith("small")
            ? SMALL_RECORD_BYTES
            : stream.startsWith("tiny") ? TINY_RECORD_BYTES : RECORD_BYTES;
    return prefix + ".".repeat(byteCount - prefix.length());
  }
}
