package io.tandemlog.server.partition.archive;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.ArchivedChunks;
import io.tandemlog.server.kernel.schema.RecordRange;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the local and the archived records in the tables of {@code partitionId}. Both searches rely
 * on the rule that a stream is archived up to one offset. The methods block.
 */
record RecordRanges(KeyValueReader store, int partitionId) {
  private static final int PAGE_STREAM_COUNT = 512;

  /** Keeps an encoded result below about 400 KB. */
  private static final int MAX_RESULT_RECORD_COUNT = 4096;

  /** The records of one result take about as long to read as one object. */
  private static final long MAX_RESULT_RECORD_BYTES = 8 << 20;

  /** {@code nextKey} is null in the last page. */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(List<RecordRange> ranges, byte @Nullable [] nextKey) {}

  /** Reads the untrimmed, local records of some streams. A null {@code startKey} is the first. */
  Page readLocalRanges(byte @Nullable [] startKey) {
    List<RecordRange> streams = new ArrayList<>();
    store.scan(
        startKey != null
            ? startKey
            : StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE),
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        (key, value) -> {
          StreamValue stream = StreamValueCodec.decode(value);
          streams.add(
              RecordRange.newBuilder()
                  .setStream(ByteString.copyFrom(PartitionKeys.getSuffix(key)))
                  .setFirstOffset(stream.getFirstOffset())
                  .setEndOffset(stream.getNextOffset())
                  .build());
          return streams.size() < PAGE_STREAM_COUNT;
        });
    return new Page(
        streams.stream()
            .map(range -> range.toBuilder().setFirstOffset(findArchivedEnd(range)).build())
            .filter(range -> range.getFirstOffset() < range.getEndOffset())
            .toList(),
        streams.size() < PAGE_STREAM_COUNT
            ? null
            : StoreKeys.getSuccessor(
                PartitionKeys.getStreamKey(partitionId, getName(streams.getLast()))));
  }

  /** Reads the index entries of the untrimmed, archived records in {@code ranges}. */
  ArchivedChunks.Builder readArchivedChunks(List<RecordRange> ranges) {
    ChunkCollector collector = new ChunkCollector();
    for (int index = 0; index < ranges.size() && !collector.result.getIsPartial(); index++) {
      int rangeIndex = index;
      RecordRange range = ranges.get(index);
      StreamName name = getName(range);
      long startOffset =
          Math.max(range.getFirstOffset(), PartitionKeys.readFirstOffset(store, partitionId, name));
      PartitionKeys.scanChunks(
          store,
          partitionId,
          name,
          startOffset,
          chunk ->
              chunk.isArchived()
                  && collector.addChunk(
                      rangeIndex,
                      chunk,
                      Math.max(startOffset, chunk.getFirstOffset()),
                      Math.min(range.getEndOffset(), chunk.getEndOffset())));
    }
    return collector.result;
  }

  static StreamName getName(RecordRange range) {
    return new StreamName(range.getStream().toByteArray());
  }

  /** A binary search, whose first probe ends it for a stream without an archived record. */
  private long findArchivedEnd(RecordRange range) {
    StreamName name = getName(range);
    long low = range.getFirstOffset();
    long high = range.getEndOffset();
    for (long offset = low; low < high; offset = low + (high - low) / 2) {
      IndexChunk chunk = PartitionKeys.findChunk(store, partitionId, name, offset);
      if (chunk != null && chunk.isArchived()) {
        low = chunk.getEndOffset();
      } else {
        high = chunk == null ? offset : chunk.getFirstOffset();
      }
    }
    return low;
  }

  private static final class ChunkCollector {
    final ArchivedChunks.Builder result = ArchivedChunks.newBuilder();
    private long recordCount;
    private long recordBytes;

    /** Returns whether the range's next chunk may follow. */
    boolean addChunk(int rangeIndex, IndexChunk chunk, long startOffset, long endOffset) {
      if (startOffset >= endOffset) {
        return false;
      }
      result
          .addChunksBuilder()
          .setRangeIndex(rangeIndex)
          .setEndOffset(endOffset)
          .setValue(ByteString.copyFrom(chunk.encodeRange(startOffset, endOffset)));
      recordCount += endOffset - startOffset;
      for (long offset = startOffset; offset < endOffset; offset++) {
        recordBytes += chunk.getLength(offset);
      }
      result.setIsPartial(
          recordCount >= MAX_RESULT_RECORD_COUNT || recordBytes >= MAX_RESULT_RECORD_BYTES);
      return !result.getIsPartial();
    }
  }
}
