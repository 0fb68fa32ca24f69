package io.tandemlog.server.node;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.control.disk.ClusterBinding;
import io.tandemlog.server.control.disk.DiskIdentity;
import io.tandemlog.server.control.disk.StoredIncarnation;
import io.tandemlog.server.control.disk.StoredMembership;
import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MemoryPool;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.maintenance.CopyEndPosition;
import io.tandemlog.server.partition.maintenance.CountingStore;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.log.Continuity;
import io.tandemlog.storage.ContinuityMemory;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.NodeStorage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a starting node has read from its disk.
 *
 * @param metadata null if the node belongs to no cluster
 * @param wasEmpty whether this start has created the disk's id
 */
record RecoveredDisk(
    DiskIdentity identity,
    ReplicationNode replication,
    CountingStore store,
    @Nullable ClusterMetadata metadata,
    boolean wasEmpty) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredDisk.class);

  /**
   * Recovers the disk, and gives an empty one the id {@code newDiskId}. Blocks.
   *
   * @throws CorruptionException if a part of the disk is damaged or missing
   */
  static RecoveredDisk recoverDisk(
      NodeStorage storage,
      int loopCount,
      ReplicationSettings settings,
      MemoryPool memory,
      long newDiskId,
      LongSupplier wallMicros) {
    byte[] storedIdentity = storage.readMetadata();
    CountingStore store =
        new CountingStore(storage.getStore(), storage.getLog().getSegmentBytes(), wallMicros);
    ClusterMetadata metadata = StoredMetadata.readMetadata(store);
    if (storedIdentity == null && metadata != null) {
      throw new CorruptionException(
          "the store belongs to a cluster, but the node's identity is missing");
    }
    DiskIdentity identity =
        storedIdentity == null
            ? new DiskIdentity(newDiskId, ClusterView.NO_NODE).writeTo(storage)
            : DiskIdentity.decode(storedIdentity);
    boolean isMember = identity.nodeId() != ClusterView.NO_NODE;
    if (isMember && metadata == null) {
      throw new CorruptionException(
          "the store of node " + identity.nodeId() + " has no cluster metadata");
    }
    StoreKeys.flushNodeValues(store);
    long copyEndPosition =
        CopyEndPosition.readPosition(
            store, metadata == null ? 0 : metadata.partitions().getIdLimit());
    ReplicationNode replication =
        ReplicationNode.recover(
            storage.getLog(), store, copyEndPosition, loopCount, settings, memory);
    CopyEndPosition.raisePosition(store, copyEndPosition);
    return new RecoveredDisk(
        identity, replication, store, isMember ? metadata : null, storedIdentity == null);
  }

  /**
   * Gives a disk that belongs to no cluster the id {@code newDiskId}, unless it got its id at
   * {@code address}. So the clones of such a disk are different disks. Blocks.
   */
  RecoveredDisk bindToAddress(NodeStorage storage, String address, long newDiskId) {
    if (metadata != null
        || StoredIncarnation.readFrom(storage.getStore()).address().equals(address)) {
      return this;
    }
    DiskIdentity renewed =
        wasEmpty ? identity : new DiskIdentity(newDiskId, ClusterView.NO_NODE).writeTo(storage);
    new StoredIncarnation(ClusterIdentity.FIRST_INCARNATION, address, List.of())
        .writeTo(storage.getStore());
    return new RecoveredDisk(renewed, replication, store, null, true);
  }

  /** Stores a new membership. The identity is written last, and is the commit point. Blocks. */
  RecoveredDisk storeMembership(NodeStorage storage, int nodeId, ClusterMetadata newMetadata) {
    StoredMetadata.writeMetadata(storage, newMetadata);
    DiskIdentity member = new DiskIdentity(identity.diskId(), nodeId).writeTo(storage);
    return new RecoveredDisk(member, replication, store, newMetadata, wasEmpty);
  }

  /** Decides which proofs a member keeps that starts at {@code address}. Blocks. */
  StoredMembership openMembership(
      NodeStorage storage,
      ContinuityMemory memory,
      long startId,
      ClusterBinding binding,
      String address) {
    int byteCount = Continuity.getByteCount(requireNonNull(metadata).partitions().getIdLimit());
    ByteBuffer bytes = null;
    try {
      bytes = memory.mapBytes(identity.diskId(), byteCount);
    } catch (IOException e) {
      LOGGER.warn(
          "continuity-dir is unusable, so every restart of this node counts as a reboot: {}",
          e.toString());
    }
    if (bytes != null && binding.isConfirmed()) {
      // The memory describes the disk that the operator has replaced.
      bytes.put(0, new byte[bytes.capacity()]);
    }
    ByteBuffer privateBytes =
        ByteBuffer.allocateDirect(
            bytes != null ? 0 : Continuity.getByteCount(PartitionMap.MAX_ID_LIMIT));
    long position = storage.getLog().getSyncedPosition();
    Continuity continuity =
        new Continuity(
            bytes != null ? bytes : privateBytes.slice(0, byteCount),
            bytes != null ? count -> extendMemory(memory, count) : _ -> privateBytes,
            new Continuity.DiskState(identity.lastStart().startId(), position, wasEmpty),
            startId);
    if (binding.isNewAddress(address)) {
      // The continuity file may have been cloned with the disk, while the original keeps running.
      continuity.withdrawAllProofs();
    }
    replication.setContinuity(continuity);
    replication.setForkArchive(storage);
    return new StoredMembership(
        identity,
        metadata,
        position,
        startId,
        continuity,
        bytes != null ? memory::isRetained : () -> false);
  }

  private ByteBuffer extendMemory(ContinuityMemory memory, int byteCount) {
    try {
      return memory.mapBytes(identity.diskId(), byteCount);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot extend the file in continuity-dir to " + byteCount + " bytes", e);
    }
  }
}
