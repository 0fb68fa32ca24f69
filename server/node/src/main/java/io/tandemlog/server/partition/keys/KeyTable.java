package io.tandemlog.server.partition.keys;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.Names;
import io.tandemlog.server.partition.index.BlockPool;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's idempotency keys. Each is in memory until a checkpoint has stored it. Owned by the
 * partition's loop.
 */
public final class KeyTable {
  private static final int FIRST_ARCHIVE_GENERATION_ID = 1 << 30;

  private final BlockPool pool;
  private final StoredKeys stored;

  private RecentKeys recent;

  /** The keys of the running checkpoint. */
  private @Nullable RecentKeys storing;

  private long storeVersion;

  public KeyTable(int partitionId, BlockPool pool) {
    this(pool, pool, new StoredKeys(partitionId, 0));
  }

  private KeyTable(BlockPool initialPool, BlockPool pool, StoredKeys stored) {
    this.pool = pool;
    this.stored = stored;
    recent = new RecentKeys(initialPool);
  }

  /**
   * Creates the partition's second, independent table, for clients and their results. The worker
   * that loads a checkpoint adds to it, so it uses the loop's {@code pool} only after its own first
   * checkpoint.
   */
  public static KeyTable createClientArchive(int partitionId, BlockPool pool) {
    return new KeyTable(
        new BlockPool(), pool, new StoredKeys(partitionId, FIRST_ARCHIVE_GENERATION_ID));
  }

  public static long hashKey(byte[] scopedName) {
    return Names.hashName(scopedName);
  }

  public StoredKeys getStored() {
    return stored;
  }

  /**
   * Returns a number that changes whenever keys leave memory. While it is unchanged, {@link
   * #findRecent} has every key that a read of the store may have missed.
   */
  public long getStoreVersion() {
    return storeVersion;
  }

  /** Returns an estimate of the heap of the keys in memory, with their copies in a checkpoint. */
  public long getHeapBytes() {
    return recent.getHeapBytes() + (storing == null ? 0 : storing.getHeapBytes());
  }

  public void add(byte[] scopedName, KeyResult result) {
    recent.add(scopedName, hashKey(scopedName), result);
  }

  /** Returns the latest result for the key among those that may be missing from the store. */
  public @Nullable KeyResult findRecent(byte[] scopedName, long hash) {
    KeyResult result = recent.find(scopedName, hash);
    return result != null || storing == null ? result : storing.find(scopedName, hash);
  }

  /** Passes the scoped names of the keys that may be missing from the store to {@code visitor}. */
  public void visitRecentNames(Consumer<byte[]> visitor) {
    recent.visitNames(visitor);
    if (storing != null) {
      storing.visitNames(visitor);
    }
  }

  /** Returns the write, for the store worker, of the keys that are in memory now. */
  public Consumer<KeyValueStore.Batch> startCheckpoint(KeyPolicy policy) {
    RecentKeys keys = recent;
    storing = keys;
    recent = new RecentKeys(pool);
    return batch -> stored.write(keys, policy, batch);
  }

  /** Stores the keys that are in memory, without a filter. Only for the worker that loads. */
  public void storeKeys(KeyValueStore store, long nowMicros) {
    if (recent.getKeyCount() > 0) {
      KeyPolicy policy = new KeyPolicy(nowMicros, Long.MIN_VALUE, Long.MAX_VALUE, 0);
      store.write(Exemption.RECOVERY, batch -> stored.write(recent, policy, batch));
      recent = new RecentKeys(new BlockPool());
    }
  }

  /** Drops the keys of the checkpoint, whose write is visible now. */
  public void finishCheckpoint() {
    RecentKeys keys = requireNonNull(storing);
    storing = null;
    if (keys.getKeyCount() > 0) {
      storeVersion++;
      keys.release();
    }
  }
}
