package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An estimate of a store's size.
 *
 * @param liveBytes what lies between the first entry of a table and that table's end
 * @param garbageBytes the rest: deleted tables, and the deleted starts of others
 */
record StoreUsage(long liveBytes, long garbageBytes) {
  /** Above the keys of all groups, including the staged ones. */
  private static final byte[] END_KEY = {(byte) 0xFF};

  /** Blocks. */
  static StoreUsage measureStore(KeyValueStore store) {
    long liveBytes = 0;
    long garbageBytes = 0;
    byte[] startKey = StoreKeys.getTableStart(0, 0);
    for (byte[] key = findFirstKey(store, startKey);
        key != null;
        key = findFirstKey(store, startKey)) {
      garbageBytes += store.estimateBytes(startKey, key);
      int nextPrefix = ByteBuffer.wrap(key).getInt() + 1;
      startKey = ByteBuffer.allocate(StoreKeys.PREFIX_BYTES).putInt(nextPrefix).array();
      liveBytes += store.estimateBytes(key, startKey);
    }
    return new StoreUsage(liveBytes, garbageBytes + store.estimateBytes(startKey, END_KEY));
  }

  private static byte @Nullable [] findFirstKey(KeyValueStore store, byte[] startKey) {
    byte[][] firstKey = new byte[1][];
    store.scan(
        startKey,
        END_KEY,
        (key, _) -> {
          firstKey[0] = key;
          return false;
        });
    return firstKey[0];
  }
}
