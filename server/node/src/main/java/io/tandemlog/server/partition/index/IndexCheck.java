package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.storage.KeyValueReader;

/** Compares a partition's stream rows with its index. */
public final class IndexCheck {
  private IndexCheck() {}

  /**
   * Throws unless both have the same number of untrimmed records. Reads all of both, and blocks.
   */
  public static void checkRecordCounts(KeyValueReader store, int partitionId) {
    long[] difference = {0};
    store.scan(
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE),
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        (_, encoded) -> {
          StreamValue stream = StreamValueCodec.decode(encoded);
          difference[0] += stream.getNextOffset() - stream.getFirstOffset();
          return true;
        });
    IndexWalk walk =
        new IndexWalk(
            store,
            partitionId,
            (_, chunk, liveOffset) -> {
              difference[0] -= chunk.getEndOffset() - liveOffset;
              return true;
            });
    while (walk.visitPage()) {}
    if (difference[0] != 0) {
      throw new IllegalStateException(
          "the streams of partition %d have %d more records than its index"
              .formatted(partitionId, difference[0]));
    }
  }
}
