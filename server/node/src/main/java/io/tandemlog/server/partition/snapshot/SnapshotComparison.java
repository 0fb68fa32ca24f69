package io.tandemlog.server.partition.snapshot;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.replication.api.StateMachine.Comparison;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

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
            || !isSameRecord(
                readChunk(store, partitionId, name, offset),
                readChunk(store, stagedId, name, offset),
                offset));
  }

  /** Two leaders that inherit the same ceiling can propose the same timestamp. */
  private static boolean isSameRecord(
      @Nullable IndexChunk own, @Nullable IndexChunk staged, long offset) {
    if (own == null || staged == null || own.getTimestamp(offset) != staged.getTimestamp(offset)) {
      return false;
    }
    int ownChecksum = own.getLocation(offset).checksum();
    int stagedChecksum = staged.getLocation(offset).checksum();
    return ownChecksum == stagedChecksum
        || ownChecksum == StoredRecord.UNKNOWN_CHECKSUM
        || stagedChecksum == StoredRecord.UNKNOWN_CHECKSUM;
  }

  /** Returns the chunk that contains {@code offset}, or null. */
  private static @Nullable IndexChunk readChunk(
      KeyValueReader store, int groupId, StreamName name, long offset) {
    List<IndexChunk> chunks = new ArrayList<>();
    PartitionKeys.scanChunks(
        store,
        groupId,
        name,
        offset,
        chunk -> {
          chunks.add(chunk);
          return false;
        });
    return chunks.isEmpty() || offset < chunks.getFirst().getFirstOffset()
        ? null
        : chunks.getFirst();
  }
}
