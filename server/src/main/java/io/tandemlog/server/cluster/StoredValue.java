package io.tandemlog.server.cluster;

import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.core.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One node-wide value in the store. Its owner keeps at most one write outstanding. */
public enum StoredValue {
  METADATA(StoreKeys.FIRST_STATE_MACHINE_TABLE),
  WITNESSED_STAMPS(StoreKeys.FIRST_STATE_MACHINE_TABLE + 1);

  private final int tableId;

  StoredValue(int tableId) {
    this.tableId = tableId;
  }

  /** Blocks. */
  public byte @Nullable [] read(KeyValueReader store) {
    return store.get(getKey());
  }

  /** Blocks until the value is durable. */
  public void write(KeyValueStore store, byte[] value) {
    store.write(batch -> batch.put(getKey(), value));
    store.flush();
  }

  /** Writes on a worker that a long checkpoint does not occupy, then runs {@code onDurable}. */
  void writeAsync(NodeLoop loop, KeyValueStore store, Supplier<byte[]> value, Runnable onDurable) {
    loop.runBlocking(
        NodeLoop.WorkClass.READ,
        () -> {
          write(store, value.get());
          return true;
        },
        _ -> onDurable.run());
  }

  private byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, tableId);
  }
}
