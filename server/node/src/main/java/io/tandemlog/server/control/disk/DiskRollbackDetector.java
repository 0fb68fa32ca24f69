package io.tandemlog.server.control.disk;

import io.tandemlog.raft.EntryLoss;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.storage.NodeStorage;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers how far other nodes' disks have been durable, and checks this node's disk against what
 * others remember of it.
 *
 * <p>Proof does not depend on it. It finds a rollback that included the machine's memory. A disk
 * that is known to be old reports that in elections, and no operator can vouch for it. See {@code
 * journal/decisions/old-disks.md}.
 */
public final class DiskRollbackDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskRollbackDetector.class);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ControlContext context;
  private final NodeStorage storage;
  private final StoredMembership membership;
  private final Map<Integer, DiskStamp> stamps;

  private BitSet peerIds = new BitSet();
  private long earlierStartCount;
  private long lostStartCount;

  /** The start count on the disk, or 0 before {@link #countStart}. */
  private long durableStartCount;

  private boolean isDirty;
  private boolean isSaving;

  public DiskRollbackDetector(
      ControlContext context, NodeStorage storage, StoredMembership membership) {
    this.context = context;
    this.storage = storage;
    DiskIdentity identity = membership.identity();
    this.membership = membership;
    earlierStartCount = identity.lastStart().startCount();
    lostStartCount = identity.lastStart().lostStartCount();

    stamps = new TreeMap<>(identity.witnessedStamps());
    if (membership.continuity().getDiskLoss() == EntryLoss.LOST_WRITES) {
      markDiskOld(earlierStartCount, "its continuity file shows a later position");
    } else if (identity.isOld()) {
      membership.continuity().setDiskLoss(identity.loss());
    }
  }

  /** Stores this start on the disk. */
  public void countStart(Runnable onDurable) {
    saveIdentity(
        () -> {
          membership.continuity().onStartStored(membership.recoveredPosition());
          context.runPeriodically(SAVE_INTERVAL_NANOS, this::saveIfDirty);
          onDurable.run();
        });
  }

  /** A start count that a crash could undo would later make this disk look like another copy. */
  public DiskStamp getOwnStamp() {
    return durableStartCount == earlierStartCount + 1 ? createStamp() : DiskStamp.UNKNOWN;
  }

  public DiskReport createReport() {
    return new DiskReport(
        membership.startId(),
        membership.continuity().isDiskOld(),
        membership.hasContinuityMemory().getAsBoolean(),
        membership.continuity().isMemoryFull());
  }

  public DiskStamp getStamp(int nodeId) {
    return stamps.getOrDefault(nodeId, DiskStamp.UNKNOWN);
  }

  public void recordStamp(int nodeId, DiskStamp stamp) {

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
   */
  public void checkOwnDisk(int witnessId, DiskStamp remembered) {
    DiskStamp actual =
        remembered.startId() == membership.startId()
            ? createStamp()
            : new DiskStamp(earlierStartCount, 0, membership.recoveredPosition(), lostStartCount);
    if (remembered.isAheadOf(actual)) {
      markDiskOld(
          remembered.startCount(),
          "node %d saw start %d at log position %d"
              .formatted(witnessId, remembered.startCount(), remembered.syncedPosition()));
      membership.continuity().withdrawAllProofs();
    }
  }

  public void setPeers(ClusterMetadata metadata, BitSet newPeerIds) {
    peerIds = newPeerIds;
    stamps.keySet().removeIf(metadata::isRetired);
  }

  private DiskStamp createStamp() {
    return new DiskStamp(
        earlierStartCount + 1,
        membership.startId(),
        storage.getLog().getSyncedPosition(),
        lostStartCount);
  }

  /** Continues with a start count above the lost ones, so that witnesses replace their stamps. */
  private void markDiskOld(long seenStartCount, String evidence) {
    LOGGER.warn(
        "The disk of node {} has lost synced data: it had {} starts and log position {}, but {}. Its replicas count again once they have caught up",
        context.nodeId(),
        earlierStartCount,
        membership.recoveredPosition(),
        evidence);
    context.counters().increment("cluster.old_disk_detected");
    earlierStartCount = Math.max(earlierStartCount, seenStartCount);
    lostStartCount = earlierStartCount;
    if (!membership.continuity().isDiskOld()) {
      membership.continuity().setDiskLoss(EntryLoss.OLD_DISK);
    }
    isDirty = true;
  }

  private void saveIfDirty() {
    if (membership.continuity().isDiskOld() && membership.continuity().hasAllProofs()) {
      membership.continuity().setDiskLoss(EntryLoss.NONE);
      isDirty = true;
    }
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
        new DiskIdentity(
            membership.identity().diskId(),
            context.nodeId(),
            createStamp(),
            membership.continuity().getDiskLoss(),
            saved);
    context.writeToDisk(
        () -> identity.writeTo(storage),
        _ -> {
          isSaving = false;
          durableStartCount = identity.lastStart().startCount();
          onDurable.run();
        });
  }
}
