package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.read.RecentTrims;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run of the cleaner: scans every partition's index and drops its trimmed chunks, moves the
 * untrimmed records out of the segments that have the fewest, and releases those. A record that
 * fails its verification stays, and so does its segment: the read error may pass, or the file may
 * be restored, and no other replica need have the record.
 *
 * <p>A position passes from an unapplied entry to an unpublished payload and then to the index. The
 * scan follows that order, so it misses none that passes on meanwhile.
 */
final class CleanerRun {
  /** Copies take space before any is freed, and the log buffer needs the rest of the reserve. */
  private static final int FREE_BYTES_PER_TARGET_BYTE = 8;

  /** The hard limit, for a single segment or for large batches at the edges of the segments. */
  private static final int FREE_BYTES_PER_COPIED_BYTE = 2;

  private final LoopContext context;
  private final SharedLog log;
  private final Cleaner.LogOwner logOwner;
  private final RecentTrims recentTrims;
  private final LogReleaser releaser;
  private final long maxCopyBytes;
  private final boolean isShortOfSpace;
  private final Listener listener;
  private final LogUsage usage;
  private final CleanerReader reader;
  private final List<byte[]> trimmedChunkKeys = new ArrayList<>();

  private long chunkCount;
  private boolean hasMoreToFree;

  /** The unapplied entries and the unpublished payloads, which cannot be moved. */
  private final LogRanges unindexedRanges = new LogRanges();

  private boolean hasPinnedGarbage;
  private boolean hasRecentlyTrimmedRecords;

  /** The {@link CleanerReader#getDamagePositions} of the preceding run. */
  private final Long2LongMap previousDamagePositions;

  interface Listener {
    /**
     * Reports the end of a run.
     *
     * @param needsRepeat whether a pin has kept garbage, and may end without another trim
     * @param hasMoreToFree whether the run has freed segments, and its copy limit has left others
     */
    void onFinished(
        long chunkCount, boolean needsRepeat, boolean hasMoreToFree, Long2LongMap damagePositions);
  }

  CleanerRun(
      LoopContext context,
      Cleaner.LogOwner logOwner,
      RecentTrims recentTrims,
      LogReleaser releaser,
      long endPosition,
      long maxCopyBytes,
      Long2LongMap previousDamagePositions,
      Listener listener) {
    this.previousDamagePositions = previousDamagePositions;
    this.context = context;
    this.log = context.log();
    this.logOwner = logOwner;
    this.recentTrims = recentTrims;
    this.releaser = releaser;
    isShortOfSpace = log.getSpacePressure() > 0;
    this.maxCopyBytes = maxCopyBytes;
    this.listener = listener;
    reader = new CleanerReader(log);
    usage = new LogUsage(releaser.listReferencedRanges(endPosition), log.getSegmentBytes());
    usage.pinRange(endPosition, Long.MAX_VALUE);
  }

  void start() {
    runJob(
        logOwner::listUnappliedRanges,
        ranges -> {
          ranges.forEach(range -> unindexedRanges.addRange(range.start(), range.end()));
          scanPartition(0);
        });
  }

  private void scanPartition(int partitionId) {
    if (partitionId == context.cluster().getPartitions().getIdLimit()) {
      runLogJob(this::selectRanges, this::compactRanges);
      return;
    }
    IndexWalk walk =
        new IndexWalk(
            context.store(),
            partitionId,
            (name, chunk, live) ->
                scanChunk(partitionId, name, chunk, getRetainedOffset(name, chunk, live)));
    runJob(() -> pinPayloads(partitionId), _ -> scanPages(partitionId, walk));
  }

  private boolean pinPayloads(int partitionId) {
    for (PayloadLocation payload : PayloadLocation.load(context.store(), partitionId)) {
      unindexedRanges.addRange(payload.position(), payload.position() + payload.length());
    }
    return true;
  }

  private void scanPages(int partitionId, IndexWalk walk) {
    runJob(
        () -> {
          boolean hasMore = walk.visitPage();
          if (!trimmedChunkKeys.isEmpty()) {
            context.store().write(batch -> trimmedChunkKeys.forEach(batch::delete));
            trimmedChunkKeys.clear();
          }
          return hasMore;
        },
        hasMore -> {
          if (hasMore) {
            scanPages(partitionId, walk);
          } else {
            scanPartition(partitionId + 1);
          }
        });
  }

  /** Lowers {@code liveOffset} to what running reads may still fetch, unless space is short. */
  private long getRetainedOffset(StreamName name, IndexChunk chunk, long liveOffset) {
    if (isShortOfSpace || liveOffset == chunk.getFirstOffset()) {
      return liveOffset;
    }
    long offset =
        Math.clamp(recentTrims.getReadableOffset(name), chunk.getFirstOffset(), liveOffset);
    hasRecentlyTrimmedRecords |= offset < liveOffset;
    return offset;
  }

