package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.Position;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.ScrubStatus.State;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.LogContents.LogRecord;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.NetworkSettings;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No faulty disk, cleaner or repair changes or loses the record at a stream's offset. */
class RecordIntegrityTest {
  private static final String STREAM = "stream";
  private static final int FRAME_HEADER_BYTES = 12;

  /** Longer than a checkpoint interval, and than the simulated scrub's interval with one pass. */
  private static final long PASS_NANOS = 40 * SECOND;

  private final List<String> texts = new ArrayList<>();
  private Scenario scenario;
  private TandemClient client;
  private SimulatedNode leader;
  private MemoryStorage storage;

  @Test
  void readDetectsAMisdirectedWrite() {
    startCluster(3);
    misdirectWrite();

    assertThat(scenario.readTexts(STREAM)).isEqualTo(texts);
    assertThat(scenario.getCount("record.repaired")).isPositive();
  }

  @Test
  void scrubRepairsAMisdirectedWrite() {
    startCluster(3);
    misdirectWrite();
    scenario.runFor(PASS_NANOS);

    assertThat(scenario.getCount("record.repaired")).isPositive();
    assertReadNeedsNoRepair();
  }

  @Test
  void snapshotDoesNotExportAMisdirectedWrite() {
    startCluster(3);
    trimFillerRecords();
    scenario.runFor(2 * PASS_NANOS);
    misdirectWrite();
    for (SimulatedNode follower : scenario.listOtherNodes(leader)) {
      follower.wipe();
      follower.start();
      scenario.cluster.waitUntilReplicated();
    }
    leader.kill();

    assertThat(scenario.getCount("replication.snapshot_installed")).isGreaterThanOrEqualTo(2);
    assertThat(scenario.readTexts(STREAM)).isEqualTo(texts);
  }

  @Test
  void cleanerDoesNotMoveAMisdirectedWrite() {
    startCluster(
        ClusterSettings.createDefault(3, 1).withReplication(ReplicationSettings.createTiny()));
    misdirectWrite();
    long endPosition = storage.getLog().getEndPosition();
    trimFillerRecords();
    scenario.cluster.waitUntil(
        "the release", () -> storage.getLog().getStartPosition() > endPosition);

    assertReadNeedsNoRepair();
  }

  @Test
  void cleanerKeepsARecordDuringATransientReadError() {
    startCluster(1);
    appendRecords(20);
    storage.damageLog(findLastCopy(leader, texts.get(10)), /* isUnreadable= */ true);
    long endPosition = storage.getLog().getEndPosition();
    trimFillerRecords();
    scenario.runFor(3 * PASS_NANOS);
    assertThat(scenario.getCount("cleaner.moved_records")).isEqualTo(1);
    assertThat(getState(leader)).isEqualTo(State.REPAIRING_LOG);

    storage.clearLogReadErrors();
    scenario.runFor(2 * PASS_NANOS);
    assertReadNeedsNoRepair();
    assertThat(storage.getLog().getStartPosition()).isGreaterThan(endPosition);
  }

  @ParameterizedTest
  @CsvSource({"1, 1, true, true", "3, 3, true, true", "3, 2, false, true", "3, 2, true, false"})
  void followEndsOnlyAtARecordThatIsDamagedOnEveryRunningReplica(
      int nodeCount, int damagedCount, boolean areOthersRunning, boolean isErrorExpected) {
    startCluster(nodeCount);
    appendRecords(20);
    appendFillerRecords();
    List<SimulatedNode> nodes = new ArrayList<>(scenario.listOtherNodes(leader));
    nodes.addFirst(leader);
    for (SimulatedNode node : nodes.subList(0, damagedCount)) {
      node.getDisk()
          .getStorage()
          .damageLog(findLastCopy(node, texts.get(10)), /* isUnreadable= */ false);
    }
    if (!areOthersRunning) {
      nodes.subList(damagedCount, nodeCount).forEach(SimulatedNode::kill);
    }

    FollowEvents events = FollowEvents.followStream(client, STREAM, Position.offset(0));
    scenario.runFor(PASS_NANOS);

    if (isErrorExpected) {
      assertThat(events.texts).isEqualTo(texts.subList(0, 10));
      assertThat(events.error).hasMessageContaining("offset 10 of stream \"stream\" is damaged");
      FollowEvents.followStream(client, STREAM, Position.offset(11))
          .awaitTexts(scenario, texts.subList(11, 20));
    } else {
      events.awaitTexts(scenario, texts);
    }
  }

