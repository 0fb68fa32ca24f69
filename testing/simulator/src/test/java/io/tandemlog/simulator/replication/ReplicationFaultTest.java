package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Seeded faults under load. {@link ListMachine} checks safety throughout; once the faults stop,
 * every group must commit again, converge and then fall silent.
 *
 * <p>Run more seeds with {@code -Dreplication.firstSeed=N -Dreplication.seedCount=N}.
 */
class ReplicationFaultTest {
  private static final long FIRST_SEED = Long.getLong("replication.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("replication.seedCount", 80);
  private static final int FAULT_COUNT = 40;

  @Test
  void groupsStaySafeAndRecover() {
    Map<String, Long> totals = new TreeMap<>();
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .forEach(
            seed -> {
              try {
                runSeed(seed)
                    .sumCounters()
                    .forEach((name, count) -> totals.merge(name, count, Long::sum));
              } catch (RuntimeException | AssertionError e) {
                throw new AssertionError("seed " + seed + " failed", e);
              }
            });
    if (SEED_COUNT >= 80) {
      assertThat(totals)
          .containsKeys(
              "raft.log_truncated",
              "raft.quorum_lost",
              "raft.leader_disk_stalled",
              "raft.leadership_transferred",
              "replication.catch_up_batch",
              "replication.log_buffer_full",
              "replication.operations_reloaded",
              "replication.replica_removed",
              "replication.snapshot_installed",
              "replication.snapshot_resumed");
    }
  }

  /**
   * These seeds once failed: a snapshot that a quorum needed, and a read-ahead that was skipped.
   */
  @Test
  void earlierFailuresStayFixed() {
    for (long seed : new long[] {809, 3037, 3575}) {
      assertThat(runSeed(seed).sumCounters()).containsKey("replication.catch_up_batch");
    }
  }

  @Test
  void seedDeterminesTheRun() {
    assertThat(runSeed(1).scheduler.getTraceHash()).isEqualTo(runSeed(1).scheduler.getTraceHash());
  }

  private static TestCluster runSeed(long seed) {
    int nodeCount = 3 + (int) (seed % 4);
    TestCluster cluster = new TestCluster(seed, nodeCount, 3, seed % 8 == 7 ? 5 : 3);
    // Fast faults hit elections and imports half done; slow ones let the failure detector fire.
    long faultGapNanos = (seed % 3 == 0 ? 60 : 500) * MILLISECOND;
    cluster.syncDelayNanos = (seed % 5 == 0 ? 10 : 1) * MILLISECOND;
    for (int i = 0; i < FAULT_COUNT; i++) {
      long endNanos = cluster.scheduler.getNanos() + cluster.random.nextLong(faultGapNanos);
      while (cluster.scheduler.getNanos() < endNanos) {
        generateLoad(cluster);
        cluster.scheduler.runFor(cluster.random.nextLong(10 * MILLISECOND));
      }
      injectFault(cluster);
    }
    cluster.network.heal();
    cluster.nodes.forEach(ReplicationFaultTest::repairNode);
    cluster.scheduler.runFor(3 * SECOND);
    cluster.awaitConvergence();
    for (int groupId = 0; groupId < cluster.groupCount; groupId++) {
      cluster.commitValues(groupId, 20);
    }
    cluster.awaitConvergence();
    assertIdle(cluster);
    return cluster;
  }

  private static void assertIdle(TestCluster cluster) {
    cluster.scheduler.runFor(6 * SECOND);
    long messageCount = cluster.network.messageCount;
    Map<String, Long> counters = cluster.sumCounters();
    cluster.scheduler.runFor(5 * SECOND);
    assertThat(cluster.network.messageCount).as("messages while idle").isEqualTo(messageCount);
    assertThat(cluster.sumCounters()).as("events while idle").isEqualTo(counters);
    for (TestNode node : cluster.nodes) {
      assertThat(node.getLowestUsedPosition())
          .as("lowest needed position of node %d", node.id)
          .isEqualTo(node.storage.getLog().getEndPosition());
    }
  }

  private static void generateLoad(TestCluster cluster) {
    int groupId = cluster.random.nextInt(cluster.groupCount);
    int count = cluster.random.nextInt(30) == 0 ? 60 : 2;
    for (TestNode node : cluster.nodes) {
      cluster.runOnMachine(
          node,
          groupId,
          machine -> {
            if (count > 2 || !machine.hasPendingProposals()) {
              machine.proposeValues(count);
            }
            machine.readValues();
          });
      if (node.isResponsive() && cluster.random.nextInt(20) == 0) {
        node.releaseLog();
      }
    }
  }

  private static void injectFault(TestCluster cluster) {
    int groupId = cluster.random.nextInt(cluster.groupCount);
    TestNode leader = cluster.findLeader(groupId);
    TestNode node = leader != null && cluster.random.nextBoolean() ? leader : pickNode(cluster);
    TestNode other = pickNode(cluster);
    if (!node.isRunning()) {
      node.start();
      return;
    }
    switch (cluster.random.nextInt(18)) {
      case 0 -> node.kill();
      case 1 -> node.powerOff();
      case 2 -> {
        node.powerOff();
        node.start();
      }
      case 3 -> {
        cluster.nodes.forEach(TestNode::powerOff);
        cluster.nodes.forEach(TestNode::start);
      }
      case 4 -> node.process.pause();
      case 5 -> {
        node.isDiskHung = true;
        node.process.setWorkersBlocked(true);
      }
      case 6 -> cluster.network.isolateNode(node);
      case 7 -> cluster.nodes.forEach(peer -> cluster.network.cutOneWay(peer, node));
      case 8 -> cluster.network.cutOneWay(node, other);
      case 9 -> cluster.network.resetSession(node, other);
      case 10 -> node.runOnHost(groupId, host -> host.transferLeadership(groupId, other.id));
      case 11 -> cluster.runOnMachine(node, groupId, ListMachine::requestCheckpoint);
      case 12, 13 -> {
        List<Integer> nodeIds =
            new ArrayList<>(cluster.nodes.stream().map(member -> member.id).toList());
        Collections.shuffle(nodeIds, cluster.random);
        cluster.getHistory(groupId).targetIds =
            nodeIds.subList(0, 1 + cluster.random.nextInt(nodeIds.size()));
      }
      default -> {
        cluster.network.heal();
        cluster.nodes.forEach(ReplicationFaultTest::repairNode);
      }
    }
  }

  private static TestNode pickNode(TestCluster cluster) {
    return cluster.nodes.get(cluster.random.nextInt(cluster.nodes.size()));
  }

  private static void repairNode(TestNode node) {
    if (!node.isRunning()) {
      node.start();
    }
    node.isDiskHung = false;
    node.process.setWorkersBlocked(false);
    node.process.resume();
  }
}
