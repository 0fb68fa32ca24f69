package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.FirstOffsetReader;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts the retained bytes in each segment of the log, and drops the trimmed index chunks.
 *
 * <p>A position passes from an unapplied entry to an unpublished payload and then to the index. The
 * scan follows that order, so it misses none that passes on meanwhile.
 */
final class UsageScan implements IndexScan.Visitor {
  final LogUsage usage;

  /** The unapplied entries and the unpublished payloads, which cannot be moved. */
  final LogRanges unindexedRanges = new LogRanges();

  long chunkCount;
  boolean hasRecentlyTrimmedRecords;

  private final LoopContext context;
  private final RecentTrims recentTrims;
  private final CleanerReader reader;
  private final boolean isShortOfSpace;

  /** The {@link CleanerReader#getDamagePositions} of the preceding run. */
  private final Long2LongMap previousDamagePositions;

  private final List<TrimmedChunk> trimmedChunks = new ArrayList<>();

  private record TrimmedChunk(StreamName name, long endOffset) {}

  UsageScan(
      LoopContext context,
      LogUsage usage,
      RecentTrims recentTrims,
      boolean isShortOfSpace,
      CleanerReader reader,
      Long2LongMap previousDamagePositions) {
    this.context = context;
    this.usage = usage;
    this.recentTrims = recentTrims;
    this.reader = reader;
    this.previousDamagePositions = previousDamagePositions;
    this.isShortOfSpace = isShortOfSpace;
  }

  /** Called before the first partition. */
  void addUnappliedRanges(List<LogRange> ranges) {
    ranges.forEach(range -> unindexedRanges.addRange(range.start(), range.end()));
  }

  /** Lowers {@code liveOffset} to what running reads may still fetch, unless space is short. */
  long getRetainedOffset(StreamName name, IndexChunk chunk, long liveOffset) {
    if (isShortOfSpace || liveOffset == chunk.getFirstOffset()) {
      return liveOffset;
    }
    long offset =
        Math.clamp(recentTrims.getReadableOffset(name), chunk.getFirstOffset(), liveOffset);
    hasRecentlyTrimmedRecords |= offset < liveOffset;
    return offset;
  }

  @Override
  public void startPartition(int partitionId) {
    for (PayloadLocation payload : PayloadLocation.load(context.store(), partitionId)) {
      unindexedRanges.addRange(payload.position(), payload.position() + payload.length());
    }
  }

  @Override
  public void visitChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset) {
    chunkCount++;
    long retainedOffset = getRetainedOffset(name, chunk, liveOffset);
    if (retainedOffset == chunk.getEndOffset()) {
      trimmedChunks.add(new TrimmedChunk(name, chunk.getEndOffset()));
    }
    for (long offset = retainedOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      usage.addRecord(position, chunk.getLength(offset));
      // Otherwise every run would select the segment again, and free nothing.
      if (!previousDamagePositions.isEmpty()
          && previousDamagePositions.get(position / context.log().getSegmentBytes()) == position
          && !reader.readRecord(chunk.getLocation(offset), Unpooled.buffer())) {
        usage.pinRange(position, position + 1);
      }
    }
  }

  @Override
  public void finishPage(int partitionId, Runnable onFinished) {
    if (trimmedChunks.isEmpty()) {
      onFinished.run();
    } else {
      context.loop().runInStoreOrder(() -> deleteChunks(partitionId), _ -> onFinished.run());
    }
  }

  /** Checks each chunk again, because the replica's tables may have been replaced meanwhile. */
  private boolean deleteChunks(int partitionId) {
    FirstOffsetReader firstOffsets = new FirstOffsetReader(context.store(), partitionId);
    List<byte[]> keys =
        trimmedChunks.stream()
            .filter(chunk -> firstOffsets.readFirstOffset(chunk.name) >= chunk.endOffset)
            .map(chunk -> PartitionKeys.getChunkKey(partitionId, chunk.name, chunk.endOffset))
            .toList();
    trimmedChunks.clear();
    context.store().write(batch -> keys.forEach(batch::delete));
    return true;
  }
}
