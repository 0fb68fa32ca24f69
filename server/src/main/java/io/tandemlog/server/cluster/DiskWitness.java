package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.NodeStorage;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Remembers how far other nodes' disks have been durable, and checks this node's disk against what
 * others remember of it.
 *
 * <p>The check has no false positive: a stamp is issued only for durable state, and is compared
 * only with the state that a later process recovered from the same disk. See {@code
 * journal/old-disks.md}.
 */
final class DiskWitness {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlContext context;
  private final NodeStorage storage;
  private final long diskId;
  private final DiskStamp recovered;
  private final Map<Integer, DiskStamp> stamps;
  private BitSet peerIds = new BitSet();
  private boolean isStartDurable;
  private boolean isDirty;
  private boolean isSaving;

  DiskWitness(ControlContext context, NodeStorage storage, Membership membership) {
    this.context = context;
    this.storage = storage;
    DiskIdentity identity = membership.identity();
    diskId = identity.diskId();
    long runId = context.loop().getRandom().nextLong();
    recovered = new DiskStamp(identity.startCount(), runId, membership.recoveredPosition());
    stamps = new TreeMap<>(identity.witnessedStamps());
  }

  /**
   * Increments the stored start count. Only a disk that has passed the check may, or restarts would
   * hide a rollback.
   */
  void countStart(Runnable onDurable) {
    saveIdentity(
        () -> {
          isStartDurable = true;
          context.runPeriodically(SAVE_INTERVAL_NANOS, this::saveIfDirty);
          onDurable.run();
        });
  }

  DiskStamp getOwnStamp() {
    return isStartDurable
        ? new DiskStamp(
            recovered.startCount() + 1, recovered.runId(), storage.getLog().getSyncedPosition())
        : DiskStamp.UNKNOWN;
  }

  DiskStamp getStamp(int nodeId) {
    return stamps.getOrDefault(nodeId, DiskStamp.UNKNOWN);
  }

  void recordStamp(int nodeId, DiskStamp stamp) {
    DiskStamp known = getStamp(nodeId);
    // A stamp that is behind in one field and ahead in the other comes from a rolled-back disk.
    if (stamp.isAheadOf(known) && !known.isAheadOf(stamp)) {
      stamps.put(nodeId, stamp);
      // Other nodes' positions arrive slowly, and would cause writes long after the load ends.
      isDirty |= peerIds.get(nodeId) || stamp.startCount() > known.startCount();
    }
  }

  /**
   * Checks what {@code witnessId} remembers of this node. A witness that was unreachable at the
   * start is still believed later.
   *
   * @throws CorruptionException if this disk is behind its own past
   */
  void checkOwnDisk(int witnessId, DiskStamp remembered) {
    if (remembered.runId() != recovered.runId() && remembered.isAheadOf(recovered)) {
      context.counters().increment("cluster.old_disk_detected");
      throw new CorruptionException(
          "the disk of node %d is older than its past: it has start count %d and log position %d,"
                  .formatted(context.nodeId(), recovered.startCount(), recovered.syncedPosition())
              + " but node %d saw start count %d and log position %d"
                  .formatted(witnessId, remembered.startCount(), remembered.syncedPosition()));
    }
  }

  void setPeers(ClusterMetadata metadata, BitSet newPeerIds) {
    peerIds = newPeerIds;
    stamps.keySet().removeIf(metadata::isRetired);
  }

  private void saveIfDirty() {
    if (isDirty && !isSaving) {
      saveIdentity(() -> {});
    }
  }

  private void saveIdentity(Runnable onDurable) {
    isDirty = false;
    isSaving = true;
    Map<Integer, DiskStamp> saved = new TreeMap<>();
    stamps.keySet().stream()
        .sorted(Comparator.comparing(nodeId -> !peerIds.get(nodeId)))
        .limit(DiskIdentity.MAX_STAMP_COUNT)
        .forEach(nodeId -> saved.put(nodeId, getStamp(nodeId)));
    DiskIdentity identity =
        new DiskIdentity(diskId, context.nodeId(), recovered.startCount() + 1, saved);
    context.writeToDisk(
        () -> identity.writeTo(storage),
        _ -> {
          isSaving = false;
          onDurable.run();
        });
  }
}
