package io.tandemlog.server.partition.backup;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Reads the index chunks of a partition's streams in the order of their names. It reads ahead,
 * because one seek in the store costs as much as the chunks of many small streams.
 */
final class ChunkCursor {
  private static final int PAGE_CHUNK_COUNT = 256;

  private final KeyValueReader view;
  private final int partitionId;

  /** Consecutive entries of the store. */
  private final ArrayDeque<Entry> page = new ArrayDeque<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record Entry(byte[] key, byte[] value) {}

  ChunkCursor(KeyValueReader view, int partitionId) {
    this.view = view;
    this.partitionId = partitionId;
  }

  /** Like {@link PartitionKeys#scanChunks}. Each call must have a higher name than the last. */
  void scanChunks(StreamName name, long offset, Predicate<IndexChunk> visitor) {
    byte[] startKey = PartitionKeys.getChunkKey(partitionId, name, offset + 1);
    byte[] endKey = PartitionKeys.getChunkKey(partitionId, name, Long.MAX_VALUE);
    while (moveTo(startKey) && Arrays.compareUnsigned(page.element().key, endKey) < 0) {
      Entry entry = page.remove();
      long endOffset = PartitionKeys.getChunkEndOffset(entry.key);
      if (!visitor.test(IndexChunk.decode(endOffset, entry.value))) {
        return;
      }
      startKey = PartitionKeys.getChunkKey(partitionId, name, endOffset + 1);
    }
  }

  /**
   * Starts the page at the first chunk from {@code startKey} on, and returns whether one exists.
   */
  private boolean moveTo(byte[] startKey) {
    while (!page.isEmpty() && Arrays.compareUnsigned(page.element().key, startKey) < 0) {
      page.remove();
    }
    if (page.isEmpty()) {
      view.scan(
          startKey,
          StoreKeys.getTableStart(partitionId, PartitionKeys.CHUNK_TABLE + 1),
          (key, value) -> page.add(new Entry(key, value)) && page.size() < PAGE_CHUNK_COUNT);
    }
    return !page.isEmpty();
  }
}
