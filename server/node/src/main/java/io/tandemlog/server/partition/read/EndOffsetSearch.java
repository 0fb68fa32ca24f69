package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.RecordStamp;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.TrimBoundary;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds a stream's next offset at a timestamp, from the timestamps in its index. It searches
 * backward, because that offset is usually near the tail.
 */
final class EndOffsetSearch {
  private final StreamName name;
  private final long timestamp;

  /**
   * The records below this offset are at or below {@code timestamp}, unless {@code hasIndexGap}.
   */
  private long minOffset;

  /** The records from this offset on are above {@code timestamp}. */
  private long maxOffset;

  /** Whether the cleaner has dropped the index entry before {@code minOffset}. */
  private boolean hasIndexGap;

  /** After an index gap, the first offset of the last trimmed record's transaction, or else -1. */
  private long trimmedTransactionOffset = -1;

  EndOffsetSearch(StreamName name, long timestamp, long minOffset, long maxOffset) {
    this.name = name;
    this.timestamp = timestamp;
    this.minOffset = minOffset;
    this.maxOffset = maxOffset;
  }

  /** Searches the entries that are in memory. The result is at least {@code minOffset}. */
  static EndOffsetSearch searchMemory(
      PartitionState state, Stream stream, long timestamp, long minOffset) {
    var search = new EndOffsetSearch(stream, timestamp, minOffset, stream.getNextOffset());
    RecordStamp lastStamp = stream.findLastStamp(search.maxOffset);
    if (lastStamp != null && lastStamp.timestamp() <= timestamp) {
      search.minOffset = search.maxOffset;
    }
    for (long count = 1; !search.isComplete(); count *= 4) {
      long fromOffset = Math.max(minOffset, search.maxOffset - count);
      IndexChunk chunk = state.findRecent(stream, fromOffset, search.maxOffset);
      search.narrowRange(chunk);
      if (chunk.getFirstOffset() > fromOffset) {
        break;
      }
    }
    if (!state.mayStoreChangesAfter(timestamp)) {
      search.minOffset = search.maxOffset;
    }
    return search;
  }

  boolean isComplete() {
    return minOffset >= maxOffset;
  }

  /** Runs {@code callback} once all {@code searches} are complete, at once if they are. */
  static void completeSearches(
      LoopContext context, int partitionId, List<EndOffsetSearch> searches, Runnable callback) {
    if (searches.stream().allMatch(EndOffsetSearch::isComplete)) {
      callback.run();
      return;
    }
    context.counters().increment("read.snapshot_end_from_store");
    context
        .loop()
        .runBlocking(
            Priority.DELIVERY,
            () ->
                searches.stream()
                    .map(search -> search.searchStore(context.store(), partitionId))
                    .toList(),
            _ -> callback.run());
  }

  /** Completes the search in the stored index. Blocks. */
  EndOffsetSearch searchStore(KeyValueReader store, int partitionId) {
    for (long offset = maxOffset - 1; !isComplete(); offset = (minOffset + maxOffset) >>> 1) {
      List<IndexChunk> chunks = new ArrayList<>(1);
      PartitionKeys.scanChunks(store, partitionId, name, offset, chunk -> !chunks.add(chunk));
      if (chunks.isEmpty() || chunks.getFirst().getFirstOffset() > offset) {
        minOffset = offset + 1;
        hasIndexGap = true;
      } else {
        narrowRange(chunks.getFirst());
      }
    }
    byte[] value = hasIndexGap ? store.get(PartitionKeys.getStreamKey(partitionId, name)) : null;
    if (value != null) {
      StreamValue stored = StreamValueCodec.decode(value);
      TrimBoundary boundary = TrimBoundary.readFields(stored);
      if (boundary.timestamp() > timestamp) {
        trimmedTransactionOffset = stored.getFirstOffset() - Math.max(boundary.ordinal(), 1);
      }
    }
    return this;
  }

  /**
   * Returns the result, or if it is not exact, a higher offset below which all records are trimmed.
   */
  long getEndOffset() {
    return maxOffset;
  }

  /**
   * Like an inexact {@link #getEndOffset}, but not inside a transaction that a trim has divided.
   */
  long getTrimmedEndOffset() {
    return trimmedTransactionOffset >= 0 ? trimmedTransactionOffset : maxOffset;
  }

  /**
   * Returns whether a trimmed record below {@link #getEndOffset} is known to be above {@code
   * timestamp}. Unlike {@link #isExact}, this needs no history of the stream's trims.
   */
  boolean hasSkippedLaterRecord() {
    return trimmedTransactionOffset >= 0 && trimmedTransactionOffset < maxOffset;
  }

  /** {@code pastFirstOffset} is the stream's first offset at the timestamp. */
  boolean isExact(long pastFirstOffset) {
    return !hasIndexGap || maxOffset <= pastFirstOffset;
  }

  private void narrowRange(IndexChunk chunk) {
    long offset = chunk.getEndOffset();
    while (offset > chunk.getFirstOffset() && chunk.getTimestamp(offset - 1) > timestamp) {
      offset--;
    }
    if (offset < chunk.getEndOffset()) {
      maxOffset = Math.min(maxOffset, offset);
    }
    if (offset > chunk.getFirstOffset()) {
      minOffset = offset;
      hasIndexGap = false;
    }
  }
}
