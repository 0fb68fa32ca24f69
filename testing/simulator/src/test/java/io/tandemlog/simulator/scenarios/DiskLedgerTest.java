package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.TandemClient;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import org.junit.jupiter.api.Test;

/** The stores take space on tiny disks. No job fills a disk, and each ends once it has space. */
class DiskLedgerTest {
  private static final long RESERVE_BYTES = 512 << 10;

  private final Scenario scenario = startCluster();
  private final SimulatedCluster cluster = scenario.cluster;
  private final SimulatedNode node = scenario.listOtherNodes(cluster.findLeader(0)).getLast();
  private final MemoryStorage storage = node.getDisk().getStorage();
  private final TandemClient client = scenario.connectClient(cluster.findLeader(0));
  private int streamCount;

  @Test
  void splitWaitsForSpace() {
    createStreams(1500);
    node.getDisk().limitFreeBytes(RESERVE_BYTES + 100_000);

    cluster.waitFor(client.admin("split", "{\"partition\":0}"));

    assertFreeBytesStayAbove(RESERVE_BYTES / 2);
    assertThat(scenario.getCount("split.waited_for_disk_space")).isPositive();
    node.getDisk().setNearlyFull(false);
    cluster.waitUntil("the split", () -> !cluster.getPartitions().containsId(0));
    cluster.waitUntilQuiescent();
  }

  @Test
  void snapshotWaitsForSpace() {
    node.kill();
    createStreams(1500);
    cluster.waitFor(client.admin("retention", "{\"prefix\":\"\",\"max_bytes\":1}"));
    scenario.runFor(20 * SECOND);
    node.start();
    cluster.waitUntil("the transfer", () -> scenario.getCount("replication.snapshot_started") > 0);
    node.getDisk().limitFreeBytes(RESERVE_BYTES + 100_000);

    assertFreeBytesStayAbove(RESERVE_BYTES / 8);
    assertThat(scenario.getCount("replication.waited_for_store_space")).isPositive();
    node.getDisk().setNearlyFull(false);
    cluster.waitUntilReplicated();
    cluster.waitUntilQuiescent();
  }

  @Test
  void indexOfANewRuleWaitsForSpace() {
    createStreams(1500);
    // The cleaner first frees the padding of the batches.
    node.getDisk().setNearlyFull(true);
    scenario.runFor(10 * SECOND);
    storage.limitFreeBytes(RESERVE_BYTES / 4);

    cluster.waitFor(
        client.admin("retention", "{\"prefix\":\"\",\"max_age_s\":9000,\"max_idle_s\":9000}"));

    assertFreeBytesStayAbove(RESERVE_BYTES / 32);
    node.getDisk().setNearlyFull(false);
    cluster.waitUntilQuiescent();
  }

  private void createStreams(int count) {
    for (int end = streamCount + count; streamCount < end; ) {
      var builder = appendToAll("", "sender");
      for (int index = 0; index < 20; index++) {
        builder.append("%0200d".formatted(streamCount++), "");
      }
      scenario.commit(client, builder);
    }
    scenario.runFor(5 * SECOND);
  }

  private void assertFreeBytesStayAbove(long minBytes) {
    cluster.getScheduler().runUntil(() -> storage.getFreeBytes() <= minBytes, 25 * SECOND);
    assertThat(storage.getFreeBytes()).isGreaterThan(minBytes);
  }

  private static Scenario startCluster() {
    ClusterSettings defaults =
        ClusterSettings.createDefault(3, 1).withReplication(ReplicationSettings.createTiny());
    SimulatedCluster cluster =
        new SimulatedCluster(
            new Scheduler(1),
            Scenario.changeSettings(
                defaults,
                3,
                defaults
                    .storage()
                    .withSizes(256 << 10, 16 << 10)
                    .withDiskLimits(RESERVE_BYTES, defaults.storage().maxLogBytes())));
    cluster.putStoresOnDisks();
    cluster.initialize();
    cluster.waitUntilReplicated();
    return new Scenario(cluster);
  }
}
