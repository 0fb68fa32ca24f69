package io.tandemlog.server.node;

import io.tandemlog.server.cluster.DiskStamp;
import io.tandemlog.server.cluster.Membership;
import io.tandemlog.server.cluster.StoredValue;
import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.core.ClusterView;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.ReplicationSettings;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import org.jspecify.annotations.Nullable;

/**
 * What a starting node has read from its disk.
 *
 * @param membership null if the node belongs to no cluster
 */
record RecoveredDisk(
    DiskIdentity identity,
    ReplicationNode replication,
    DiskStamp stamp,
    @Nullable Membership membership) {

  /**
   * Recovers the disk, and gives an empty one the id {@code runId}. Blocks.
   *
   * @throws CorruptionException if a part of the disk is damaged or missing
   */
  static RecoveredDisk recoverDisk(
      NodeStorage storage, int loopCount, ReplicationSettings settings, long runId) {
    byte[] storedIdentity = storage.readMetadata();
    KeyValueStore store = storage.getStore();
    byte[] storedMetadata = StoredValue.METADATA.read(store);
    if (storedIdentity == null && storedMetadata != null) {
      throw new CorruptionException(
          "the store belongs to a cluster, but the node's identity is missing");
    }
    ReplicationNode replication =
        ReplicationNode.recover(storage.getLog(), store, loopCount, settings);
    DiskIdentity identity =
        storedIdentity == null
            ? new DiskIdentity(runId, 0, 0).writeTo(storage)
            : DiskIdentity.decode(storedIdentity);
    DiskStamp stamp =
        new DiskStamp(identity.startCount(), runId, storage.getLog().getSyncedPosition());
    if (identity.nodeId() == ClusterView.NO_NODE) {
      return new RecoveredDisk(identity, replication, stamp, null);
    } else if (storedMetadata == null) {
      throw new CorruptionException(
          "the store of node " + identity.nodeId() + " has no cluster metadata");
    }
    Membership membership =
        new Membership(
            identity.nodeId(),
            ClusterMetadata.decode(storedMetadata),
            stamp,
            StoredValue.WITNESSED_STAMPS.read(store));
    return new RecoveredDisk(identity, replication, stamp, membership);
  }

  /** Stores a new membership. The identity is written last, and is the commit point. Blocks. */
  RecoveredDisk storeMembership(NodeStorage storage, int nodeId, ClusterMetadata metadata) {
    StoredValue.METADATA.write(storage.getStore(), metadata.encodeDelta(0));
    DiskIdentity member =
        new DiskIdentity(identity.diskId(), nodeId, identity.startCount()).writeTo(storage);
    return new RecoveredDisk(
        member, replication, stamp, new Membership(nodeId, metadata, stamp, null));
  }

  /**
   * Blocks. Only a disk that has passed the check may count a start, or restarts would hide a
   * rollback.
   */
  DiskIdentity countStart(NodeStorage storage) {
    return new DiskIdentity(identity.diskId(), identity.nodeId(), identity.startCount() + 1)
        .writeTo(storage);
  }
}
