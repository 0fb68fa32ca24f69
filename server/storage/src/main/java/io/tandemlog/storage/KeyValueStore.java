package io.tandemlog.storage;

import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * An ordered map of byte strings (unsigned lexicographic order). All methods block, are
 * thread-safe, and throw {@link StoreDamageException} on damage that the open store cannot repair.
 *
 * <p>A write is atomic and visible at once, but durable only after {@link #flush}. A crash keeps a
 * prefix of the writes, which includes all those that were flushed.
 */
public interface KeyValueStore extends KeyValueReader {
  /**
   * Applies the changes that {@code writer} makes as one atomic write, after charging their size.
   *
   * @throws SpaceRefusedException if {@code charge} refuses them
   */
  default void write(SpaceCharge charge, Consumer<Batch> writer) {
    write(
        batch -> {
          MeteredBatch metered = new MeteredBatch(batch);
          writer.accept(metered);
          charge.chargeBytes(metered.getAddedBytes());
        });
  }

  /**
   * The write without a charge, which only a store and a test may call. It changes nothing if
   * {@code writer} throws.
   */
  void write(Consumer<Batch> writer);

  void flush();

  /**
   * Starts to rewrite all files in the background, so that none holds a value that was deleted or
   * overwritten before this call, unless an open snapshot shows it.
   */
  Future<?> startCompaction();

  /**
   * Returns about how much space the keys from {@code startKey} (inclusive) to {@code endKey} take.
   * Deleted and overwritten entries count until a compaction has dropped them.
   */
  long estimateBytes(byte[] startKey, byte[] endKey);

  /**
   * Durably replaces the store's one backup by the present entries of a small key range. {@link
   * NodeStorage#repairStore} restores them even if nothing else of the store is readable.
   */
  void backUpRange(byte[] startKey, byte[] endKey);

  /** Returns a view of the current contents, which the caller closes. Does not block. */
  Snapshot openSnapshot();

  /** Returns a verifier of the flushed data, which throws on damage as a read does. */
  Verifier openVerifier();

  /**
   * The changes of one write, applied in order. Its arrays must not change until the write ends.
   */
  interface Batch {
    void put(byte[] key, byte[] value);

    void delete(byte[] key);

    /**
     * Deletes a key for a caller that has read its {@code storedValue}, and excludes other writers.
     */
    default void deleteEntry(byte[] key, byte[] storedValue) {
      delete(key);
    }

    /** Deletes the keys from {@code startKey} (inclusive) to {@code endKey} (exclusive). */
    void deleteRange(byte[] startKey, byte[] endKey);

    /** States that the deleted ranges of this batch hold only copies of entries that stay. */
    default void markRangesAsCopies() {}
  }

  /** An immutable view of the store. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }
}
