package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Retention, the cleaner, a full disk and the repair of records, as a client sees them. */
class DiskLifeCycleTest {
  private static final int RECORD_BYTES = 10_000;
  private static final int PARTITION_COUNT = 3;
  private static final long DISK_BYTES = 24 << 20;
  private static final long RESERVE_BYTES = 8 << 20;
  private static final long MAINTENANCE_NANOS = 10 * SECOND;

  private final Scenario scenario = new Scenario(1, createSettings());
  private final SimulatedCluster cluster = scenario.cluster;
  private final TandemClient client = scenario.connectClient();

  private static ClusterSettings createSettings() {
    ClusterSettings settings =
        ClusterSettings.createDefault(3, PARTITION_COUNT)
            .withReplication(ReplicationSettings.createTiny());
    return Scenario.changeSettings(
        settings, 3, settings.storage().withDiskLimits(RESERVE_BYTES, DISK_BYTES));
  }

  @Test
  void nothingIsDeletedWithoutARule() {
    appendRecords("kept", 0, 100);
    scenario.runFor(6 * MAINTENANCE_NANOS);
    assertRecords("kept", 0, 100);
    assertThat(scenario.getCount("cleaner.released_log")).isZero();
  }

  @Test
  void ageLimitTrimsOnlyOldRecordsUnderTheLongestPrefix() {
    setRule("{'prefix':'log/','max_age_s':30}");
    setRule("{'prefix':'log/audit'}");
    List.of("log/a", "log/audit", "other").forEach(stream -> appendRecords(stream, 0, 5));
    scenario.runFor(25 * SECOND);
    assertRecords("log/a", 0, 5);
    appendRecords("log/a", 5, 8);
    scenario.runFor(20 * SECOND);

    assertRecords("log/a", 5, 8);
    assertRecords("log/audit", 0, 5);
    assertRecords("other", 0, 5);
    scenario.runFor(20 * SECOND);
    assertRecords("log/a", 8, 8);
    appendRecords("log/a", 8, 9);
  }

  @Test
  void streamSizeLimitKeepsTheNewestRecordsOfEachStream() {
    setRule("{'prefix':'','max_stream_bytes':105000}");
    appendRecords("small", 0, 10);
    appendRecords("large", 0, 200);
    scenario.runFor(MAINTENANCE_NANOS);
    assertRecords("small", 0, 10);
    assertRecords("large", 190, 200);
  }

  @Test
  void totalSizeLimitKeepsADiskFromFillingUp() {
    setRule("{'prefix':'','max_bytes':3000000}");
    List<String> streams =
        cluster.getNodes().stream().map(node -> scenario.findStream(node, "busy")).toList();
    int recordCount = (int) (1.5 * DISK_BYTES / RECORD_BYTES / streams.size());
    for (int offset = 0; offset < recordCount; offset++) {
      for (String stream : streams) {
        appendRecords(stream, offset, offset + 1);
      }
      scenario.runFor(30 * MILLISECOND);
    }
    scenario.runFor(MAINTENANCE_NANOS);

    for (String stream : streams) {
      int firstOffset = (int) cluster.waitFor(client.stat(stream)).firstOffset();
      assertThat(recordCount - firstOffset).isBetween(99, 110);
      assertRecords(stream, firstOffset, recordCount);
    }
    assertThat(scenario.getCount("commit.refused_by_leader.DISK_FULL")).isZero();
  }

  @Test
  void replicaThatCatchesUpOnAFullDiskWaitsForSpace() {
    SimulatedNode node = scenario.listOtherNodes(scenario.findLeader("a")).getFirst();
    node.kill();
    node.getDisk().getStorage().setCapacityBytes(RESERVE_BYTES);
    scenario.runFor(5 * SECOND);
    int recordCount = (int) (1.25 * RESERVE_BYTES / RECORD_BYTES);
    appendRecords("a", 0, recordCount);

    node.start();
    scenario.runFor(MAINTENANCE_NANOS);
    assertThat(node.isServing()).isTrue();
    assertThat(scenario.getCount("replication.waited_for_disk_space")).isPositive();

    node.getDisk().setNearlyFull(false);
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
    assertRecords("a", 0, recordCount);
  }

  @Test
  void cleanerCopiesNoMoreThanANearlyFullDiskHasLeft() {
    for (int round = 0; round < 300; round++) {
      appendRecords("kept", round, round + 1);
      appendRecords("trimmed", 2 * round, 2 * (round + 1));
    }
    cluster.waitFor(client.trim("trimmed", 600));
    cluster.waitUntilQuiescent();
    MemoryStorage storage = cluster.getNode(0).getDisk().getStorage();
    storage.setCapacityBytes(storage.getDiskUsage().usedBytes() + (2 << 20));

    cluster.waitUntil("free space", () -> storage.getDiskUsage().usedBytes() < 6 << 20);
    assertRecords("kept", 0, 300);
  }

