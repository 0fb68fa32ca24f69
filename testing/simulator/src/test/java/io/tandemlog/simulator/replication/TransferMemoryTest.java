package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How much a node reads for a peer that receives nothing. The budget is 64 KiB. */
class TransferMemoryTest {
  /** The lane's soft limit of 48 KiB, a peer's share of 16 KiB and the largest entry. */
  private static final int MAX_READ_BYTES = (48 + 16 + 20) << 10;

  private static final long STALL_NANOS = 8 * SECOND;

  @Test
  void catchUpOfAllGroupsSharesOneLimitAndStalledPeerDelaysNoOther() {
    TestCluster cluster = startCluster(5, 30);
    TestNode leader = cluster.getNode(1);
    TestNode stalled = cluster.getNode(4);
    TestNode other = cluster.getNode(5);
    stalled.kill();
    other.kill();
    commitToAllGroups(cluster, 100);
    leader.readRecordBytes = 0;
    cluster.network.stallBulkLane(leader, stalled, STALL_NANOS);

    stalled.start();
    cluster.scheduler.runFor(2 * SECOND);
    assertThat(leader.readRecordBytes).isBetween(1L, (long) MAX_READ_BYTES);

    other.start();
    cluster.scheduler.runFor(4 * SECOND);
    assertThat(other.machines.values())
        .hasSize(30)
        .allMatch(machine -> machine.values.size() == 100);
    cluster.awaitConvergence();
  }

  @Test
  void repairOfAllGroupsSharesOneLimit() {
    TestCluster cluster = startCluster(3, 30);
    TestNode responder = cluster.getNode(2);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    cluster.hasOnlyLargePayloads = true;
    commitToAllGroups(cluster, 2);
    cluster.scheduler.runFor(SECOND);
    cluster.getNode(1).damagedPosition = Long.MAX_VALUE;
    responder.readRecordBytes = 0;
    cluster.network.stallBulkLane(responder, follower, STALL_NANOS);
    // The requests arrive together.
    responder.process.pause();

    follower.start();
    cluster.scheduler.runFor(200 * MILLISECOND);
    responder.process.resume();
    cluster.scheduler.runFor(SECOND);

    assertThat(responder.readRecordBytes).isBetween(1L, (long) MAX_READ_BYTES);
    cluster.awaitConvergence();
  }

  @Test
  void snapshotsWithOversizedPartsAreExportedAndImportedOnePartAtATime() {
    TestCluster cluster = startCluster(3, 6);
    TestNode leader = cluster.getNode(1);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    commitToAllGroups(cluster, 300);
    cluster.repeatsLargeValue = true;
    for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
      byte[] key = ListMachineFactory.getLargeValueKey(groupId);
      leader.storage.getStore().write(batch -> batch.put(key, new byte[100_000]));
    }
    cluster.scheduler.runFor(5 * SECOND);
    leader.releaseLog();
    cluster.network.stallBulkLane(leader, follower, STALL_NANOS);

    follower.start();
    cluster.scheduler.runFor(3 * SECOND);

    assertThat((long) leader.exportedPartCount)
        .isEqualTo(cluster.sumCounters().get("replication.snapshot_started"));
    cluster.awaitConvergence();
    assertThat(cluster.sumCounters())
        .containsKey("replication.snapshot_part_refused")
        .doesNotContainKey("replication.snapshot_abandoned");
  }

  @Test
  void groupsThatCannotApplyReloadOnlyTheirShares() {
    TestCluster cluster = startCluster(3, 30);
    TestNode follower = cluster.getNode(3);
    follower.kill();
    commitToAllGroups(cluster, 100);
    cluster.blockedNodeId = follower.id;
    follower.start();
    cluster.scheduler.runFor(3 * SECOND);
    follower.kill();
    follower.readRecordBytes = 0;

    follower.start();
    cluster.scheduler.runFor(SECOND);

    // Half of the budget, and a few groups whose next entry has 20 KB.
    assertThat(follower.readRecordBytes).isBetween(1L, 120_000L);
    cluster.blockedNodeId = 0;
    cluster.awaitConvergence();
  }

  /** Starts groups with a replica on every node, all led by node 1. */
  private static TestCluster startCluster(int nodeCount, int groupCount) {
    TestCluster cluster = new TestCluster(1, nodeCount, groupCount, nodeCount);
    cluster.awaitConvergence();
    for (int groupId : IntStream.range(0, groupCount).toArray()) {
      cluster.awaitLeader(groupId).runOnHost(groupId, host -> host.transferLeadership(groupId, 1));
      cluster.waitUntil(
          "node 1 leads", () -> cluster.getNode(1).equals(cluster.findLeader(groupId)));
    }
    cluster.awaitConvergence();
    return cluster;
  }

  private static void commitToAllGroups(TestCluster cluster, int valueCount) {
    for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
      cluster.commitValues(groupId, valueCount);
    }
  }
}
