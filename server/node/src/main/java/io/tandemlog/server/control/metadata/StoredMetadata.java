package io.tandemlog.server.control.metadata;

import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.NodeStorage;
import io.tandemlog.storage.SpaceCharge.Exemption;
import org.jspecify.annotations.Nullable;

/** This node's durable copy of the cluster metadata. Its methods block. */
public final class StoredMetadata {
  private StoredMetadata() {}

  public static @Nullable ClusterMetadata readMetadata(KeyValueReader store) {
    byte[] value = store.get(getKey());
    return value == null ? null : ClusterMetadata.decode(value);
  }

  /** Returns {@code metadata} once it is durable, in a directory with the format of its level. */
  public static ClusterMetadata writeMetadata(NodeStorage storage, ClusterMetadata metadata) {
    storage.raiseFormat(FormatLevel.getDataFormat(metadata.formatLevel()));
    KeyValueStore store = storage.getStore();
    store.write(Exemption.FIXED_SIZE, batch -> batch.put(getKey(), metadata.encodeDelta(0)));
    StoreKeys.flushNodeValues(store);
    return metadata;
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.FIRST_STATE_MACHINE_TABLE);
  }
}
