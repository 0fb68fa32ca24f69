package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.storage.KeyValueReader;
import org.jspecify.annotations.Nullable;

/** Searches a node's stored streams for one that is trimmed. */
final class TrimSearch {
  private static final int STREAMS_PER_PAGE = 16_384;

  boolean hasTrim;

  private final KeyValueReader store;
  private int partitionId = -1;

  /** Null at the end of a partition. */
  private byte @Nullable [] nextKey;

  private int streamCount;

  TrimSearch(KeyValueReader store) {
    this.store = store;
  }

  /** Returns whether there may be more streams. Blocks. */
  boolean searchPage() {
    byte[] startKey = nextKey;
    if (startKey == null) {
      partitionId = PartitionKeys.findNextPartition(store, partitionId);
      if (partitionId < 0) {
        return false;
      }
      startKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE);
    }
    nextKey = null;
    store.scan(
        startKey,
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        this::visitStream);
    return true;
  }

  private boolean visitStream(byte[] key, byte[] value) {
    hasTrim = StreamValueCodec.decode(value).getFirstOffset() > 0;
    nextKey = ++streamCount % STREAMS_PER_PAGE == 0 ? StoreKeys.getSuccessor(key) : null;
    return !hasTrim && nextKey == null;
  }
}
