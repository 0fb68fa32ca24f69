package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.DataSettings;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The cleaner frees a log in which small permanent records lie between trimmed ones. */
class CleanerThroughputTest {
  private static final int PERMANENT_STREAM_COUNT = 4;
  private static final int SEGMENT_BYTES = 32 << 10;

  private Scenario scenario;
  private TandemClient client;
  private SimulatedNode node;
  private MemoryStorage storage;
  private int roundCount;

  @Test
  void neighboringRecordsShareTheirDiskReads() {
    writeMixedLog(1000, 1 << 20);
    scenario.restartNode(node);
    scenario.runFor(10 * SECOND);

    trimTemporaryStream();
    Scheduler scheduler = scenario.cluster.getScheduler();
    assertThat(scheduler.runUntil(this::hasStoredPlan, 10 * SECOND)).isTrue();
    long startReadCount = storage.getLogReadCount();
    assertThat(scheduler.runUntil(() -> !hasStoredPlan(), 10 * SECOND)).isTrue();

    assertThat(storage.getLogReadCount() - startReadCount).isBetween(1L, (long) roundCount);
    scenario.cluster.waitUntil("the release", storage.getLog()::hasReleasedRecords);
    assertPermanentRecords();
  }

  @Test
  void oneRunReleasesItsSegmentsStepByStep() {
    writeMixedLog(400, 16 << 10);
    limitHeadroom();
    long startBytes = storage.getDiskUsage().usedBytes();

    trimTemporaryStream();
    scenario.cluster.waitUntil("the plan", this::hasStoredPlan);
    long startReleaseCount = scenario.getCount("cleaner.released_log");
    scenario.cluster.waitUntil("the end of the run", () -> !hasStoredPlan());

    assertThat(scenario.getCount("cleaner.released_log") - startReleaseCount).isGreaterThan(3);
    assertThat(storage.getDiskUsage().usedBytes()).isLessThan(startBytes / 2);
    assertPermanentRecords();
  }

  @Test
  void powerLossAfterEachEventOfARunWithSeveralStepsLosesNoRecord() {
    int eventCount = 0;
    for (long releaseCount = 0; releaseCount < 3; eventCount++) {
      writeMixedLog(60, 4 << 10);
      limitHeadroom();
      trimTemporaryStream();
      Scheduler scheduler = scenario.cluster.getScheduler();
      assertThat(scheduler.runUntil(this::hasStoredPlan, 10 * SECOND)).isTrue();
      long endEventCount = scheduler.getEventCount() + eventCount;
      scheduler.runUntil(() -> scheduler.getEventCount() >= endEventCount, 10 * SECOND);
      releaseCount = scenario.getCount("cleaner.released_log");
      assertThat(eventCount).isLessThan(400);

      node.powerOff();
      node.start();
      scenario.cluster.waitUntilReplicated();
      scenario.runFor(5 * SECOND);

      assertThat(storage.getLog().hasReleasedRecords()).isTrue();
      assertThat(hasStoredPlan()).isFalse();
      assertPermanentRecords();
    }
    assertThat(eventCount).isGreaterThan(30);
  }

  @Test
  void fullDiskIsCleanedAlthoughBackgroundThreadsGetNoCpu() {
    writeMixedLog(400, 16 << 10);
    trimTemporaryStream();
    scenario.cluster.waitUntil("the plan", this::hasStoredPlan);
    node.getProcess().setBackgroundDelayNanos(3600 * SECOND);
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + (256 << 10));
    assertThat(storage.getLog().isNearlyFull()).isTrue();

    scenario.runFor(10 * SECOND);

