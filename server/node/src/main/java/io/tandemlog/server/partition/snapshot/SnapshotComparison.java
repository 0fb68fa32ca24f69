package io.tandemlog.server.partition.snapshot;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.replication.api.StateMachine.Comparison;
import io.tandemlog.storage.KeyValueReader;

/**
 * Checks that a snapshot has the last record of each stream of the replica that it replaces, or has
 * trimmed it. That finds a fork after the leader has released the entries whose hashes would show
 * it. See {@code journal/decisions/majority-without-evidence.md}.
 */
final class SnapshotComparison {
  private static final int PAGE_STREAM_COUNT = 1024;

  private final int partitionId;
  private byte[] nextKey;
  private int remainingStreamCount;
  private boolean isForked;

  SnapshotComparison(int partitionId) {
    this.partitionId = partitionId;
    nextKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE);
  }

  /** Blocks. {@code stagedId} replaces the partition id in the snapshot's keys. */
  Comparison compareNextPage(KeyValueReader store, int stagedId) {
    remainingStreamCount = PAGE_STREAM_COUNT;
    store.scan(
        nextKey,
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        (key, value) -> {
          StreamName name = new StreamName(PartitionKeys.getSuffix(key));
          isForked = lacksLastRecord(store, stagedId, name, StreamValueCodec.decode(value));
          nextKey = StoreKeys.getSuccessor(key);
          return !isForked && --remainingStreamCount > 0;
        });
    if (isForked) {
      return Comparison.FORKED;
    }
    return remainingStreamCount == 0 ? Comparison.UNFINISHED : Comparison.CONTINUED;
  }

  private boolean lacksLastRecord(
      KeyValueReader store, int stagedId, StreamName name, StreamValue own) {
    byte[] value = store.get(PartitionKeys.getStreamKey(stagedId, name));
    StreamValue staged =
        value == null ? StreamValue.getDefaultInstance() : StreamValueCodec.decode(value);
    long offset = own.getNextOffset() - 1;
    return offset >= Math.max(own.getFirstOffset(), staged.getFirstOffset())
        && (offset >= staged.getNextOffset()
            || readTimestamp(store, partitionId, name, offset)
                != readTimestamp(store, stagedId, name, offset));
  }

  /** Returns 0 if the index has no entry for {@code offset}. */
  private static long readTimestamp(
      KeyValueReader store, int groupId, StreamName name, long offset) {
    long[] timestamp = {0};
    PartitionKeys.scanChunks(
        store,
        groupId,
        name,
        offset,
        chunk -> {
          timestamp[0] = offset < chunk.getFirstOffset() ? 0 : chunk.getTimestamp(offset);
          return false;
        });
    return timestamp[0];
  }
}
