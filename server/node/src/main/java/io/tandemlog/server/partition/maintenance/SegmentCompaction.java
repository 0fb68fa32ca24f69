package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.LogRanges;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BiPredicate;

/** Moves the untrimmed records of all partitions out of some ranges of the log. */
final class SegmentCompaction {
  /** Each commit pads a batch of the log, so the copies of several partitions share one. */
  private static final int MAX_UNCOMMITTED_BYTES = 4 << 20;

  private final LoopContext context;
  private final LogRanges ranges;

  /** The same without the positions of damaged records, which stay. */
  private final LogRanges compactedRanges;

  private final RetentionRule retentionRule;
  private final BiPredicate<RecordLocation, ByteBuf> recordReader;

  private final ArrayDeque<RecordMover> movers = new ArrayDeque<>();

  private long uncommittedBytes;
  private boolean needsCommit;

  /** The heap that the running page has reserved for a large record. */
  private int reservedBytes;

  /** The length of the record at which the last page stopped, or 0. */
  private int nextRecordBytes;

  interface RetentionRule {
    /** Returns the first offset of {@code chunk} to move, which is at most {@code liveOffset}. */
    long getRetainedOffset(StreamName name, IndexChunk chunk, long liveOffset);
  }

  /** {@code recordReader} reads a record on a worker, and returns whether it is intact. */
  SegmentCompaction(
      LoopContext context,
      List<LogRange> ranges,
      RetentionRule retentionRule,
      BiPredicate<RecordLocation, ByteBuf> recordReader) {
    this.context = context;
    this.ranges = LogRanges.copyOf(ranges);
    this.compactedRanges = LogRanges.copyOf(ranges);
    this.retentionRule = retentionRule;
    this.recordReader = recordReader;
  }

  List<LogRange> listCompactedRanges() {
    return compactedRanges.listRanges();
  }

  /** Runs {@code onDone} once the store has the new positions, which it has not flushed yet. */
  void moveRecords(Runnable onDone) {
    movePartition(0, onDone);
  }

  private void movePartition(int partitionId, Runnable onDone) {
    if (partitionId == context.cluster().getPartitions().getIdLimit()) {
      commitMoves(onDone);
      return;
    }
    RecordMover mover = new RecordMover(context, partitionId);
    movePages(
        new IndexWalk(
            context.store(),
            partitionId,
            (name, chunk, live) ->
                moveChunk(mover, name, chunk, retentionRule.getRetainedOffset(name, chunk, live))),
        () -> movePartition(partitionId + 1, onDone));
  }

  private void movePages(IndexWalk walk, Runnable onDone) {
    reservedBytes = nextRecordBytes;
    nextRecordBytes = 0;
    context
        .largeReads()
        .runInStoreOrder(
            reservedBytes,
            walk::visitPage,
            hasMore -> {
              Runnable next = hasMore ? () -> movePages(walk, onDone) : onDone;
              if (needsCommit) {
                commitMoves(next);
              } else {
                next.run();
              }
            });
  }

  private boolean moveChunk(RecordMover mover, StreamName name, IndexChunk chunk, long liveOffset) {
    for (long offset = liveOffset; offset < chunk.getEndOffset(); offset++) {
      long position = chunk.getPosition(offset);
      if (ranges.findRange(position) == null || context.log().isReleased(position)) {
        continue;
      }
      RecordLocation location = chunk.getLocation(offset);
      int length = location.length();
      if (uncommittedBytes >= MAX_UNCOMMITTED_BYTES
          || (length > reservedBytes && context.largeReads().isLarge(length))) {
        return stopPage(length);
      }
      ByteBuf record = Unpooled.buffer(length);
      if (!recordReader.test(location, record)) {
        compactedRanges.removeRange(position, position + length);
        continue;
      }
      if (!mover.appendCopy(name, location, record)) {
        return stopPage(length);
      }
      if (!mover.equals(movers.peekLast())) {
        movers.add(mover);
      }
      uncommittedBytes += length;
    }
    return true;
  }

  /** Returns false, which makes the walk visit the chunk again after a commit. */
  private boolean stopPage(int recordBytes) {
    nextRecordBytes = recordBytes;
    needsCommit = true;
    return false;
  }

  private void commitMoves(Runnable onDone) {
    RecordMover mover = movers.poll();
    if (mover == null) {
      uncommittedBytes = 0;
      needsCommit = false;
      onDone.run();
    } else {
      context.counters().increment("cleaner.moved_records");
      mover.commit(() -> commitMoves(onDone));
    }
  }
}
