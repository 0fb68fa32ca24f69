package io.tandemlog.server.node;

import io.tandemlog.server.control.metadata.ClusterMetadata;
import io.tandemlog.server.control.metadata.StoredMetadata;
import io.tandemlog.server.replication.store.StoreSalvage;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;

/** Keeps the cluster metadata and every intact group of a node's damaged store. */
public final class NodeSalvager implements NodeStorage.Salvager {
  @Override
  public void copyIntactParts(KeyValueReader source, KeyValueStore target) {
    StoreSalvage salvage = new StoreSalvage(source, target);
    salvage.copyNodeValues();
    ClusterMetadata metadata = StoredMetadata.readMetadata(target);
    if (metadata != null) {
      salvage.copyGroups(metadata.partitions().getIdLimit());
    }
  }
}
