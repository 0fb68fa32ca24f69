package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Damage to stores that their parity cannot undo, and interrupted snapshots over old replicas. */
final class StoreFaults {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Workload workload;
  private final TransientFaults transientFaults;
  private final DiskLossFaults diskLossFaults;
  private boolean hasInterruptedSnapshot;

  StoreFaults(
      SimulatedCluster cluster,
      RandomGenerator random,
      Workload workload,
      TransientFaults transientFaults,
      DiskLossFaults diskLossFaults) {
    this.cluster = cluster;
    this.scheduler = cluster.getScheduler();
    this.random = random;
    this.workload = workload;
    this.transientFaults = transientFaults;
    this.diskLossFaults = diskLossFaults;
  }

  /**
   * Damages one node's store anywhere, or many stores in different groups, while another node may
   * be down or cut off. Each group loses the tables of at most one replica.
   */
  void damageStores() {
    if (!diskLossFaults.canLoseDisk()) {
      return;
    }
    diskLossFaults.expectRebuild();
    switch (random.nextInt(3)) {
      case 0 -> transientFaults.crash(pickNode(), random.nextBoolean());
      case 1 -> transientFaults.partition(List.of(pickNode()));
      default -> {}
    }
    workload.issueBurst();
    scheduler.runFor(random.nextLong(4 * workload.getCommitNanos()));
    if (random.nextInt(3) == 0) {
      int firstGroupId = random.nextBoolean() ? 0 : StoreKeys.NODE_GROUP;
      damageRange(
          pickNode(), StoreKeys.getTableStart(firstGroupId, 0), StoreKeys.getNodeValuesEnd());
      return;
    }
    List<Integer> groupIds = new ArrayList<>(cluster.getPartitions().getIds());
    groupIds.add(MessageTargets.CONTROLLER_GROUP);
    for (int groupId : groupIds) {
      if (random.nextInt(4) > 0) {
        damageTable(groupId);
      }
    }
    damageRange(pickNode(), StoreKeys.getNodeValuesStart(), StoreKeys.getNodeValuesEnd());
  }

  /**
   * Keeps {@code receiver} down until its replicas need snapshots, and interrupts those at random
   * steps. Once per seed, because it writes 2 MiB.
   */
  void interruptSnapshots(SimulatedNode receiver) {
    if (hasInterruptedSnapshot) {
      return;
    }
    hasInterruptedSnapshot = true;
    transientFaults.repairAll();
    receiver.kill();
    workload.issueLargeCommits();
    scheduler.runFor(SECOND);
    workload.trimAllStreams();
    workload.issueLargeCommits();
    scheduler.runFor(3 * SECOND);
    for (int round = 0; round < 3; round++) {
      receiver.start();
      boolean awaitsInstallation = random.nextBoolean();
      String counter = "replication.snapshot_" + (awaitsInstallation ? "installed" : "started");
      long earlierCount = getCount(counter);
      for (int i = 0; i < 1000 && getCount(counter) == earlierCount; i++) {
        scheduler.runFor(MILLISECOND);
      }
      scheduler.runFor(random.nextLong((awaitsInstallation ? 1 : 8) * workload.getCommitNanos()));
      switch (random.nextInt(4)) {
        case 0 -> receiver.kill();
        case 1 -> receiver.powerOff();
        case 2 -> transientFaults.crash(pickNode(), random.nextBoolean());
        default -> transientFaults.partition(List.of(receiver));
      }
    }
    receiver.start();
  }

  private void damageTable(int groupId) {
    int tableId =
        random.nextInt(4) == 0
            ? random.nextInt(4)
            : random.nextInt(PartitionKeys.STATE_TABLE, PartitionKeys.END_TABLE + 1);
    damageRange(
        pickNode(),
        StoreKeys.getTableStart(groupId, tableId),
        StoreKeys.getTableStart(groupId, tableId + 1));
  }

  private void damageRange(SimulatedNode node, byte[] startKey, byte[] endKey) {
    scheduler.trace(
        () -> "FAULT store damage on " + node + " from key " + Arrays.toString(startKey));
    node.damageStore(startKey, endKey, random.nextInt(4) == 0);
    if (random.nextInt(4) == 0) {
      transientFaults.crash(node, random.nextBoolean());
    }
  }

  private SimulatedNode pickNode() {
    return cluster.getNode(random.nextInt(cluster.getNodes().size()));
  }

  private long getCount(String counter) {
    return cluster.getCounts().getOrDefault(counter, 0L);
  }
}
