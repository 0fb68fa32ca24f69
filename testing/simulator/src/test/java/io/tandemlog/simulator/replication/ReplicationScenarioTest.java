package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Role;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One fault at a time, on one group whose replicas start on nodes 1 to 3. Time is simulated. */
class ReplicationScenarioTest {
  private static final int GROUP = 0;

  private final TestCluster cluster = new TestCluster(1, 4, 1, 3);
  private final TestNode first = cluster.getNode(1);
  private final TestNode second = cluster.getNode(2);
  private final TestNode third = cluster.getNode(3);

  @BeforeEach
  void commitFirstValues() {
    cluster.commitValues(GROUP, 10);
    cluster.awaitConvergence();
  }

  @Test
  void newGroupElectsItsFirstVoterOnce() {
    assertThat(cluster.getHistory(GROUP).leadersByTerm).isEqualTo(Map.of(2L, first.id));
  }

  @Test
  void killedLeaderIsReplacedWithoutWaitingForLiveness() {
    long worstNanos =
        LongStream.range(0, 100)
            .map(seed -> measureFailover(seed, TestNode::kill))
            .max()
            .orElseThrow();
    assertThat(worstNanos).isLessThan(200 * MILLISECOND);
  }

  @Test
  void silentLeaderIsReplacedOnceLivenessDrops() {
    long worstNanos =
        LongStream.range(0, 30)
            .map(seed -> measureFailover(seed, TestNode::powerOff))
            .max()
            .orElseThrow();
    assertThat(worstNanos).isLessThan(TestCluster.LIVENESS_TIMEOUT_NANOS + 200 * MILLISECOND);
  }

  @Test
  void leaderWithHungDiskStepsDown() {
    first.isDiskHung = true;
    cluster.scheduler.runFor(SECOND);
    assertThat(first.getStatus(GROUP).role()).isNotEqualTo(Role.LEADER);
    cluster.commitValues(GROUP, 10);
  }

  @Test
  void slowDisksStillElectALeader() {
    cluster.syncDelayNanos = SECOND;
    first.kill();
    cluster.commitValues(GROUP, 3);
  }

  @Test
  void followerThatLosesItsLinkToTheLeaderCausesNoElection() {
    cluster.network.cutOneWay(first, second);
    cluster.network.cutOneWay(second, first);
    cluster.scheduler.runFor(5 * SECOND);
    cluster.network.heal();
    cluster.commitValues(GROUP, 10);
    cluster.awaitConvergence();
    assertThat(cluster.getHistory(GROUP).leadersByTerm).hasSize(1);
  }

  @Test
  void restartedLeaderServesCatchUpFromStoredLocations() {
    third.kill();
    cluster.commitValues(GROUP, 2500);
    cluster.scheduler.runFor(5 * SECOND);
    for (TestNode node : List.of(first, second)) {
      node.powerOff();
      node.start();
    }
    third.start();
    cluster.awaitConvergence();
    assertThat(cluster.sumCounters())
        .containsKey("replication.catch_up_batch")
        .doesNotContainKey("replication.snapshot_started");
  }

  @Test
  void restartReplaysOnlyTheLogAfterTheLastRound() {
    cluster.commitValues(GROUP, 5000);
    first.powerOff();
    first.start();
    assertThat(first.replayedRecordCount).isLessThan(500);
    cluster.awaitConvergence();
  }

  @Test
  void followerBehindTheReleasedLogGetsASnapshotDespiteResets() {
    startSnapshotToThirdNode();
    for (int i = 0; i < 3; i++) {
      cluster.scheduler.runFor(150 * MILLISECOND);
      cluster.network.resetSession(first, third);
    }
    cluster.awaitConvergence();
    assertThat(cluster.sumCounters())
        .containsEntry("replication.snapshot_started", 1L)
        .containsKey("replication.snapshot_resumed");
  }

  @Test
  void entriesWrittenDuringATransferAreKeptForTheFollower() {
    startSnapshotToThirdNode();
    cluster.runOnMachine(first, GROUP, machine -> machine.proposeValues(2000));
    cluster.waitUntil(
        "the follower has every value",
        () -> {
          first.releaseLog();
          return third.machines.get(GROUP).values.size() == 5010;
        });
    assertThat(cluster.sumCounters()).containsEntry("replication.snapshot_started", 1L);
  }

  @Test
  void newLeaderSendsTheSnapshotThatItsQuorumNeeds() {
    third.kill();
    cluster.commitValues(GROUP, 3000);
    second.releaseLog();
    first.kill();
    third.start();
    cluster.commitValues(GROUP, 10);
    assertThat(cluster.sumCounters()).containsKey("replication.snapshot_installed");
  }

