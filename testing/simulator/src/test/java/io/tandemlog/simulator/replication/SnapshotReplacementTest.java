package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 has an old replica, and needs a snapshot because its peers have released their logs. */
class SnapshotReplacementTest {
  private static final int GROUP = 0;
  private static final int OLD_VALUE_COUNT = 10;
  private static final int NEW_VALUE_COUNT = 2500;

  @Test
  void powerLossAtAnyStepLeavesTheOldReplicaOrTheWholeSnapshot() {
    Set<Integer> valueCounts = new TreeSet<>();
    long transferNanos = measureTransferNanos();
    for (int step = 0; step < 24; step++) {
      // The first steps sample the transfer, and the others the installation at its end.
      long delayNanos =
          step < 4 ? transferNanos * step / 4 : transferNanos + (step - 8) * 3L * MILLISECOND;
      TestCluster cluster = createCluster();
      TestNode receiver = startTransfer(cluster);
      cluster.scheduler.runFor(delayNanos);

      receiver.powerOff();
      cluster.network.isolateNode(receiver);
      receiver.start();
      cluster.scheduler.runFor(SECOND);

      valueCounts.add(receiver.machines.get(GROUP).values.size());
      cluster.network.heal();
      cluster.awaitConvergence();
    }
    assertThat(valueCounts).containsExactly(OLD_VALUE_COUNT, NEW_VALUE_COUNT);
  }

  @Test
  void lostSenderLeavesTheOldReplicaWithItsLog() {
    TestCluster cluster = createCluster();
    TestNode receiver = startTransfer(cluster);
    cluster.scheduler.runFor(measureTransferNanos() / 2);

    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    cluster.scheduler.runFor(15 * SECOND);

    assertThat(cluster.sumCounters()).containsEntry("replication.import_abandoned", 1L);
    assertThat(receiver.getStatus(GROUP).lastIndex()).isGreaterThan(OLD_VALUE_COUNT);
    assertThat(ListMachineFactory.readValues(receiver.storage.getStore(), GROUP).size())
        .isEqualTo(OLD_VALUE_COUNT);
    assertThat(countStoreEntries(receiver)).isLessThan(2 * OLD_VALUE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fullDiskCostsTheOldReplicaOnlyIfTheOthersAreAMajority(boolean isSecondNodeDown) {
    TestCluster cluster = createCluster();
    TestNode receiver = startTransfer(cluster);
    receiver.storage.setCapacityBytes(receiver.storage.getDiskUsage().usedBytes() + (200 << 10));
    if (isSecondNodeDown) {
      cluster.getNode(2).kill();
    }
    cluster.scheduler.runFor(25 * SECOND);

    assertThat(receiver.machines.get(GROUP).values.size())
        .isEqualTo(isSecondNodeDown ? OLD_VALUE_COUNT : 0);
  }

  @Test
  void valueAboveTheLimitsOfMessagesAndLogRecordsIsTransferred() {
    TestCluster cluster = createCluster();
    byte[] key = ListMachineFactory.getLargeValueKey(GROUP);
    byte[] value = new byte[30 << 20];
    new Random(1).nextBytes(value);
    cluster.getNode(1).storage.getStore().write(batch -> batch.put(key, value));

    TestNode receiver = startTransfer(cluster);
    cluster.awaitConvergence();

    assertThat(Arrays.equals(receiver.storage.getStore().get(key), value)).isTrue();
    assertThat(cluster.network.maxMessageBytes).isLessThan(32 << 10);
  }

  @Test
  void receiverWithoutProgressDoesNotBlockTheSnapshotsOfAnotherNode() {
    int groupCount = 24;
    TestCluster cluster = new TestCluster(1, 5, groupCount, 5);
    cluster.awaitConvergence();
    cluster.scheduler.runFor(5 * SECOND);
    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      cluster.commitValues(groupId, 200);
    }
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.getNode(nodeId).releaseLog();
    }
    cluster.getNode(5).start();
    awaitCounter(cluster, "replication.snapshot_started");
    cluster.getNode(5).process.setWorkersBlocked(true);
    cluster.scheduler.runFor(5 * SECOND);

    cluster.getNode(4).start();
    cluster.scheduler.runFor(15 * SECOND);

    assertThat(cluster.getNode(4).machines.values())
        .hasSize(groupCount)
        .allMatch(machine -> machine.values.size() == 200);
  }

  private static TestCluster createCluster() {
    TestCluster cluster = new TestCluster(1, 3, 1, 3);
    cluster.commitValues(GROUP, OLD_VALUE_COUNT);
    cluster.scheduler.runFor(5 * SECOND);
    cluster.getNode(3).kill();
    cluster.commitValues(GROUP, NEW_VALUE_COUNT - OLD_VALUE_COUNT);
    cluster.getNode(1).releaseLog();
    cluster.getNode(2).releaseLog();
    return cluster;
  }

  private static TestNode startTransfer(TestCluster cluster) {
    TestNode receiver = cluster.getNode(3);
    receiver.start();
    receiver.process.setWorkDelayNanos(5 * MILLISECOND);
    awaitCounter(cluster, "replication.snapshot_started");
    return receiver;
  }

  private static long measureTransferNanos() {
    TestCluster cluster = createCluster();
    startTransfer(cluster);
    long startNanos = cluster.scheduler.getNanos();
    awaitCounter(cluster, "replication.snapshot_installed");
    return cluster.scheduler.getNanos() - startNanos;
  }

  private static void awaitCounter(TestCluster cluster, String name) {
    cluster.waitUntil(name + " is counted", () -> cluster.sumCounters().containsKey(name));
  }

  private static int countStoreEntries(TestNode node) {
    int[] count = {0};
    node.storage.getStore().scan(new byte[0], new byte[] {-1}, (_, _) -> ++count[0] > 0);
    return count[0];
  }
}
