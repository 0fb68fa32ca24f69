package io.tandemlog.server.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.stream.PartitionKeys;
import io.tandemlog.storage.KeyValueStore;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The idempotency keys that settled between two checkpoints, in one buffer. Followers only append.
 * The hash index is built by the first lookup, so only a leader pays for it.
 */
public final class RecentKeys {
  private static final int NONE = -1;

  /** Each entry is the index of the preceding one with the same hash, the key and its result. */
  private final ByteBuf entries = Unpooled.buffer(0);

  private final Long2IntOpenHashMap lastEntryByHash = new Long2IntOpenHashMap(0);
  private int indexedBytes;
  private int keyCount;
  private @Nullable RecentKeys nextGeneration;

  RecentKeys startNextGeneration() {
    nextGeneration = new RecentKeys();
    return nextGeneration;
  }

  void add(byte[] scopedName, KeyResult result) {
    Wire.writeBytes(entries.writeInt(NONE), scopedName);
    result.write(entries);
    keyCount++;
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Returns the latest result for the key in this generation and all later ones. */
  public @Nullable KeyResult find(byte[] scopedName) {
    KeyResult later = nextGeneration == null ? null : nextGeneration.find(scopedName);
    return later != null ? later : findInGeneration(scopedName);
  }

  private @Nullable KeyResult findInGeneration(byte[] scopedName) {
    ByteBuf input = entries.duplicate().readerIndex(indexedBytes);
    for (; input.isReadable(); indexedBytes = input.readerIndex()) {
      long hash = Names.hashName(Wire.readBytes(input.skipBytes(Integer.BYTES)));
      entries.setInt(indexedBytes, lastEntryByHash.getOrDefault(hash, NONE));
      lastEntryByHash.put(hash, indexedBytes);
      KeyResult.read(input);
    }
    int index = lastEntryByHash.getOrDefault(Names.hashName(scopedName), NONE);
    while (index != NONE) {
      index = input.readerIndex(index).readInt();
      if (Arrays.equals(Wire.readBytes(input), scopedName)) {
        return KeyResult.read(input);
      }
    }
    return null;
  }

  /** Writes the keys to the store. It may run on a worker once no more keys are added. */
  void store(KeyValueStore.Batch batch, int partitionId) {
    ByteBuf input = entries.duplicate();
    while (input.isReadable()) {
      byte[] scopedName = Wire.readBytes(input.skipBytes(Integer.BYTES));
      int start = input.readerIndex();
      KeyResult.read(input);
      batch.put(
          PartitionKeys.getKey(partitionId, PartitionKeys.KEY_TABLE, scopedName),
          ByteBufUtil.getBytes(input, start, input.readerIndex() - start));
    }
  }
}
