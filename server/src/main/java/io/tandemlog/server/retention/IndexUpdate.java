package io.tandemlog.server.retention;

import io.tandemlog.server.stream.IndexChunk;
import io.tandemlog.server.stream.StreamName;
import io.tandemlog.storage.KeyValueStore;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Adds the changes of the retention index to a checkpoint's batch, on the worker that writes it. An
 * append reads nothing from the store, unless its stream has a size limit of its own.
 */
public final class IndexUpdate {
  private final IndexTable table;
  private final KeyValueStore.Batch batch;
  private final Set<StreamName> trimmedStreams;
  private final IndexTable.Summaries summaries;
  private final Set<RangeSummary> changedSummaries = new LinkedHashSet<>();

  IndexUpdate(IndexTable table, KeyValueStore.Batch batch, Set<StreamName> trimmedStreams) {
    this.table = table;
    this.batch = batch;
    this.trimmedStreams = trimmedStreams;
    summaries = table.readSummaries();
  }

  /** Adds a changed stream, with at least its untrimmed records since the last checkpoint. */
  public void addStream(StreamName name, long firstOffset, IndexChunk appended) {
    RangeSummary summary = summaries.findSummary(name);
    if (summary == null) {
      return;
    }
    long indexedEndOffset = summary.getIndexedEndOffset(name);
    long oldTotalBytes = summary.sizes.getTotalBytes();
    if (trimmedStreams.contains(name)) {
      removeRecords(
          summary, name, firstOffset, Math.min(appended.getFirstOffset(), indexedEndOffset));
    }
    long appendedOffset = Math.max(firstOffset, appended.getFirstOffset());
    if (appendedOffset < Math.min(appended.getEndOffset(), indexedEndOffset)) {
      markChanged(summary);
      summary.addRecords(appended, appendedOffset);
      if (appendedOffset == firstOffset) {
        table.putExpiry(batch, summary, appended.getTimestamp(firstOffset), name, firstOffset);
      }
    }
    table.addStreamBytes(batch, summary, name, summary.sizes.getTotalBytes() - oldTotalBytes);
  }

  /** Stores the totals. Called after the last {@link #addStream}. */
  public void storeTotals() {
    changedSummaries.forEach(summary -> table.putSummary(batch, summary));
  }

  /** Removes the records below {@code firstOffset}, of those indexed below {@code endOffset}. */
  private void removeRecords(
      RangeSummary summary, StreamName name, long firstOffset, long endOffset) {
    long oldFirstOffset = table.readFirstOffset(name);
    if (oldFirstOffset >= endOffset) {
      return;
    }
    markChanged(summary);
    table.scanRecords(
        name,
        oldFirstOffset,
        (offset, timestamp, length) -> {
          if (offset == oldFirstOffset) {
            table.deleteExpiry(batch, summary, timestamp, name);
          }
          if (offset == firstOffset) {
            table.putExpiry(batch, summary, timestamp, name, offset);
            return false;
          }
          summary.sizes.removeBytes(timestamp, length);
          return offset + 1 < endOffset;
        });
  }

  /** Before a range's first change, moves its scans past the entries that are deleted so far. */
  private void markChanged(RangeSummary summary) {
    if (changedSummaries.add(summary)) {
      long startTimestamp = summary.oldestTimestamp;
      summary.oldestTimestamp = Long.MAX_VALUE;
      table.scanExpiries(
          summary,
          startTimestamp,
          summary.range.start(),
          (timestamp, _, _) -> {
            summary.oldestTimestamp = timestamp;
            return false;
          });
    }
  }
}