  @Test
  void rebuiltReplicaDoesNotElectAVoterThatLacksWhatItAcknowledged() {
    third.kill();
    cluster.commitValues(GROUP, 10);
    first.kill();
    second.runOnHost(
        GROUP,
        host -> {
          host.removeReplica(GROUP);
          host.createLearner(GROUP);
        });
    cluster.scheduler.runFor(SECOND);
    second.powerOff();
    second.start();
    third.start();
    cluster.scheduler.runFor(10 * SECOND);
    assertThat(cluster.getHistory(GROUP).leadersByTerm).hasSize(1);
    first.start();
    cluster.awaitConvergence();
  }

  /** Late metadata removes a replica that its leader has just added again, and then creates it. */
  @Test
  void recreatedFollowerOfAnIdleLeaderIsRestored() {
    cluster.scheduler.runFor(SECOND);
    third.runOnHost(GROUP, host -> host.removeReplica(GROUP));
    cluster.scheduler.runFor(SECOND);
    third.runOnHost(GROUP, host -> host.createLearner(GROUP));
    cluster.scheduler.runFor(SECOND);

    assertThat(third.machines.get(GROUP).values.toLongArray())
        .isNotEmpty()
        .isEqualTo(first.machines.get(GROUP).values.toLongArray());
  }

  @Test
  void rebuiltFollowerOfAnIdleLeaderIsRestored() {
    var discardedMachine = third.machines.get(GROUP);
    third.runOnHost(
        GROUP,
        host -> {
          host.removeReplica(GROUP);
          host.createLearner(GROUP);
        });
    cluster.waitUntil(
        "the replica is discarded", () -> !discardedMachine.equals(third.machines.get(GROUP)));
    cluster.awaitConvergence();
  }

  @Test
  void damagedOldEntryIsReplacedByASnapshot() {
    third.kill();
    cluster.commitValues(GROUP, 500);
    first.damagedPosition = first.storage.getLog().getEndPosition();
    third.start();
    cluster.awaitConvergence();
    assertThat(cluster.sumCounters()).containsKey("replication.snapshot_installed");
  }

  @Test
  void leaderThatCannotExportHandsOverLeadership() {
    cluster.damagedExporters.add(first);
    startSnapshotToThirdNode();
    cluster.awaitConvergence();
    assertThat(cluster.findLeader(GROUP)).isSameAs(second);
  }

  @Test
  void removedReplicaStaysRemovedAndCanReturn() {
    cluster.getHistory(GROUP).targetIds = List.of(2, 3, 4);
    cluster.awaitConvergence();
    cluster.scheduler.runFor(SECOND);
    first.powerOff();
    first.start();
    assertThat(first.getStatus(GROUP)).isNull();
    cluster.commitValues(GROUP, 100);
    assertThat(ListMachineFactory.readValues(first.storage.getStore(), GROUP).size()).isZero();
    cluster.getHistory(GROUP).targetIds = List.of(1);
    cluster.awaitConvergence();
    cluster.commitValues(GROUP, 10);
  }

  @Test
  void isolatedLeaderConfirmsNoRead() {
    cluster.runOnMachine(first, GROUP, ListMachine::readValues);
    cluster.waitUntil(
        "the read is confirmed", () -> cluster.getHistory(GROUP).confirmedReadCount == 1);
    cluster.network.isolateNode(first);
    cluster.runOnMachine(first, GROUP, ListMachine::readValues);
    cluster.scheduler.runFor(5 * SECOND);
    assertThat(cluster.getHistory(GROUP).confirmedReadCount).isEqualTo(1);
  }

  private void startSnapshotToThirdNode() {
    third.kill();
    cluster.commitValues(GROUP, 3000);
    first.releaseLog();
    second.releaseLog();
    third.start();
    third.process.setWorkDelayNanos(5 * MILLISECOND);
    cluster.waitUntil(
        "a snapshot has started",
        () -> cluster.sumCounters().containsKey("replication.snapshot_started"));
  }

  /** Returns the simulated time from a fault of a busy leader to the next active leader. */
  private static long measureFailover(long seed, Consumer<TestNode> fault) {
    TestCluster cluster = new TestCluster(seed, 3, 1, 3);
    cluster.commitValues(GROUP, 5);
    TestNode leader = cluster.findLeader(GROUP);
    cluster.runOnMachine(leader, GROUP, machine -> machine.proposeValues(1000));
    cluster.scheduler.runFor(50 * MILLISECOND);
    long startNanos = cluster.scheduler.getNanos();
    fault.accept(leader);
    cluster.awaitLeader(GROUP);
    return cluster.scheduler.getNanos() - startNanos;
  }
}
