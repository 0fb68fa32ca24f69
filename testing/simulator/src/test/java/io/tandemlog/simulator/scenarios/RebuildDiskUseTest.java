package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.Transaction;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.StorageSettings;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** What the rebuild of a node does to the disks of its peers, while writes and retention go on. */
@SuppressWarnings("NullAway.Init")
class RebuildDiskUseTest {
  private static final int RECORD_BYTES = 3000;
  private static final long RECORD_INTERVAL_NANOS = 10 * MILLISECOND;
  private static final long RETENTION_BYTES = 3_000_000;
  private static final long RESERVE_BYTES = 4 << 20;
  private static final int STREAM_COUNT = 200;
  private static final long REBUILD_TIMEOUT_NANOS = 300 * SECOND;

  private Scenario scenario;
  private SimulatedCluster cluster;
  private TandemClient client;
  private List<SimulatedNode> peers;
  private long recordCount;

  @Test
  void peersFreeTheirLogsThroughoutARebuild() {
    startCluster(48, 60_000, StorageSettings.UNLIMITED);
    // Until the cleaner moves them, these records tie every partition to the log's oldest part.
    setRule("{'prefix':'kept/'}");
    long normalBytes = writeRecords(() -> true, 40 * SECOND, true);

    long startNanos = scenario.getNanos();
    replaceDisk();
    long rebuildBytes = writeRecords(() -> !isRebuilt(), REBUILD_TIMEOUT_NANOS, true);

    assertThat(isRebuilt()).isTrue();
    long writtenBytes = (scenario.getNanos() - startNanos) / RECORD_INTERVAL_NANOS * RECORD_BYTES;
    assertThat(writtenBytes)
        .as("bytes written during the rebuild")
        .isGreaterThan(3 * normalBytes / 2);
    assertThat(rebuildBytes).as("the largest log of a peer").isLessThan(3 * normalBytes / 2);
    assertThat(scenario.getCount("cleaner.released_pinned_log")).isZero();
    cluster.waitUntilQuiescent();
  }

  @Test
  void transferThatIsTooSlowStartsAgainInsteadOfFillingTheDisk() {
    startCluster(1, 60_000, 20 << 20);
    writeRecords(() -> true, 30 * SECOND, false);

    replaceDisk();
    writeRecords(() -> true, 100 * SECOND, false);

    assertThat(scenario.getCount("cleaner.released_pinned_log")).isPositive();
    assertThat(scenario.getCount("replication.snapshot_log_released")).isPositive();
    scenario.runFor(REBUILD_TIMEOUT_NANOS);
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
    assertThat(scenario.getCount("record.damaged")).isZero();
    assertThat(scenario.getCount("replication.snapshot_damaged")).isZero();
  }

  @Test
  void transferThatHadToStartAgainExceedsTheRateAndEndsUnderLoad() {
    startCluster(1, 60_000, 20 << 20);
    writeRecords(() -> true, 30 * SECOND, false);

    replaceDisk();
    writeRecords(() -> !isRebuilt(), REBUILD_TIMEOUT_NANOS, false);

    assertThat(isRebuilt()).isTrue();
    assertThat(scenario.getCount("replication.snapshot_log_released")).isOne();
  }

  @Test
  void transferThatIsFasterThanTheWritesStaysAheadOfRetention() {
    // One of the two loops sends 500 KB/s, and the writes are 300 KB/s.
    startCluster(1, 1_000_000, 11 << 20);
    writeRecords(() -> true, 30 * SECOND, false);

    replaceDisk();
    writeRecords(() -> !isRebuilt(), REBUILD_TIMEOUT_NANOS, false);

    assertThat(isRebuilt()).isTrue();
    assertThat(scenario.getCount("cleaner.released_pinned_log")).isPositive();
    assertThat(scenario.getCount("replication.snapshot_log_released")).isZero();
  }

