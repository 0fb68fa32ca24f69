package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.HashRange;
import io.tandemlog.server.partition.index.ArchiveNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Sweeps the directories inside a leader's range in which a lost history has left objects after a
 * split. No partition of this history starts there. One instance lives for one timeline.
 */
final class LostSplitSweeps {
  private final ArchiveService service;
  private final ReplicaArchive replica;
  private final long timelineId;

  /** By the directory's hash. */
  private final Map<Long, SweepHistory> histories = new TreeMap<>();

  /** Null unless the replica leads. Each term has its own list. */
  private @Nullable List<ArchiveSweeper> sweepers;

  private boolean needsSearch;
  private boolean isSearching;

  LostSplitSweeps(ArchiveService service, ReplicaArchive replica, long timelineId) {
    this.service = service;
    this.replica = replica;
    this.timelineId = timelineId;
    // Only a later timeline can have returned to an earlier state.
    needsSearch = timelineId != 0;
  }

  void onLeaderStart() {
    sweepers = new ArrayList<>();
    startSweepers();
    if (needsSearch && !isSearching) {
      isSearching = true;
      // A later claim would write the DeletionLock again after the operator has removed it.
      searchDirectories();
    }
  }

  void onLeaderStop() {
    if (sweepers != null) {
      sweepers.forEach(ArchiveSweeper::close);
      sweepers = null;
    }
  }

  private void startSweepers() {
    if (sweepers != null
        && service.context.cluster().getPartitions().containsId(replica.partitionId)) {
      for (Map.Entry<Long, SweepHistory> each : histories.entrySet()) {
        sweepers.add(new ArchiveSweeper(service, replica, each.getValue(), each.getKey()));
      }
    }
  }

  private void scheduleSearch() {
    service.context.loop().schedule(service.getSweepIntervalNanos(), this::searchDirectories);
  }

  private void searchDirectories() {
    if (sweepers == null
        || !service.context.cluster().getPartitions().containsId(replica.partitionId)) {
      isSearching = false;
      return;
    }
    ClusterIdentity cluster = service.context.cluster().getCluster();
    HashRange range = service.context.cluster().getPartitions().getRange(replica.partitionId);
    service.callArchive(
        store ->
            ObjectInventory.listDirectoryHashes(store, cluster, range).stream()
                .filter(hash -> hash != range.start() && hasRecords(store, cluster, hash))
                .toList(),
        hashes -> {
          needsSearch = false;
          long nowNanos = service.context.loop().getNanos();
          hashes.forEach(hash -> histories.put(hash, new SweepHistory(timelineId, nowNanos)));
          startSweepers();
        },
        _ -> scheduleSearch());
  }

  private static boolean hasRecords(ObjectStore store, ClusterIdentity cluster, long hash) {
    return store.listObjects(ArchiveNames.getDirectory(cluster, hash)).keySet().stream()
        .anyMatch(name -> ArchiveNames.parseName(name) != null);
  }
}
