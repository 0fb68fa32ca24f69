package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.nio.ByteBuffer;

/**
 * A stored log position that was synced, and lies above every copy by {@link RecordMover} that the
 * index refers to. No group's checkpoint covers those copies. Without it, recovery would take
 * damage to them for a torn write, and use their positions again. Every method blocks.
 */
public final class CopyEndPosition {
  private CopyEndPosition() {}

  /** A store of an earlier data format, or a repaired one, has no value: this scans its index. */
  public static long readPosition(KeyValueReader store, int partitionIdLimit) {
    byte[] value = store.get(getKey());
    if (value != null) {
      return ByteBuffer.wrap(value).getLong();
    }
    long[] endPosition = {0};
    for (int partitionId = 0; partitionId < partitionIdLimit; partitionId++) {
      store.scan(
          StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE),
          StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE + 1),
          (key, encoded) -> {
            IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), encoded);
            for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
              endPosition[0] =
                  Math.max(endPosition[0], chunk.getPosition(offset) + chunk.getLength(offset));
            }
            return true;
          });
    }
    return endPosition[0];
  }

  /** Stores {@code position} unless the value is higher. Called in store order. */
  public static void raisePosition(KeyValueStore store, long position) {
    byte[] value = store.get(getKey());
    if (value == null || ByteBuffer.wrap(value).getLong() < position) {
      store.write(
          Exemption.FIXED_SIZE,
          batch -> batch.put(getKey(), ByteBuffer.allocate(Long.BYTES).putLong(position).array()));
    }
  }

  private static byte[] getKey() {
    return StoreKeys.getTableStart(StoreKeys.NODE_GROUP, StoreKeys.COPY_END_TABLE);
  }
}