  @Test
  void followerThatLostTheEntriesAfterItsSnapshotIsRebuiltUnderLoad() {
    startCluster(1, 60_000, 20 << 20);
    setRule("{'prefix':'','max_bytes':30000}");
    setRule("{'prefix':'user/'}");
    // The snapshot has only these permanent records, and so succeeds.
    for (int index = 0; index < 1000; index++) {
      scenario.commit(client, appendToAll(".".repeat(RECORD_BYTES), "user/permanent-records"));
    }
    writeRecords(() -> true, 30 * SECOND, false);
    scenario.runFor(20 * SECOND);

    replaceDisk();
    scenario.runFor(10 * SECOND);
    writeRecords(() -> !isRebuilt(), REBUILD_TIMEOUT_NANOS, false);

    assertThat(isRebuilt()).isTrue();
    assertThat(scenario.getCount("cleaner.released_pinned_log")).isPositive();
    assertThat(scenario.getCount("replication.snapshot_log_released")).isZero();
  }

  @Test
  void importWithoutASenderIsAbandoned() {
    startCluster(1, 100_000, StorageSettings.UNLIMITED);
    writeRecords(() -> true, 30 * SECOND, false);
    replaceDisk();
    scenario.runFor(10 * SECOND);
    assertThat(scenario.getCount("replication.import_abandoned")).isZero();

    peers.forEach(SimulatedNode::kill);
    scenario.runFor(15 * SECOND);
    assertThat(scenario.getCount("replication.import_abandoned")).isOne();

    peers.forEach(SimulatedNode::start);
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
  }

  private void startCluster(int partitionCount, long catchUpBytesPerSecond, long diskBytes) {
    ReplicationSettings tiny = ReplicationSettings.createTiny();
    ClusterSettings settings =
        ClusterSettings.createDefault(3, partitionCount)
            .withReplication(
                new ReplicationSettings(
                    1 << 20,
                    tiny.checkpointInterval(),
                    tiny.unappliedBytes(),
                    tiny.followerWindowBytes(),
                    tiny.operationsBytes(),
                    catchUpBytesPerSecond,
                    tiny.chunkBytes(),
                    tiny.recentEntryCount()));
    scenario =
        new Scenario(
            1,
            Scenario.changeSettings(
                settings, 3, settings.storage().withDiskLimits(RESERVE_BYTES, diskBytes)));
    cluster = scenario.cluster;
    peers = scenario.listOtherNodes(cluster.getNode(2));
    client = scenario.connectClient(peers.getFirst());
    setRule("{'prefix':'','max_bytes':" + RETENTION_BYTES + "}");
  }

  private void setRule(String json) {
    cluster.waitFor(client.admin("retention", json.replace('\'', '"')));
  }

  private void replaceDisk() {
    cluster.getNode(2).wipe();
    cluster.getNode(2).start();
  }

  private boolean isRebuilt() {
    SimulatedNode node = cluster.getNode(2);
    return node.isServing()
        && node.getReplicaStatuses().stream().filter(ReplicaStatus::isCaughtUp).count()
            > cluster.getSettings().partitionCount();
  }

  /** Writes at a fixed rate while no peer's disk is nearly full, and returns their largest log. */
  private long writeRecords(
      BooleanSupplier shouldContinue, long maxNanos, boolean keepsSomeRecords) {
    long endNanos = scenario.getNanos() + maxNanos;
    long maxUsedBytes = 0;
    List<CompletableFuture<CommitResult>> commits = new ArrayList<>();
    while (scenario.getNanos() < endNanos && shouldContinue.getAsBoolean()) {
      Transaction.Builder builder =
          appendToAll(".".repeat(RECORD_BYTES), "stream-" + recordCount % STREAM_COUNT);
      if (keepsSomeRecords && recordCount % 7 == 0) {
        builder.append("kept/" + recordCount % STREAM_COUNT, "");
      }
      commits.add(client.commit(builder.build()));
      recordCount++;
      scenario.runFor(RECORD_INTERVAL_NANOS);
      for (SimulatedNode peer : peers) {
        MemoryStorage storage = peer.getDisk().getStorage();
        assertThat(storage.getLog().isNearlyFull()).as("%s is nearly full", peer).isFalse();
        maxUsedBytes = Math.max(maxUsedBytes, storage.getDiskUsage().usedBytes());
      }
    }
    commits.forEach(cluster::waitFor);
    return maxUsedBytes;
  }
}
