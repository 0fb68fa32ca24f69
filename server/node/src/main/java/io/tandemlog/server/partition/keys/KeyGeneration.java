package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys of one period. They are divided by hash into a fixed number of buckets. A
 * checkpoint adds one page to each bucket, so it writes far fewer values than keys, and rewrites
 * nothing. It also stores the bare hashes, from which a restart rebuilds the filter.
 *
 * @param capacity the number of keys that its buckets and its filter are sized for. 0 stands for
 *     the table of format version 1, which has one value per key and no filter.
 * @param startMicros the cluster time of its first checkpoint
 * @param lastTimestamp no key has a higher commit timestamp
 * @param filter null until it is loaded, or if there is no memory for it
 */
record KeyGeneration(
    int partitionId,
    int id,
    int capacity,
    int keyCount,
    long startMicros,
    long lastTimestamp,
    @Nullable KeyFilter filter) {
  /** How often a filter can be halved. One that is halved more often would pass every hash. */
  static final int MAX_FOLD_COUNT = 3;

  /** A lookup that passes the filter reads a whole bucket. Smaller ones mean more values. */
  private static final int BUCKET_KEYS = 384;

  private static final int FILTER_BITS_PER_KEY = 20;
  private static final int TARGET_VALUE_BYTES = 32 << 10;

  static KeyGeneration read(int partitionId, ByteBuf input) {
    return new KeyGeneration(
        partitionId,
        input.readInt(),
        input.readInt(),
        input.readInt(),
        input.readLong(),
        input.readLong(),
        null);
  }

  void write(ByteBuf output) {
    output.writeInt(id).writeInt(capacity).writeInt(keyCount);
    output.writeLong(startMicros).writeLong(lastTimestamp);
  }

  boolean mayContain(long hash) {
    return filter == null || filter.mayContain(hash);
  }

  /** Returns the size of its filter after {@code foldCount} halvings, or 0 for no filter. */
  int getFilterBlockCount(int foldCount) {
    int smallestBlockKeys =
        (KeyFilter.BLOCK_BYTES * Byte.SIZE / FILTER_BITS_PER_KEY) << MAX_FOLD_COUNT;
    return foldCount > MAX_FOLD_COUNT
        ? 0
        : Math.ceilDiv(capacity, smallestBlockKeys) << (MAX_FOLD_COUNT - foldCount);
  }

  KeyGeneration withFilter(@Nullable KeyFilter newFilter) {
    return new KeyGeneration(
        partitionId, id, capacity, keyCount, startMicros, lastTimestamp, newFilter);
  }

  /** Builds a filter from the stored hashes. Blocks. */
  KeyFilter readFilter(KeyValueReader store, int blockCount) {
    KeyFilter loaded = new KeyFilter(blockCount);
    store.scan(
        getKey(PartitionKeys.KEY_HASH_TABLE, id, 0, 0),
        getKey(PartitionKeys.KEY_HASH_TABLE, id + 1, 0, 0),
        (_, value) -> {
          for (LongBuffer hashes = ByteBuffer.wrap(value).asLongBuffer(); hashes.hasRemaining(); ) {
            loaded.add(hashes.get());
          }
          return true;
        });
    return loaded;
  }

  /** Returns the latest result for the key. Blocks. */
  @Nullable KeyResult readResult(KeyValueReader store, byte[] scopedName, long hash) {
    if (capacity == 0) {
      byte[] value =
          store.get(
              PartitionKeys.getKey(partitionId, PartitionKeys.VERSION_1_KEY_TABLE, scopedName));
      return value == null ? null : KeyResult.read(Unpooled.wrappedBuffer(value));
    }
    int bucket = getBucket(hash);
    List<KeyResult> results = new ArrayList<>();
    store.scan(
        getKey(PartitionKeys.KEY_PAGE_TABLE, id, bucket, 0),
        getKey(PartitionKeys.KEY_PAGE_TABLE, id, bucket + 1, 0),
        (_, page) -> {
          KeyResult result = KeyEntries.findLast(page, 0, page.length, scopedName);
          return result == null || results.add(result);
        });
    return results.isEmpty() ? null : results.getLast();
  }

  /** Passes the scoped name of each key to {@code visitor}. Blocks. */
  void visitNames(KeyValueReader store, Consumer<byte[]> visitor) {
    if (capacity == 0) {
      store.scan(
          StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE),
          StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE + 1),
          (key, _) -> {
            visitor.accept(PartitionKeys.getSuffix(key));
            return true;
          });
    } else {
      store.scan(
          getKey(PartitionKeys.KEY_PAGE_TABLE, id, 0, 0),
          getKey(PartitionKeys.KEY_PAGE_TABLE, id + 1, 0, 0),
          (_, page) -> {
            KeyEntries.visitNames(Unpooled.wrappedBuffer(page), visitor);
            return true;
          });
    }
  }

  /** Adds the keys to the batch and to the filter, and returns the generation that has them. */
  KeyGeneration append(RecentKeys keys, KeyValueStore.Batch batch) {
    long[] hashes = new long[keys.getKeyCount()];
    Arrays.setAll(hashes, keys::getHash);
    int[] order = sortByBucket(hashes);
    ByteBuf page = Unpooled.buffer();
    for (int i = 0; i < order.length; i++) {
      int bucket = getBucket(hashes[order[i]]);
      keys.copyEntry(order[i], page);
      if (i + 1 == order.length
          || getBucket(hashes[order[i + 1]]) != bucket
          || page.readableBytes() >= TARGET_VALUE_BYTES) {
        batch.put(
            getKey(PartitionKeys.KEY_PAGE_TABLE, id, bucket, keyCount + i),
            ByteBufUtil.getBytes(page));
        page.clear();
      }
    }
    for (int i = 0; i < order.length; ) {
      ByteBuffer value =
          ByteBuffer.allocate(
              Math.min(TARGET_VALUE_BYTES / Long.BYTES, order.length - i) * Long.BYTES);
      for (; value.hasRemaining(); i++) {
        value.putLong(hashes[order[i]]);
        if (filter != null) {
          filter.add(hashes[order[i]]);
        }
      }
      batch.put(getKey(PartitionKeys.KEY_HASH_TABLE, id, 0, keyCount + i), value.array());
    }
    return new KeyGeneration(
        partitionId,
        id,
        capacity,
        keyCount + order.length,
        startMicros,
        Math.max(lastTimestamp, keys.getLastTimestamp()),
        filter);
  }

  /** Returns the lowest key in the store of its pages, or of its single keys. */
  byte[] getStartKey() {
    return capacity == 0
        ? StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE)
        : getKey(PartitionKeys.KEY_PAGE_TABLE, id, 0, 0);
  }

  byte[] getEndKey() {
    return capacity == 0
        ? StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE + 1)
        : getKey(PartitionKeys.KEY_PAGE_TABLE, id + 1, 0, 0);
  }

  void delete(KeyValueStore.Batch batch) {
    batch.deleteRange(getStartKey(), getEndKey());
    if (capacity > 0) {
      int table = PartitionKeys.KEY_HASH_TABLE;
      batch.deleteRange(getKey(table, id, 0, 0), getKey(table, id + 1, 0, 0));
    }
  }

  /** Returns the indexes of the hashes by bucket, and within a bucket in their present order. */
  private int[] sortByBucket(long[] hashes) {
    int[] ends = new int[getBucketCount()];
    for (long hash : hashes) {
      ends[getBucket(hash)]++;
    }
    for (int bucket = 1; bucket < ends.length; bucket++) {
      ends[bucket] += ends[bucket - 1];
    }
    int[] order = new int[hashes.length];
    for (int i = hashes.length - 1; i >= 0; i--) {
      order[--ends[getBucket(hashes[i])]] = i;
    }
    return order;
  }

  private int getBucket(long hash) {
    return KeyFilter.getRange(hash, getBucketCount());
  }

  private int getBucketCount() {
    return Math.ceilDiv(capacity, BUCKET_KEYS);
  }

  private byte[] getKey(int table, int generationId, int bucket, int ordinal) {
    return StoreKeys.allocateKey(partitionId, table, 3 * Integer.BYTES)
        .putInt(generationId)
        .putInt(bucket)
        .putInt(ordinal)
        .array();
  }
}
