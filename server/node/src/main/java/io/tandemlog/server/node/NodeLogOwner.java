package io.tandemlog.server.node;

import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.partition.maintenance.Cleaner;
import io.tandemlog.server.partition.maintenance.CountingStore;
import io.tandemlog.server.replication.ReplicationHost;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.LogRange;
import java.util.List;
import java.util.function.IntPredicate;

/** Gives the cleaner its view of a node. {@code host} is that of loop 0. */
record NodeLogOwner(ReplicationNode replication, ReplicationHost host, CountingStore store)
    implements Cleaner.LogOwner {
  @Override
  public CountingStore getCountingStore() {
    return store;
  }

  @Override
  public long getLowestNeededPosition() {
    return replication.getLowestNeededPosition();
  }

  @Override
  public long getLowestReadPosition() {
    return replication.getLowestReadPosition();
  }

  @Override
  public List<LogRange> listUnappliedRanges() {
    return replication.listUnappliedRanges();
  }

  @Override
  public long getLowestExportGeneration() {
    return replication.getLowestExportGeneration();
  }

  @Override
  public void onGarbageExhausted() {
    replication.onGarbageExhausted();
  }

  @Override
  public long getTableCopyCount() {
    return replication.getStore().getFinishedMirrorCount();
  }

  @Override
  public boolean hasOverlappingTables(SplitTable splits) {
    IntPredicate hasTables = id -> ReplicationTables.hasStateMachineTables(store, id);
    return splits.listSplits().stream()
        .mapToInt(PartitionSplit::parentId)
        .filter(hasTables)
        .anyMatch(id -> splits.listOverlappingIds(id).intStream().filter(hasTables).count() > 1);
  }

  @Override
  public void setErasing(boolean isErasing) {
    replication.setErasing(isErasing);
  }

  @Override
  public void onLogCleaned() {
    replication.onLogCleaned();
  }

  @Override
  public long startViewGeneration() {
    return replication.startViewGeneration();
  }

  @Override
  public void checkpointNode(Runnable onDurable) {
    host.checkpointNode(onDurable);
  }
}