  @Test
  void cleanerMovesOneLongLivedStreamOutOfTheOldestSegments() {
    for (int round = 0; round < 10; round++) {
      appendRecords("long-lived", round, round + 1);
      appendRecords("short-lived", 50 * round, 50 * (round + 1));
    }
    cluster.waitFor(client.trim("short-lived", 500));
    cluster.waitUntil(
        "free space",
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node -> node.getDisk().getStorage().getDiskUsage().usedBytes() < 1 << 20));
    assertThat(scenario.getCount("cleaner.moved_records")).isGreaterThanOrEqualTo(3);
    assertRecords("long-lived", 0, 10);

    // Each node's own copies are read, after a restart that also empties the caches.
    cluster.getNodes().forEach(SimulatedNode::powerOff);
    cluster.getNodes().forEach(SimulatedNode::start);
    for (int round = 0; round < 3; round++) {
      cluster.waitUntilReplicated();
      assertRecords("long-lived", 0, 10);
      SimulatedNode leader = scenario.findLeader("long-lived");
      leader.kill();
      assertRecords("long-lived", 0, 10);
      leader.start();
    }
    assertThat(scenario.getCount("record.damaged")).isZero();
  }

  @Test
  void fullDiskRefusesWritesAndRecoversAfterATrim() {
    int recordCount = 0;
    CompletableFuture<CommitResult> commit;
    Transaction transaction;
    do {
      transaction = appendToAll(createText("full", recordCount++), "full").build();
      commit = client.commit(transaction, Duration.ofSeconds(5));
    } while (cluster.waitFor(commit.handle((_, error) -> error == null)));
    recordCount--;
    TandemException error = scenario.awaitError(commit);
    if (!error.isOutcomeKnown()) {
      // The deadline passed while a retry was on its way.
      assertThat(error).hasMessageContaining("disk is nearly full");
      error = scenario.awaitError(client.commit(transaction, Duration.ofSeconds(5)));
    }
    assertThat(error.isOutcomeKnown()).isTrue();
    assertThat(error.getCode()).isEqualTo(ErrorCode.DISK_FULL);
    assertThat(error.isRetryable()).isTrue();
    assertThat((long) recordCount * RECORD_BYTES).isGreaterThan(DISK_BYTES / 4);
    assertRecords("full", 0, recordCount);

    cluster.getNodes().forEach(scenario::restartNode);
    cluster.waitFor(client.trim("full", recordCount - 5));
    client.discardFailed("full");
    appendRecords("full", recordCount, recordCount + 100);
    assertRecords("full", recordCount - 5, recordCount + 100);
  }

  @Test
  void damagedRecordIsNeverServedAndIsRepaired() {
    appendRecords("damaged", 0, 300);
    scenario.runFor(MAINTENANCE_NANOS);
    SimulatedNode leader = scenario.findLeader("damaged");
    IntStream.range(0, 20).forEach(_ -> leader.getDisk().getStorage().flipBits());

    assertRecords("damaged", 0, 300);
    assertThat(scenario.getCount("record.repaired")).isPositive();
    long damagedCount = scenario.getCount("record.damaged");
    scenario.runFor(SECOND);
    assertRecords("damaged", 0, 300);
    assertThat(scenario.getCount("record.damaged")).isEqualTo(damagedCount);
  }

  private void setRule(String json) {
    cluster.waitFor(client.admin("retention", json.replace('\'', '"')));
  }

  private void appendRecords(String stream, int firstOffset, int endOffset) {
    for (int offset = firstOffset; offset < endOffset; offset++) {
      assertThat(
              scenario.commit(client, appendToAll(createText(stream, offset), stream)).getOffset(0))
          .isEqualTo(offset);
    }
  }

  private void assertRecords(String stream, int firstOffset, int endOffset) {
    List<StreamRecord> records =
        cluster.waitFor(client.readAll(List.of(stream), Position.earliest()));
    assertThat(records)
        .map(StreamRecord::getOffset)
        .isEqualTo(LongStream.range(firstOffset, endOffset).boxed().toList());
    assertThat(records)
        .allMatch(record -> record.getText().equals(createText(stream, record.getOffset())));
  }

  private static String createText(String stream, long offset) {
    String prefix = stream + "@" + offset;
    return prefix + ".".repeat(RECORD_BYTES - prefix.length());
  }
}
