package io.tandemlog.server.node;

import io.tandemlog.server.cluster.DiskIdentity;
import io.tandemlog.server.cluster.StoredMetadata;
import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.core.ClusterView;
import io.tandemlog.server.replication.ReplicationNode;
import io.tandemlog.server.replication.ReplicationSettings;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a starting node has read from its disk.
 *
 * @param metadata null if the node belongs to no cluster
 */
record RecoveredDisk(
    DiskIdentity identity, ReplicationNode replication, @Nullable ClusterMetadata metadata) {

  /**
   * Recovers the disk, and gives an empty one the id {@code newDiskId}. Blocks.
   *
   * @throws CorruptionException if a part of the disk is damaged or missing
   */
  static RecoveredDisk recoverDisk(
      NodeStorage storage, int loopCount, ReplicationSettings settings, long newDiskId) {
    byte[] storedIdentity = storage.readMetadata();
    KeyValueStore store = storage.getStore();
    ClusterMetadata metadata = StoredMetadata.readMetadata(store);
    if (storedIdentity == null && metadata != null) {
      throw new CorruptionException(
          "the store belongs to a cluster, but the node's identity is missing");
    }
    ReplicationNode replication =
        ReplicationNode.recover(storage.getLog(), store, loopCount, settings);
    DiskIdentity identity =
        storedIdentity == null
            ? new DiskIdentity(newDiskId, ClusterView.NO_NODE, 0, Map.of()).writeTo(storage)
            : DiskIdentity.decode(storedIdentity);
    if (identity.nodeId() == ClusterView.NO_NODE) {
      return new RecoveredDisk(identity, replication, null);
    } else if (metadata == null) {
      throw new CorruptionException(
          "the store of node " + identity.nodeId() + " has no cluster metadata");
    }
    return new RecoveredDisk(identity, replication, metadata);
  }

  /** Stores a new membership. The identity is written last, and is the commit point. Blocks. */
  RecoveredDisk storeMembership(NodeStorage storage, int nodeId, ClusterMetadata newMetadata) {
    StoredMetadata.writeMetadata(storage.getStore(), newMetadata);
    DiskIdentity member = new DiskIdentity(identity.diskId(), nodeId, 0, Map.of()).writeTo(storage);
    return new RecoveredDisk(member, replication, newMetadata);
  }
}