  private boolean scanChunk(int partitionId, StreamName name, IndexChunk chunk, long liveOffset) {
    chunkCount++;
    if (liveOffset == chunk.getEndOffset()) {
      trimmedChunkKeys.add(PartitionKeys.getChunkKey(partitionId, name, chunk.getEndOffset()));
    }
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      usage.addRecord(position, chunk.getLength(offset));
      // Otherwise every run would select the segment again, and free nothing.
      if (!previousDamagePositions.isEmpty()
          && previousDamagePositions.get(position / log.getSegmentBytes()) == position
          && !reader.readRecord(chunk.getLocation(offset), Unpooled.buffer())) {
        usage.pinRange(position, position + 1);
      }
    }
    return true;
  }

  /** Returns the whole batches to compact, because a checksum needs all of its frame. Blocks. */
  private List<LogRange> selectRanges() {
    double spacePressure = log.getSpacePressure();
    long targetBytes = Math.min(maxCopyBytes, log.getFreeBytes() / FREE_BYTES_PER_TARGET_BYTE);
    long maxBytes = log.getFreeBytes() / FREE_BYTES_PER_COPIED_BYTE;
    int candidateCount = usage.listCandidates(spacePressure).size();
    unindexedRanges.listRanges().forEach(range -> usage.pinRange(range.start(), range.end()));
    List<Long> candidates = usage.listCandidates(spacePressure);
    hasPinnedGarbage = candidates.size() < candidateCount;
    List<LogRange> ranges = List.of();
    while (ranges.isEmpty() && !candidates.isEmpty()) {
      List<Long> selected = usage.limitCandidates(candidates, targetBytes, maxBytes);
      candidates =
          selected.isEmpty() ? List.of() : candidates.subList(selected.size(), candidates.size());
      ranges = extendToBatches(usage.mergeSegments(selected), maxBytes);
    }
    hasMoreToFree |= !candidates.isEmpty();
    return ranges;
  }

  /** Drops segments from each range until its batches are unpinned, and worth their copies. */
  private List<LogRange> extendToBatches(List<LogRange> segmentRanges, long maxBytes) {
    LogRanges storedRanges = LogRanges.copyOf(log.listStoredRanges());
    LogRanges ranges = new LogRanges();
    long remainingBytes = maxBytes;
    for (LogRange segments : segmentRanges) {
      for (long start = segments.start(), end = segments.end(); start < end; ) {
        LogRange batches = log.extendToBatches(start, end);
        long liveBytes = usage.estimateLiveBytes(batches);
        if (liveBytes <= remainingBytes
            && !usage.isPinned(batches.start(), batches.end())
            && usage.isWorthCompacting(batches, storedRanges)) {
          ranges.addRange(batches.start(), batches.end());
          remainingBytes -= liveBytes;
          break;
        }
        hasMoreToFree |= liveBytes > remainingBytes;
        if (getEdgeCost(batches.start(), start) > getEdgeCost(end, batches.end())) {
          start += log.getSegmentBytes();
        } else {
          end -= log.getSegmentBytes();
        }
      }
    }
    return ranges.listRanges();
  }

  private long getEdgeCost(long start, long end) {
    return start < end && usage.isPinned(start, end)
        ? Long.MAX_VALUE
        : usage.estimateLiveBytes(new LogRange(start, end));
  }

  private void compactRanges(List<LogRange> ranges) {
    if (ranges.stream().allMatch(range -> usage.estimateLiveBytes(range) == 0)) {
      releaseRanges(ranges);
      return;
    }
    SegmentCompaction compaction =
        new SegmentCompaction(context, ranges, this::getRetainedOffset, reader::readRecord);
    compaction.moveRecords(() -> releaseRanges(compaction.listCompactedRanges()));
  }

  private void releaseRanges(List<LogRange> ranges) {
    Long2LongMap damagePositions = reader.getDamagePositions();
    if (!damagePositions.isEmpty()) {
      context.counters().increment("cleaner.stopped_at_damage");
      LogRange damagedRange = reader.getDamagedRange();
      Scrubber.reportDamage(context, damagedRange.start(), damagedRange.end());
    }
    boolean needsRepeat =
        hasPinnedGarbage || hasRecentlyTrimmedRecords || !damagePositions.isEmpty();
    if (ranges.isEmpty()) {
      listener.onFinished(chunkCount, needsRepeat, /* hasMoreToFree= */ false, damagePositions);
      return;
    }
    runJob(
        () -> {
          context.store().flush();
          return true;
        },
        _ ->
            releaser.releaseRanges(
                ranges,
                () ->
                    listener.onFinished(chunkCount, needsRepeat, hasMoreToFree, damagePositions)));
  }

  private <T> void runJob(Supplier<T> work, Consumer<T> completion) {
    context.loop().runInStoreOrder(work, completion);
  }

  private <T> void runLogJob(Supplier<T> work, Consumer<T> completion) {
    context.loop().runBlocking(Priority.MAINTENANCE, work, completion);
  }
}