  /** Only the followers can verify the leader's damaged record, by comparing their copies. */
  @Test
  void followWaitsWhileThePeersStoreTheirRepairedCopies() {
    damageFrameWithoutChecksums(2, 10, 18);
    for (SimulatedNode follower : scenario.listOtherNodes(leader)) {
      // These jobs occupy the store worker for about 30 s.
      for (int i = 0; i < 50_000; i++) {
        follower.getProcess().getLoop(0).runInStoreOrder(() -> true, _ -> {});
      }
    }

    FollowEvents events = FollowEvents.followStream(client, STREAM, Position.offset(2));
    scenario.runFor(PASS_NANOS / 2);
    assertThat(events.texts).isEmpty();
    assertThat(events.error).isNull();

    scenario.runFor(PASS_NANOS);
    events.awaitTexts(scenario, texts.subList(2, 20));
  }

  @Test
  void followEndsAtARecordThatNoReplicaCanVerify() {
    damageFrameWithoutChecksums(2, 2, 18);

    FollowEvents events = FollowEvents.followStream(client, STREAM, Position.offset(2));
    scenario.runFor(PASS_NANOS);

    assertThat(events.error).hasMessageContaining("offset 2 of stream \"stream\" is damaged");
  }

  @Test
  void trimOfAnIrreparableRecordLetsTheCleanerContinue() {
    startCluster(1);
    appendRecords(20);
    storage.damageLog(findLastCopy(leader, texts.get(10)), /* isUnreadable= */ false);
    long endPosition = storage.getLog().getEndPosition();
    trimFillerRecords();
    scenario.runFor(2 * PASS_NANOS);
    scenario.cluster.waitFor(client.trim(STREAM, 11));
    texts.subList(0, 11).clear();
    scenario.runFor(3 * PASS_NANOS);

    assertReadNeedsNoRepair();
    assertThat(storage.getLog().getStartPosition()).isGreaterThan(endPosition);
  }