    assertThat(storage.getLog().isNearlyFull()).isFalse();
  }

  @Test
  void segmentsWhoseRecordsAreAllTrimmedAreFreedWithoutScansOfTheIndex() {
    writeMixedLog(0, 1 << 20);
    String[] streams =
        IntStream.range(0, 20).mapToObj(index -> "s-" + index).toArray(String[]::new);
    scenario.cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_bytes\":3000000}"));

    for (int round = 0; round < 600; round++) {
      scenario.commit(client, Scenario.appendToAll("x".repeat(1000), streams));
      scenario.runFor(SECOND / 5);
    }

    assertThat(storage.getDiskUsage().writtenBytes()).isGreaterThan(12_000_000);
    assertThat(storage.getDiskUsage().usedBytes()).isLessThan(5_000_000);
    assertThat(scenario.getCount("cleaner.recounted_index")).isOne();
    assertThat(scenario.getCount("cleaner.listed_moves")).isZero();
    assertThat(scenario.readTexts(streams)).hasSizeGreaterThan(2800);
    assertThat(scenario.getCount("record.damaged")).isZero();
  }

  @Test
  void partitionsTrimOneAfterAnother() {
    int partitionCount = 8;
    scenario = Scenario.startUnreplicated(1, partitionCount);
    client = scenario.connectClient();
    String[] streams = IntStream.range(0, 100).mapToObj(i -> "s-" + i).toArray(String[]::new);
    scenario.commit(client, Scenario.appendToAll("text", streams));
    scenario.runFor(60 * SECOND);
    scenario.cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":1}"));

    Set<Long> trimCounts = new HashSet<>();
    for (int tick = 0; tick < 100; tick++) {
      scenario.runFor(SECOND / 10);
      trimCounts.add(scenario.getCount("retention.trimmed"));
    }

    assertThat(trimCounts).hasSize(partitionCount + 1);
    assertThat(scenario.readTexts(streams)).isEmpty();
  }

  /** Each round appends a record of 100 bytes to each permanent stream, and 5,000 bytes to trim. */
  private void writeMixedLog(int newRoundCount, long stepBytes) {
    roundCount = newRoundCount;
    ReplicationSettings tiny = ReplicationSettings.createTiny();
    ReplicationSettings withLargeBatches =
        new ReplicationSettings(
            tiny.checkpointBytes(),
            tiny.checkpointInterval(),
            tiny.unappliedBytes(),
            tiny.followerWindowBytes(),
            /* operationsBytes= */ 32 << 20,
            tiny.catchUpBytesPerSecond(),
            tiny.chunkBytes(),
            tiny.recentEntryCount());
    ClusterSettings settings =
        ClusterSettings.createDefault(1, 2).withReplication(withLargeBatches);
    DataSettings data = settings.data();
    DataSettings withStepBytes =
        new DataSettings(
            data.retryWindow(),
            data.keyWindow(),
            2 * stepBytes,
            data.clientBufferBytes(),
            data.followBytes(),
            data.memory(),
            data.keyFilterBytes(),
            data.maintenanceInterval(),
            data.eraseDeadline());
    StorageSettings storageSettings = settings.storage().withSizes(1 << 20, SEGMENT_BYTES);
    scenario =
        new Scenario(
            1, Scenario.changeSettings(settings.withData(withStepBytes), 1, storageSettings));
    node = scenario.cluster.getNode(0);
    storage = node.getDisk().getStorage();
    client = scenario.connectClient();
    for (int round = 0; round < roundCount; round++) {
      Transaction.Builder builder = Transaction.builder().append("temporary", "x".repeat(5000));
      for (int index = 0; index < PERMANENT_STREAM_COUNT; index++) {
        builder.append("permanent-" + index, createText(index, round));
      }
      scenario.commit(client, builder);
    }
  }

  /** Leaves so little space above the reserve that no two steps share a release. */
  private void limitHeadroom() {
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + (512 << 10) + 4 * SEGMENT_BYTES);
  }

  private void trimTemporaryStream() {
    scenario.cluster.waitFor(client.trim("temporary", roundCount));
  }

  private boolean hasStoredPlan() {
    return storage
        .getStore()
        .containsAny(
            StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.MOVE_PLAN_TABLE),
            StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.MOVE_PLAN_TABLE + 1));
  }

  private void assertPermanentRecords() {
    for (int index = 0; index < PERMANENT_STREAM_COUNT; index++) {
      List<String> expected = new ArrayList<>();
      for (int round = 0; round < roundCount; round++) {
        expected.add(createText(index, round));
      }
      assertThat(scenario.readTexts("permanent-" + index)).isEqualTo(expected);
    }
    assertThat(scenario.getCount("record.damaged")).isZero();
  }

  private static String createText(int streamIndex, int round) {
    return "%-100s".formatted(streamIndex + "@" + round);
  }
}
