package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.storage.KeyValueReader;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Faults between the log record that installs a snapshot and the copy of its last table. */
class SnapshotInstallationTest {
  private static final int GROUP = 0;

  private final TestCluster cluster = new TestCluster(1, 3, 1, 3);
  private final TestNode receiver = cluster.getNode(3);

  @BeforeEach
  void startReceiverThatNeedsSnapshot() {
    cluster.commitValues(GROUP, 10);
    cluster.scheduler.runFor(5 * SECOND);
    receiver.kill();
    commitAndReleaseLogs();
    receiver.start();
    receiver.process.setWorkDelayNanos(50 * MILLISECOND);
  }

  @Test
  void abandonedLaterTransferKeepsTheTablesThatAreBeingInstalled() {
    awaitCount("replication.snapshot_installed", 1);
    receiver.process.setWorkDelayNanos(20 * SECOND);
    // Until then the export pins the log, and the receiver would need no second snapshot.
    cluster.waitUntil(
        "the leader has ended the transfer",
        () ->
            cluster.getNode(1).getStatus(GROUP).followers().stream()
                .allMatch(follower -> follower.matchIndex() > 2500));
    cluster.network.isolateNode(receiver);
    commitAndReleaseLogs();
    cluster.network.heal();
    awaitCount("replication.snapshot_started", 2);
    cluster.scheduler.runFor(500 * MILLISECOND);

    cluster.network.isolateNode(receiver);
    awaitCount("replication.import_abandoned", 1);
    receiver.process.setWorkDelayNanos(MILLISECOND);
    cluster.scheduler.runFor(120 * SECOND);

    assertThat(receiver.machines.get(GROUP).values.size()).isEqualTo(2510);
  }

  @Test
  void storeThatIsOlderThanTheLoggedSnapshotGetsAnotherSnapshot() {
    KeyValueReader oldStore = receiver.storage.getStore().copy();
    cluster.awaitConvergence();

    receiver.kill();
    receiver.restoreStore(oldStore);
    receiver.start();

    cluster.awaitConvergence();
    assertThat(cluster.sumCounters()).containsEntry("replication.snapshot_installed", 2L);
  }

  /** The cleaner's thread can read the position in the middle of a task of the group's loop. */
  @Test
  void importedRecordsStayPinnedWhileTheReplicaIsReplaced() {
    awaitCount("replication.snapshot_started", 1);
    long importedPosition = receiver.storage.getLog().getEndPosition();
    cluster.waitUntil(
        "imported records", () -> receiver.storage.getLog().getEndPosition() > importedPosition);
    receiver.runOnHost(GROUP, host -> host.checkpointNode(() -> {}));
    TreeSet<Long> neededPositions = new TreeSet<>();
    receiver.nodeIdReadListener =
        () -> neededPositions.add(receiver.replication.getLowestNeededPosition());

    awaitCount("replication.snapshot_installed", 1);

    assertThat(receiver.replication.getRecoveryPosition()).isGreaterThan(importedPosition);
    assertThat(neededPositions.last()).isLessThanOrEqualTo(importedPosition);
  }

  private void commitAndReleaseLogs() {
    cluster.scheduler.runFor(SECOND);
    cluster.commitValues(GROUP, 2500);
    cluster.getNode(1).releaseLog();
    cluster.getNode(2).releaseLog();
  }

  private void awaitCount(String name, long count) {
    cluster.waitUntil(
        name + " reaches " + count, () -> cluster.sumCounters().getOrDefault(name, 0L) >= count);
  }
}
