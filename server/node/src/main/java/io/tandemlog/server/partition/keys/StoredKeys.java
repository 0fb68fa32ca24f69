package io.tandemlog.server.partition.keys;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's keys in the store, as a list of generations with a filter each. Only the store
 * worker changes it, and any thread reads it. See {@code journal/decisions/idempotency-keys.md}.
 */
public final class StoredKeys {
  private static final int MIN_CAPACITY = 2048;
  private static final int MAX_CAPACITY = 1 << 26;

  /** A generation has capacity for at least this many checkpoints like its first. */
  private static final int MIN_GENERATION_CHECKPOINTS = 4;

  private final int partitionId;
  private final int firstGenerationId;

  /** Oldest first. A list is never changed, but replaced. */
  private volatile List<KeyGeneration> generations = List.of();

  /** Instances with distant values of {@code firstGenerationId} can share the store's tables. */
  StoredKeys(int partitionId, int firstGenerationId) {
    this.firstGenerationId = firstGenerationId;
    this.partitionId = partitionId;
  }

  /**
   * Reads the list of generations, without their filters. Blocks.
   *
   * @param clock no stored key has a higher commit timestamp
   */
  public void restore(KeyValueReader store, long clock) {
    List<KeyGeneration> restored = new ArrayList<>();
    byte[] value = store.get(getListKey());
    if (value != null) {
      for (ByteBuf input = Unpooled.wrappedBuffer(value); input.isReadable(); ) {
        restored.add(KeyGeneration.read(partitionId, input));
      }
    } else if (firstGenerationId == 0
        && store.containsAny(
            StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE),
            StoreKeys.getTableStart(partitionId, PartitionKeys.VERSION_1_KEY_TABLE + 1))) {
      restored.add(new KeyGeneration(partitionId, 0, 0, 0, clock, clock, null));
    }
    generations = restored;
  }

  /** Returns false if no stored key has this hash. Reads only memory. */
  public boolean mayContain(long hash) {
    List<KeyGeneration> current = generations;
    boolean mayContain = false;
    for (int i = 0; i < current.size(); i++) {
      mayContain |= current.get(i).mayContain(hash);
    }
    return mayContain;
  }

  /** Returns the latest stored result for the key, which may have expired. Blocks. */
  public @Nullable KeyResult readResult(KeyValueReader store, byte[] scopedName, long hash) {
    for (KeyGeneration generation : generations.reversed()) {
      KeyResult result =
          generation.mayContain(hash) ? generation.readResult(store, scopedName, hash) : null;
      if (result != null) {
        return result;
      }
    }
    return null;
  }

  /**
   * Passes the scoped name of every stored key, even an expired one, to {@code visitor}. Blocks.
   */
  public void visitNames(KeyValueReader store, Consumer<byte[]> visitor) {
    generations.forEach(generation -> generation.visitNames(store, visitor));
  }

  /** Returns whether a checkpoint would delete keys. */
  public boolean hasExpiredKeys(KeyPolicy policy) {
    return generations.stream()
        .anyMatch(generation -> policy.isExpired(generation.lastTimestamp()));
  }

  /** Returns whether a generation's last timestamp is in {@code [startMicros, endMicros)}. */
  public boolean hasGenerationEndingBetween(long startMicros, long endMicros) {
    return generations.stream()
        .mapToLong(KeyGeneration::lastTimestamp)
        .anyMatch(timestamp -> timestamp >= startMicros && timestamp < endMicros);
  }

  /** Returns whether a filter is missing, or smaller than the policy allows. */
  public boolean needsFilter(KeyPolicy policy) {
    return findMissingFilter(generations, policy) >= 0;
  }

  /** Builds one of the filters that {@link #needsFilter} reports. Blocks. */
  public void loadFilter(KeyValueReader store, KeyPolicy policy) {
    List<KeyGeneration> changed = new ArrayList<>(generations);
    foldFilters(changed, policy);
    int index = findMissingFilter(changed, policy);
    if (index >= 0) {
      KeyGeneration generation = changed.get(index);
      int blockCount = generation.getFilterBlockCount(getFoldCount(changed, policy));
      changed.set(index, generation.withFilter(generation.readFilter(store, blockCount)));
    }
    generations = changed;
  }

  /** Adds the keys, and deletes the generations that have expired. */
  void write(RecentKeys keys, KeyPolicy policy, KeyValueStore.Batch batch) {
    if (keys.getKeyCount() == 0 && generations.isEmpty()) {
      return;
    }
    List<KeyGeneration> changed = new ArrayList<>();
    for (KeyGeneration generation : generations) {
      if (policy.isExpired(generation.lastTimestamp())) {
        generation.delete(batch);
      } else {
        changed.add(generation);
      }
    }
    if (keys.getKeyCount() > 0) {
      ensureCapacity(changed, keys.getKeyCount(), policy);
      changed.add(changed.removeLast().append(keys, batch));
    }
    foldFilters(changed, policy);
    ByteBuf list = Unpooled.buffer();
    changed.forEach(generation -> generation.write(list));
    batch.put(getListKey(), ByteBufUtil.getBytes(list));
    generations = changed;
  }

  List<KeyGeneration> getGenerations() {
    return generations;
  }

  long getFilterBytes() {
    long blockCount = 0;
    for (KeyGeneration generation : generations) {
      blockCount += getLoadedBlockCount(generation);
    }
    return blockCount * KeyFilter.BLOCK_BYTES;
  }

  /** Starts a generation unless the last one can take {@code keyCount} more keys. */
  private void ensureCapacity(List<KeyGeneration> list, int keyCount, KeyPolicy policy) {
    long capacity = Math.max(MIN_CAPACITY, (long) MIN_GENERATION_CHECKPOINTS * keyCount);
    if (!list.isEmpty()) {
      KeyGeneration last = list.getLast();
      if (last.keyCount() + keyCount > last.capacity()) {
        // Geometric growth keeps the number of filters that a lookup tests logarithmic.
        capacity = Math.max(capacity, list.stream().mapToLong(KeyGeneration::keyCount).sum() / 2);
      } else if (policy.nowMicros() - last.startMicros() >= policy.getGenerationMicros()) {
        capacity = Math.max(capacity, last.keyCount() * 5L / 4);
      } else {
        return;
      }
    }
    int id = list.isEmpty() ? firstGenerationId : list.getLast().id() + 1;
    KeyGeneration generation =
        new KeyGeneration(
            partitionId,
            id,
            (int) Math.min(capacity, MAX_CAPACITY),
            0,
            policy.nowMicros(),
            Long.MIN_VALUE,
            null);
    list.add(generation);
    int blockCount = generation.getFilterBlockCount(getFoldCount(list, policy));
    if (blockCount > 0) {
      list.set(list.size() - 1, generation.withFilter(new KeyFilter(blockCount)));
    }
  }

  /** Returns how often all filters must be halved to fit the policy. */
  private static int getFoldCount(List<KeyGeneration> list, KeyPolicy policy) {
    long blockCount =
        list.stream().mapToLong(generation -> generation.getFilterBlockCount(0)).sum();
    int foldCount = 0;
    while ((blockCount >> foldCount) * KeyFilter.BLOCK_BYTES > policy.filterBytes()) {
      foldCount++;
    }
    return foldCount;
  }

  private static void foldFilters(List<KeyGeneration> list, KeyPolicy policy) {
    int foldCount = getFoldCount(list, policy);
    list.replaceAll(
        generation -> {
          KeyFilter filter = generation.filter();
          int blockCount = generation.getFilterBlockCount(foldCount);
          return filter == null || filter.getBlockCount() <= blockCount
              ? generation
              : generation.withFilter(blockCount == 0 ? null : filter.fold(blockCount));
        });
  }

  private static int findMissingFilter(List<KeyGeneration> list, KeyPolicy policy) {
    int foldCount = getFoldCount(list, policy);
    int index = list.size() - 1;
    while (index >= 0
        && getLoadedBlockCount(list.get(index)) >= list.get(index).getFilterBlockCount(foldCount)) {
      index--;
    }
    return index;
  }

  private static int getLoadedBlockCount(KeyGeneration generation) {
    KeyFilter filter = generation.filter();
    return filter == null ? 0 : filter.getBlockCount();
  }

  private byte[] getListKey() {
    int table = PartitionKeys.KEY_GENERATION_TABLE;
    return firstGenerationId == 0
        ? StoreKeys.getTableStart(partitionId, table)
        : StoreKeys.allocateKey(partitionId, table, Integer.BYTES)
            .putInt(firstGenerationId)
            .array();
  }
}