  /** The stores of data formats 1 to 4 have no end position of the copies. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void damagedTailDoesNotReuseThePositionsOfMovedRecords(boolean hasCopyEndPosition) {
    startCluster(3);
    appendRecords(100);
    trimFillerRecords();
    scenario.cluster.waitUntil("the release", () -> storage.getLog().hasReleasedRecords());
    long copyPosition = findLastCopy(leader, texts.getLast());
    long endPosition = storage.getLog().getEndPosition();
    leader.kill();
    for (long position = copyPosition & -LogContents.BLOCK_BYTES;
        position < endPosition;
        position += LogContents.BLOCK_BYTES) {
      storage.revertLogBlock(position);
    }
    if (!hasCopyEndPosition) {
      storage
          .getStore()
          .write(
              batch ->
                  batch.delete(
                      StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.COPY_END_TABLE)));
      storage.getStore().flush();
    }
    leader.start();
    scenario.cluster.waitUntil("the start", leader::isServing);

    assertThat(storage.getLog().getEndPosition()).isGreaterThan(copyPosition);
    scenario.runFor(PASS_NANOS);
    assertThat(scenario.getCount("record.repaired")).isPositive();
    assertReadNeedsNoRepair();
  }

  @Test
  void damageThatAReadFindsEndsTheVerifiedState() {
    startCluster(1);
    appendRecords(1);
    appendFillerRecords();
    storage.damageLog(findLastCopy(leader, texts.getFirst()), /* isUnreadable= */ false);
    var _ = client.readAll(List.of(STREAM), Position.earliest());
    scenario.runFor(2 * SECOND);

    assertThat(scenario.getCount("record.damaged")).isPositive();
    assertThat(scenario.getCount("scrub.damaged_log")).isZero();
    assertThat(getState(leader)).isEqualTo(State.REPAIRING_LOG);
    assertThat(leader.getNode().getScrubStatus().damagedRecordCount()).isEqualTo(1);
  }

  @Test
  void damageInARunningImportIsRepairedBeforeTheNodeIsVerified() {
    startCluster(createSlowLinkSettings(256 << 10));
    trimFillerRecords();
    scenario.runFor(2 * PASS_NANOS);
    appendRecords(1);
    for (int i = 0; i < 300; i++) {
      scenario.commit(client, appendToAll(".".repeat(50_000), "the-last-stream"));
    }
    scenario.runFor(PASS_NANOS);
    SimulatedNode follower = scenario.listOtherNodes(leader).getFirst();
    follower.wipe();
    follower.start();
    scenario.runFor(20 * SECOND);
    follower
        .getDisk()
        .getStorage()
        .damageLog(findLastCopy(follower, texts.getFirst()), /* isUnreadable= */ false);
    long installedCount = scenario.getCount("replication.snapshot_installed");
    scenario.cluster.waitUntil("the scrub", () -> scenario.getCount("scrub.damaged_log") > 0);
    scenario.runFor(5 * SECOND);
    assertThat(scenario.getCount("replication.snapshot_installed")).isEqualTo(installedCount);

    assertThat(
            scenario
                .cluster
                .getScheduler()
                .runUntil(() -> getState(follower) == State.VERIFIED, 4 * PASS_NANOS))
        .isTrue();
    assertThat(scenario.getCount("record.repaired")).isPositive();
  }

  @Test
  void restartWithoutATrimKeepsTheEntriesThatRebuildALostStore() {
    startCluster(1);
    for (int i = 0; i < 500; i++) {
      appendRecords(1);
      scenario.runFor(SECOND / 5);
    }
    scenario.restartNode(leader);
    scenario.runFor(PASS_NANOS);
    assertThat(storage.getLog().hasReleasedRecords()).isFalse();

    leader.kill();
    leader.damageStore(
        StoreKeys.getTableStart(0, 0), StoreKeys.getTableStart(1, 0), /* isLatent= */ false);
    leader.start();
    assertThat(scenario.readTexts(STREAM)).isEqualTo(texts);
    assertThat(scenario.getCount("replication.tables_lost")).isEqualTo(1);
  }

  @Test
  void restartBetweenAStoredTrimAndItsCleaningFreesTheSpace() {
    startCluster(1);
    trimFillerRecords();
    leader.stop();
    scenario.cluster.waitUntil("the stop", () -> !leader.isRunning());
    assertThat(scenario.getCount("cleaner.released_log")).isZero();

    leader.start();
    scenario.runFor(10 * SECOND);
    assertThat(storage.getLog().hasReleasedRecords()).isTrue();
  }

  @Test
  void repairWaitsForARecordThatTakesSecondsToArrive() {
    startCluster(createSlowLinkSettings(128 << 10));
    texts.add("large" + ".".repeat(200_000));
    scenario.commit(client, appendToAll(texts.getFirst(), STREAM));
    appendFillerRecords();
    storage.damageLog(findLastCopy(leader, "large"), /* isUnreadable= */ false);
    scenario.runFor(PASS_NANOS);

    assertThat(scenario.getCount("record.repaired")).isPositive();
    assertReadNeedsNoRepair();
  }

  private static ClusterSettings createSlowLinkSettings(long bytesPerSecond) {
    return ClusterSettings.createDefault(3, 1)
        .withNetwork(new NetworkSettings(SECOND / 1000, bytesPerSecond, 8 << 10, 4 << 10, 0));
  }

  private void startCluster(int nodeCount) {
    startCluster(ClusterSettings.createDefault(nodeCount, 1));
  }

  private void startCluster(ClusterSettings settings) {
    scenario = new Scenario(1, settings);
    leader = scenario.findLeader(STREAM);
    client = scenario.connectClient(leader);
    storage = leader.getDisk().getStorage();
  }

  /** Replaces a record on the leader's disk by a later one of the same stream and length. */
  private void misdirectWrite() {
    appendRecords(100);
    appendFillerRecords();
    List<LogRecord> group =
        LogContents.read(storage).groupAlignedPayloads().stream()
            .filter(entries -> entries.getFirst().containsText("record "))
            .findFirst()
            .orElseThrow();
    LogContents.misdirectPayload(storage, group.getLast(), group.getFirst());
  }

  /**
   * Indexes one transaction as data format 4 does, and damages one record's checksum on each node.
   * The first of {@code damagedOffsets} is the leader's.
   */
  private void damageFrameWithoutChecksums(int... damagedOffsets) {
    startCluster(damagedOffsets.length);
    Transaction.Builder transaction = Transaction.builder();
    for (int offset = 0; offset < 20; offset++) {
      texts.add("record %04d".formatted(offset));
      transaction.append(STREAM, texts.getLast());
    }
    scenario.commit(client, transaction);
    appendFillerRecords();
    scenario.runFor(PASS_NANOS);
    List<SimulatedNode> nodes = new ArrayList<>(scenario.listOtherNodes(leader));
    nodes.addFirst(leader);
    for (int index = 0; index < nodes.size(); index++) {
      MemoryStorage nodeStorage = nodes.get(index).getDisk().getStorage();
      IndexChunk chunk = removeIndexChecksums(nodeStorage.getStore());
      nodeStorage.damageLog(
          chunk.getPosition(damagedOffsets[index]) + FRAME_HEADER_BYTES, /* isUnreadable= */ false);
    }
  }

  /** Returns the stream's only chunk. */
  private static IndexChunk removeIndexChecksums(KeyValueStore store) {
    StreamName name = new StreamName(STREAM.getBytes(UTF_8));
    List<IndexChunk> chunks = new ArrayList<>();
    PartitionKeys.scanChunks(store, 0, name, 0, chunks::add);
    assertThat(chunks).hasSize(1);
    IndexChunk chunk = chunks.getFirst();
    for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
      chunk.setLocation(offset, chunk.getPosition(offset), StoredRecord.UNKNOWN_CHECKSUM);
    }
    store.write(batch -> chunk.store(batch, 0, name));
    return chunk;
  }

  private void appendRecords(int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      texts.add("record %04d".formatted(texts.size()));
      scenario.commit(client, appendToAll(texts.getLast(), STREAM));
    }
  }

  /** Pushes the earlier records out of the log's buffer. */
  private void appendFillerRecords() {
    for (int i = 0; i < 120; i++) {
      scenario.commit(client, appendToAll(".".repeat(10_000), "filler"));
    }
  }

  private void trimFillerRecords() {
    appendFillerRecords();
    scenario.cluster.waitFor(
        client.trim("filler", scenario.cluster.waitFor(client.stat("filler")).nextOffset()));
  }

  private void assertReadNeedsNoRepair() {
    scenario.cluster.waitUntil("the verified state", () -> getState(leader) == State.VERIFIED);
    long damagedCount = scenario.getCount("record.damaged");
    assertThat(scenario.readTexts(STREAM)).isEqualTo(texts);
    assertThat(scenario.getCount("record.damaged")).isEqualTo(damagedCount);
  }

  private static long findLastCopy(SimulatedNode node, String text) {
    return LogContents.read(node.getDisk().getStorage()).records().reversed().stream()
        .filter(record -> record.containsText(text))
        .findFirst()
        .orElseThrow()
        .findText(text);
  }

  private static State getState(SimulatedNode node) {
    return node.getNode().getScrubStatus().state();
  }
}
