package io.tandemlog.server.replication.store;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables of a child equal to its part of its parent's tables. It copies the existing keys
 * page by page, while a {@link MirroringStore} repeats every write. Both happen on the store
 * worker.
 */
public final class TableMirror {
  private final int parentId;
  private final int childId;
  private final Predicate<byte[]> keyFilter;
  private volatile boolean isCancelled;

  /** {@code keyFilter} selects the keys of the parent's state machine that the child gets. */
  public TableMirror(int parentId, int childId, Predicate<byte[]> keyFilter) {
    this.parentId = parentId;
    this.childId = childId;
    this.keyFilter = keyFilter;
  }

  /** Keeps every later job of the store worker from writing through this mirror. Thread-safe. */
  public void cancel() {
    isCancelled = true;
  }

  public boolean isCancelled() {
    return isCancelled;
  }

  public byte[] getStartKey() {
    return StoreKeys.getTableStart(parentId, StoreKeys.FIRST_STATE_MACHINE_TABLE);
  }

  /** Copies one page from {@code startKey} on, and returns the next start key or null. Blocks. */
  public byte @Nullable [] copyPage(KeyValueStore store, SpaceCharge charge, byte[] startKey) {
    return isCancelled
        ? null
        : PageCopier.copyPage(
            store, startKey, StoreKeys.getTableStart(parentId + 1, 0), store, charge, this::mapKey);
  }

  /** Returns the child's key for {@code key}, or null if the child does not get it. */
  byte @Nullable [] mapKey(byte[] key) {
    return isParentKey(key) && keyFilter.test(key) ? replaceGroupId(key) : null;
  }

  void deleteRange(byte[] startKey, byte[] endKey, KeyValueStore.Batch batch) {
    if (isParentKey(startKey)) {
      batch.deleteRange(replaceGroupId(startKey), replaceGroupId(endKey));
    }
  }

  private boolean isParentKey(byte[] key) {
    int prefix = ByteBuffer.wrap(key).getInt();
    return prefix >>> Byte.SIZE == parentId
        && (prefix & 0xFF) >= StoreKeys.FIRST_STATE_MACHINE_TABLE;
  }

  private byte[] replaceGroupId(byte[] key) {
    ByteBuffer copy = ByteBuffer.wrap(key.clone());
    return copy.putInt(0, copy.getInt(0) + ((childId - parentId) << Byte.SIZE)).array();
  }
}
