package io.tandemlog.server.partition.retention;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One bounded step that brings a partition's retention index closer to the ranges of a policy. It
 * runs between checkpoints, on their worker, and its progress is stored with its entries.
 */
final class IndexBuildStep {
  private static final int MAX_RANGES_PER_STEP = 8;

  private final IndexTable table;
  private final KeyValueStore.Batch batch;
  private final RangeSummary summary;
  private final List<ExpiryEntry> blockEntries = new ArrayList<>();

  /** An earlier block may span this stream's name, so a new entry for it gets its own key. */
  private final StreamName continuedStream;

  // The state of the summary's buildStream.
  private boolean hasExpiryEntry;
  private long unstoredStreamBytes;

  private IndexBuildStep(IndexTable table, KeyValueStore.Batch batch, RangeSummary summary) {
    this.table = table;
    this.batch = batch;
    this.summary = summary;
    continuedStream = summary.buildStream;
    hasExpiryEntry = table.readFirstOffset(summary.buildStream) < summary.buildOffset;
  }

  /** Returns whether the index now has exactly {@code ranges}, all of them built. Blocks. */
  static boolean advanceIndex(
      KeyValueStore store, SpaceCharge charge, int partitionId, Set<NameRange> ranges) {
    IndexTable table = new IndexTable(store, partitionId);
    Set<NameRange> missingRanges = new LinkedHashSet<>(ranges);
    List<RangeSummary> obsolete = new ArrayList<>();
    List<RangeSummary> unbuilt = new ArrayList<>();
    int nextId = 0;
    for (RangeSummary summary : table.readSummaries().getAll()) {
      nextId = Math.max(nextId, summary.id + 1);
      if (!missingRanges.remove(summary.range)) {
        obsolete.add(summary);
      } else if (!summary.isBuilt()) {
        unbuilt.add(summary);
      }
    }
    for (NameRange range : missingRanges) {
      unbuilt.add(new RangeSummary(nextId++, range, new SizeHistogram()));
    }

    if (!obsolete.isEmpty() || !unbuilt.isEmpty()) {
      store.write(
          charge,
          batch -> {
            obsolete.forEach(summary -> table.deleteRange(batch, summary));
            unbuilt.stream()
                .limit(MAX_RANGES_PER_STEP)
                .forEach(summary -> new IndexBuildStep(table, batch, summary).indexPage());
          });
    }
    return unbuilt.stream().allMatch(RangeSummary::isBuilt);
  }

  private void indexPage() {
    boolean hasMore = table.scanUnindexedChunks(summary, this::indexChunk);
    storeStreamBytes();
    storeBlock();
    if (!hasMore) {
      summary.buildStream = summary.range.end();
    }
    table.putSummary(batch, summary);
  }

  private boolean indexChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    if (!name.equals(summary.buildStream)) {
      storeStreamBytes();
      summary.buildStream = name;
      hasExpiryEntry = false;
    }
    summary.buildOffset = chunk.getEndOffset();
    if (liveOffset < chunk.getEndOffset() && !hasExpiryEntry) {
      addExpiry(chunk.getTimestamp(liveOffset), name, liveOffset);
      hasExpiryEntry = true;
    }
    unstoredStreamBytes += summary.addRecords(chunk, liveOffset);
    return true;
  }

  private void addExpiry(long timestamp, StreamName name, long firstOffset) {
    if (name.equals(continuedStream)) {
      table.putExpiry(batch, summary, timestamp, name, firstOffset);
      return;
    }
    blockEntries.add(new ExpiryEntry(timestamp, name, firstOffset));
    if (blockEntries.size() == ExpiryBlock.MAX_ENTRY_COUNT) {
      storeBlock();
    }
  }

  private void storeBlock() {
    if (!blockEntries.isEmpty()) {
      table.putBlock(batch, summary, blockEntries);
      blockEntries.clear();
    }
  }

  private void storeStreamBytes() {
    table.addStreamBytes(batch, summary, summary.buildStream, unstoredStreamBytes);
    unstoredStreamBytes = 0;
  }
}
