package io.tandemlog.simulator.run;

import io.tandemlog.simulator.cluster.LogContents;
import io.tandemlog.simulator.cluster.LogContents.LogRecord;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Flips bits and makes blocks unreadable in the logs of several nodes at once, whatever other nodes
 * are down or cut off. No entry is damaged on two nodes, so nothing committed may be lost.
 */
final class LogDamageFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;

  private record EntryKey(int groupId, long index) {}

  LogDamageFaults(
      SimulatedCluster cluster, RandomGenerator random, TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
  }

  /** Returns the damaged nodes. Most of them crash, so that they replay the damage. */
  List<SimulatedNode> damageLogs() {
    Map<EntryKey, SimulatedNode> victims = new HashMap<>();
    List<SimulatedNode> damagedNodes = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      // A pending sync failure would be thrown here, and not in the node.
      if (node.isServing() && !node.isSyncFailureExpected() && random.nextInt(5) > 0) {
        damageLog(node, victims);
        damagedNodes.add(node);
      }
    }
    for (SimulatedNode node : damagedNodes) {
      if (random.nextInt(5) > 0) {
        transientFaults.crash(node, random.nextBoolean());
      }
    }
    return damagedNodes;
  }

  private void damageLog(SimulatedNode node, Map<EntryKey, SimulatedNode> victims) {
    MemoryStorage storage = node.getDisk().getStorage();
    // Damage after the last mark looks like a rollback of that whole batch.
    storage.commitAll();
    LogContents contents = LogContents.read(storage);
    List<LogRecord> records = contents.records();
    for (int count = 1 << random.nextInt(5); count > 0 && !records.isEmpty(); count--) {
      int recentCount = Math.min(records.size(), 4 << random.nextInt(8));
      LogRecord record = records.get(records.size() - 1 - random.nextInt(recentCount));
      long position = random.nextLong(record.start(), record.end());
      boolean isUnreadable = random.nextBoolean();
      List<LogRecord> affected =
          isUnreadable ? contents.listRecordsInBlock(position) : List.of(record);
      if (affected.stream().allMatch(each -> reserveRecord(each, node, victims))) {
        cluster.getScheduler().trace(() -> "FAULT damage in the log of " + node + ": " + affected);
        storage.damageLog(position, isUnreadable);
      }
    }
  }

  /** Snapshots and copies are spared, because they hold the records of unknown entries. */
  private static boolean reserveRecord(
      LogRecord record, SimulatedNode node, Map<EntryKey, SimulatedNode> victims) {
    return record.isEntry()
        ? victims
            .computeIfAbsent(new EntryKey(record.getGroupId(), record.getIndex()), _ -> node)
            .equals(node)
        : record.isHardState();
  }
}
