package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.core.SafetyRule;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.NodeStorage;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far other nodes' disks have been durable, and checks this node's disk against what
 * others remember of it.
 *
 * <p>The check has no false positive: a stamp is issued only for durable state, and is compared
 * only with the state that a later process recovered from the same disk.
 */
final class DiskWitness {
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ControlContext context;
  private final NodeStorage storage;
  private final DiskStamp recovered;
  private final Map<Integer, DiskStamp> stamps = new TreeMap<>();
  private boolean isStartDurable;
  private boolean isDirty;
  private boolean isSaving;

  /** {@code recovered} has the stored start count, this run's id and the recovered log's end. */
  DiskWitness(
      ControlContext context, NodeStorage storage, DiskStamp recovered, byte @Nullable [] saved) {
    this.context = context;
    this.storage = storage;
    this.recovered = recovered;
    ByteBuf input = saved == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(saved);
    while (input.isReadable()) {
      stamps.put(Wire.readVarintAsInt(input), DiskStamp.read(input));
    }
    context.runPeriodically(SAVE_INTERVAL_NANOS, this::saveStamps);
  }

  /** The incremented start count is on disk, so stamps may now carry it. */
  void onStartDurable() {
    isStartDurable = true;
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

  /** Only a replica peer's progress causes a write, so that writes end when the load ends. */
  void recordStamp(int nodeId, DiskStamp stamp, boolean isReplicaPeer) {
    DiskStamp known = getStamp(nodeId);
    // A stamp that is behind in one field and ahead in the other comes from a rolled-back disk.
    if (stamp.isAheadOf(known) && !known.isAheadOf(stamp)) {
      stamps.put(nodeId, stamp);
      isDirty |= isReplicaPeer || stamp.startCount() > known.startCount();
    }
  }

  /**
   * Checks what {@code witnessId} remembers of this node. A witness that was unreachable at the
   * start is still believed later.
   *
   * @throws CorruptionException if this disk is behind its own past
   */
  void checkOwnDisk(int witnessId, DiskStamp remembered) {
    if (remembered.runId() != recovered.runId()
        && remembered.isAheadOf(recovered)
        && !SafetyRule.EMPTY_DISK_IS_NEW_MEMBER.isRemoved()) {
      context.counters().increment("cluster.old_disk_detected");
      throw new CorruptionException(
          "the disk of node %d is older than its past: it has start count %d and log position %d,"
                  .formatted(context.nodeId(), recovered.startCount(), recovered.syncedPosition())
              + " but node %d saw start count %d and log position %d"
                  .formatted(witnessId, remembered.startCount(), remembered.syncedPosition()));
    }
  }

  void onMetadataChanged(ClusterMetadata metadata) {
    stamps.keySet().removeIf(metadata::isRetired);
  }

  private void saveStamps() {
    if (!isDirty || isSaving) {
      return;
    }
    isDirty = false;
    isSaving = true;
    ByteBuf output = Unpooled.buffer();
    stamps.forEach(
        (nodeId, stamp) -> {
          Wire.writeVarint(output, nodeId);
          stamp.write(output);
        });
    StoredValue.WITNESSED_STAMPS.writeAsync(
        context.loop(),
        storage.getStore(),
        () -> ByteBufUtil.getBytes(output),
        () -> isSaving = false);
  }
}
