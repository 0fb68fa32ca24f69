package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.storage.KeyValueStore;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Adds the changes of the retention index to a checkpoint's batch, on the worker that writes it. An
 * append reads nothing from the store, unless its stream has a size limit of its own.
 */
public final class IndexUpdate {
  private final IndexTable table;
  private final KeyValueStore.Batch batch;
  private final IndexTable.Summaries summaries;
  private final Set<RangeSummary> changedSummaries = new LinkedHashSet<>();
  private final Object2LongOpenHashMap<StreamName> trimmedBytes = new Object2LongOpenHashMap<>();
  private final Map<RangeSummary, ExpiryRemover> removers = new LinkedHashMap<>();

  IndexUpdate(
      IndexTable table, KeyValueStore.Batch batch, Map<StreamName, RetentionIndex.Trim> trims) {
    this.table = table;
    this.batch = batch;
    summaries = table.readSummaries();
    RecordScan scan = table.createRecordScan();
    trims.forEach((name, trim) -> addTrim(scan, name, trim));
    scan.visitStreams();
    removers.values().forEach(ExpiryRemover::finishBlock);
  }

  /** Adds a changed stream, with at least its untrimmed records since the last checkpoint. */
  public void addStream(StreamName name, long firstOffset, IndexChunk appended) {
    RangeSummary summary = summaries.findSummary(name);
    if (summary == null) {
      return;
    }
    long appendedBytes = 0;
    long appendedOffset = Math.max(firstOffset, appended.getFirstOffset());
    if (appendedOffset < Math.min(appended.getEndOffset(), summary.getIndexedEndOffset(name))) {
      markChanged(summary);
      appendedBytes = summary.addRecords(appended, appendedOffset);
      if (appendedOffset == firstOffset) {
        table.putExpiry(batch, summary, appended.getTimestamp(firstOffset), name, firstOffset);
      }
    }
    table.addStreamBytes(batch, summary, name, appendedBytes - trimmedBytes.getLong(name));
  }

  /** Stores the totals. Called after the last {@link #addStream}. */
  public void storeTotals() {
    changedSummaries.forEach(summary -> table.putSummary(batch, summary));
  }

  /** Makes {@code scan} remove the trimmed records that the index covers. */
  private void addTrim(RecordScan scan, StreamName name, RetentionIndex.Trim trim) {
    RangeSummary summary = summaries.findSummary(name);
    long endOffset = summary == null ? 0 : summary.getIndexedEndOffset(name);
    if (summary == null || trim.oldFirstOffset() >= endOffset) {
      return;
    }
    markChanged(summary);
    ExpiryRemover remover =
        removers.computeIfAbsent(summary, _ -> new ExpiryRemover(table, batch, summary));
    scan.addStream(
        name,
        trim.oldFirstOffset(),
        (offset, timestamp, length, _) -> {
          if (offset == trim.oldFirstOffset()) {
            remover.removeEntry(new ExpiryEntry(timestamp, name, offset));
          }
          if (offset == trim.firstOffset()) {
            table.putExpiry(batch, summary, timestamp, name, offset);
            return false;
          }
          summary.sizes.removeBytes(timestamp, length);
          if (summary.range.maxStreamBytes() > 0) {
            trimmedBytes.addTo(name, length);
          }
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
