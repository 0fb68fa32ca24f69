package io.tandemlog.server.kernel;

import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.EnumSet;
import java.util.Set;

/**
 * A durable flag which says that an operator has restored, moved or copied this data directory.
 * {@code tandem disk set-cluster} sets every mark, and a node that detects a restore all but {@link
 * #START}. Each mark belongs to one mechanism, which clears it once it has handled the restore. All
 * methods block.
 */
public enum RestoreMark {
  /** The next start accepts any address and join list, and discards its continuity memory. */
  START(0),
  /** The partitions have not been compared with each other since the restore. */
  TIMELINES(1),
  /** The stored tokens may include some that were revoked after the backup. */
  TOKENS(2);

  private static final int TABLE = StoreKeys.FIRST_STATE_MACHINE_TABLE + 2;

  private final byte keySuffix;

  RestoreMark(int keySuffix) {
    this.keySuffix = (byte) keySuffix;
  }

  public static void setAll(KeyValueStore store) {
    setMarks(store, EnumSet.allOf(RestoreMark.class));
  }

  public static void setMarks(KeyValueStore store, Set<RestoreMark> marks) {
    store.write(
        Exemption.FIXED_SIZE,
        batch -> {
          for (RestoreMark mark : marks) {
            batch.put(mark.getKey(), new byte[] {1});
          }
        });
    StoreKeys.flushNodeValues(store);
  }

  public boolean isSet(KeyValueReader store) {
    return store.get(getKey()) != null;
  }

  public void clear(KeyValueStore store) {
    if (isSet(store)) {
      store.write(Exemption.FIXED_SIZE, batch -> batch.delete(getKey()));
      StoreKeys.flushNodeValues(store);
    }
  }

  private byte[] getKey() {
    return StoreKeys.allocateKey(StoreKeys.NODE_GROUP, TABLE, 1).put(keySuffix).array();
  }
}
