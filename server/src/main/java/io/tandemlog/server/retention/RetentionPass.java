package io.tandemlog.server.retention;

import io.tandemlog.server.stream.PartitionKeys;
import io.tandemlog.server.stream.StreamName;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Selects the trims of one range, a page at a time, on a worker. It visits only the streams that it
 * trims: first those with a record at or below the cutoff, and then those above their own limit.
 */
final class RetentionPass {
  private static final int PAGE_STREAM_COUNT = 512;

  /**
   * Until a checkpoint stores its trims, a pass is repeated only when the cutoff has crossed this
   * fraction of the remaining timestamps. Otherwise busy streams would get a trim for each record.
   */
  private static final int REPEAT_DIVISOR = 4;

  final SizeMeter.BuiltRange range;

  private final long cutoffTimestamp;
  private Phase phase = Phase.EXPIRIES;
  private long nextTimestamp;
  private StreamName nextName;
  private long repeatTimestamp = Long.MAX_VALUE;

  private enum Phase {
    EXPIRIES,
    EXCESSES,
    FINISHED
  }

  RetentionPass(SizeMeter.BuiltRange range, long cutoffTimestamp) {
    this.range = range;
    this.cutoffTimestamp = cutoffTimestamp;
    nextName = range.names().start();
  }

  boolean isFinished() {
    return phase == Phase.FINISHED;
  }

  /** Returns whether this finished pass makes a pass with these arguments unnecessary. */
  boolean coversPass(SizeMeter.BuiltRange newRange, long newCutoffTimestamp) {
    return range.equals(newRange) && newCutoffTimestamp < repeatTimestamp;
  }

  /** Returns the new first offsets of the next page. {@code table} must be an immutable view. */
  Map<StreamName, Long> selectTrims(IndexTable table) {
    Map<StreamName, Long> trims = new LinkedHashMap<>();
    RangeSummary summary = table.readSummary(range.id());
    if (summary == null || !summary.range.equals(range.names())) {
      phase = Phase.FINISHED; // The index was changed for a newer policy.
      return trims;
    }
    if (phase == Phase.EXPIRIES) {
      selectExpiries(table, summary, trims);
    }
    if (phase == Phase.EXCESSES) {
      selectExcesses(table, summary, trims);
    }
    return trims;
  }

  private void selectExpiries(IndexTable table, RangeSummary summary, Map<StreamName, Long> trims) {
    long remainingSpan = summary.sizes.getNewestTimestamp() - cutoffTimestamp;
    table.scanExpiries(
        summary,
        Math.max(nextTimestamp, summary.oldestTimestamp),
        nextName,
        (oldestTimestamp, name, firstOffset) -> {
          nextTimestamp = oldestTimestamp;
          nextName = getSuccessor(name);
          if (oldestTimestamp > cutoffTimestamp) {
            repeatTimestamp = repeatTimestamp == Long.MAX_VALUE ? oldestTimestamp : repeatTimestamp;
            return false;
          }
          repeatTimestamp = cutoffTimestamp + Math.max(1, remainingSpan / REPEAT_DIVISOR);
          trims.put(
              name,
              findEndOffset(
                  table, name, firstOffset, (_, timestamp, _) -> timestamp <= cutoffTimestamp));
          return trims.size() < PAGE_STREAM_COUNT;
        });
    if (trims.size() < PAGE_STREAM_COUNT) {
      phase = Phase.EXCESSES;
      nextName = range.names().start();
    }
  }

  private void selectExcesses(IndexTable table, RangeSummary summary, Map<StreamName, Long> trims) {
    table.scanExcesses(
        summary,
        nextName,
        (name, excessBytes) -> {
          nextName = getSuccessor(name);
          long[] remainingBytes = {excessBytes};
          IndexTable.RecordVisitor isTrimmed =
              (_, _, length) -> {
                boolean hasExcess = remainingBytes[0] > 0;
                remainingBytes[0] -= length;
                return hasExcess;
              };
          trims.merge(
              name, findEndOffset(table, name, table.readFirstOffset(name), isTrimmed), Math::max);
          return trims.size() < PAGE_STREAM_COUNT;
        });
    if (trims.size() < PAGE_STREAM_COUNT) {
      phase = Phase.FINISHED;
    }
  }

  /** Returns the end of the records from {@code firstOffset} on that {@code isTrimmed} accepts. */
  private static long findEndOffset(
      IndexTable table, StreamName name, long firstOffset, IndexTable.RecordVisitor isTrimmed) {
    long[] endOffset = {firstOffset};
    table.scanRecords(
        name,
        firstOffset,
        (offset, timestamp, length) -> {
          endOffset[0] = isTrimmed.visitRecord(offset, timestamp, length) ? offset + 1 : offset;
          return endOffset[0] > offset;
        });
    return endOffset[0];
  }

  private static StreamName getSuccessor(StreamName name) {
    return new StreamName(PartitionKeys.getSuccessor(name.getBytes()));
  }
}
