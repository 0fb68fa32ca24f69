package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.ScrubStatus;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Faults that destroy synced data, within what P1 promises: one disk at a time. */
final class DiskLossFaults {
  private static final long SNAPSHOT_OUTAGE_NANOS = 11 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;
  private final Map<SimulatedNode, Backup> backups = new LinkedHashMap<>();
  private final OldDiskFaults oldDiskFaults;
  private boolean isRebuildPending;

  /** A damaged disk counts as lost until a scrub that began after the damage is complete. */
  private final List<SimulatedNode> damagedNodes = new ArrayList<>();

  private long damageNanos;

  private record Backup(SimulatedNode.Snapshot snapshot, int diskGeneration) {}

  DiskLossFaults(
      SimulatedCluster cluster, RandomGenerator random, TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
    scheduler = cluster.getScheduler();
    oldDiskFaults = new OldDiskFaults(cluster, random, transientFaults);
  }

  /** Returns whether every earlier loss has been repaired. */
  boolean canLoseDisk() {
    if (cluster.getNodes().stream()
        .anyMatch(node -> node.getDisk().getStorage().getStore().isDamaged())) {
      return false;
    }
    if (damagedNodes.removeIf(this::isVerifiedSinceDamage)) {
      isRebuildPending = true;
    }
    isRebuildPending =
        isRebuildPending && new ReplicaStatuses(cluster).findReplicationProblem() != null;
    return !isRebuildPending && damagedNodes.isEmpty();
  }

  /** Notes a loss that another class has caused. */
  void expectRebuild() {
    isRebuildPending = true;
  }

  void wipe(SimulatedNode node) {
    node.wipe();
    isRebuildPending = true;
    transientFaults.scheduleRepair("wipe of " + node, node::start);
  }

  /** Wipes a node. If it then needs a snapshot, it is down for longer than the sender waits. */
  void wipeAndInterruptRebuild(SimulatedNode node) {
    wipe(node);
    node.start();
    long earlierCount = countSnapshots();
    for (int i = 0; i < 1000; i++) {
      scheduler.runFor(2 * MILLISECOND);
      if (countSnapshots() > earlierCount) {
        node.powerOff();
        scheduler.runFor(SNAPSHOT_OUTAGE_NANOS);
        node.start();
        return;
      }
    }
  }

  /** Ends the node for good. The caller removes it from the cluster. */
  void destroy(SimulatedNode node) {
    scheduler.trace(() -> "FAULT loss of " + node);
    cluster.retireNode(node);
    isRebuildPending = true;
  }

  /** Takes a backup of {@code node} if there is none, and otherwise restores the oldest one. */
  void backUpOrRestore(SimulatedNode node) {
    if (backups.isEmpty()) {
      scheduler.trace(() -> "backup of " + node);
      backups.put(node, new Backup(node.takeSnapshot(), node.getDiskGeneration()));
      return;
    }
    SimulatedNode victim = backups.keySet().iterator().next();
    transientFaults.repairAll();
    cluster.waitUntilReplicated();
    scheduler.trace(() -> "FAULT rollback of " + victim);
    Backup backup = requireNonNull(backups.remove(victim));
    if (backup.diskGeneration() != victim.getDiskGeneration()) {
      // The backup is of a disk that has been replaced since.
      victim.allowQuarantine();
    }
    if (random.nextInt(3) == 0) {
      oldDiskFaults.revertMachine(victim, backup.snapshot());
    } else {
      oldDiskFaults.rollBackDisk(victim, backup.snapshot().storage());
    }
  }

  void cloneNode(SimulatedNode node) {
    transientFaults.repairAll();
    cluster.waitUntilReplicated();
    scheduler.trace(() -> "FAULT clone of " + node);
    oldDiskFaults.cloneNode(node);
  }

  void corrupt(SimulatedNode node) {
    damageDisk(node, () -> corruptStoreOrLog(node));
  }

  /** Runs {@code damage} if the node serves, and then crashes it in half of the calls. */
  void damageDisk(SimulatedNode node, Runnable damage) {
    // A pending sync failure would be thrown here, and not in the node.
    if (!node.isServing() || node.isSyncFailureExpected()) {
      return;
    }
    damagedNodes.add(node);
    damageNanos = scheduler.getNanos();
    node.allowQuarantine();
    damage.run();
    if (random.nextBoolean()) {
      transientFaults.crash(node, random.nextBoolean());
    }
  }

  private void corruptStoreOrLog(SimulatedNode node) {
    MemoryStorage storage = node.getDisk().getStorage();
    if (random.nextInt(4) == 0) {
      scheduler.trace(() -> "FAULT corrupt store of " + node);
      node.damageStore(new byte[0], StoreKeys.getNodeValuesEnd(), random.nextBoolean());
    } else {
      scheduler.trace(() -> "FAULT bit flips in the log of " + node);
      // Damage after the last mark is outside the fault model.
      storage.commitAll();
      for (int i = 1 << random.nextInt(7); i > 0; i--) {
        storage.flipBits();
      }
    }
  }

  void damageSeveralLogs() {
    if (canLoseDisk()) {
      damageNanos = scheduler.getNanos();
      damagedNodes.addAll(new LogDamageFaults(cluster, random, transientFaults).damageLogs());
    }
  }

  private boolean isVerifiedSinceDamage(SimulatedNode node) {
    ScrubStatus status = node.isServing() ? node.getNode().getScrubStatus() : ScrubStatus.UNKNOWN;
    return status.state() == ScrubStatus.State.VERIFIED
        && (status.verifiedAgeMillis() + 1) * MILLISECOND < scheduler.getNanos() - damageNanos;
  }

  private long countSnapshots() {
    return cluster.getCounts().getOrDefault("replication.snapshot_started", 0L);
  }
}
