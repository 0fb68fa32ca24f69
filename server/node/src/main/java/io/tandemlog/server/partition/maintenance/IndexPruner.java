package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.ChunkScan;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.TrimQueue;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Drops the trimmed records of the streams in the {@link TrimQueue} from the index. */
final class IndexPruner {
  /** A checkpoint waits for at most this many chunks, which take a few milliseconds. */
  private static final int MAX_CHUNKS_PER_JOB = 1024;

  /** Whether trimmed records have stayed for running reads. */
  boolean hasRetainedRecords;

  private final LoopContext context;
  private final KeyValueStore store;
  private final ToLongFunction<StreamName> readableOffsets;
  private final List<TrimmedChunk> trimmedChunks = new ArrayList<>();
  private byte[] nextKey = TrimQueue.getStartKey();
  private boolean isPageCut;

  private record TrimmedChunk(StreamName name, IndexChunk chunk, long retainedOffset) {}

  /** {@code readableOffsets} gives the offset from which a stream keeps its trimmed records. */
  IndexPruner(LoopContext context, ToLongFunction<StreamName> readableOffsets) {
    this.context = context;
    this.store = context.store();
    this.readableOffsets = readableOffsets;
  }

  void pruneRemainingPages(Runnable onDone) {
    // This worker makes every other change of the tables, so none comes between a read and a write.
    context
        .loop()
        .runInStoreOrder(
            this::prunePage,
            hasMore -> {
              if (hasMore) {
                pruneRemainingPages(onDone);
              } else {
                onDone.run();
              }
            });
  }

  private boolean prunePage() {
    TrimQueue.Page page = TrimQueue.readPage(store, nextKey);
    if (page == null) {
      return false;
    }
    isPageCut = false;
    trimmedChunks.clear();
    ChunkScan scan = new ChunkScan(store, page.partitionId());
    List<TrimQueue.@Nullable Entry> nextEntries = new ArrayList<>(page.entries());
    for (int index = 0; index < nextEntries.size(); index++) {
      addStream(scan, page, index, nextEntries);
    }
    scan.visitStreams();
    List<TrimQueue.Entry> remaining = nextEntries.stream().filter(Objects::nonNull).toList();
    if (!trimmedChunks.isEmpty() || !remaining.equals(page.entries())) {
      store.write(
          Exemption.REPLACEMENT,
          batch -> {
            trimmedChunks.forEach(
                each ->
                    each.chunk.replaceStored(
                        batch, page.partitionId(), each.name, each.retainedOffset));
            page.storeEntries(batch, remaining);
          });
    }
    nextKey = isPageCut ? page.key() : StoreKeys.getSuccessor(page.key());
    return true;
  }

  /** Makes {@code scan} collect a stream's trimmed chunks, and set what remains of its entry. */
  private void addStream(
      ChunkScan scan, TrimQueue.Page page, int index, List<TrimQueue.@Nullable Entry> nextEntries) {
    StreamName name = page.entries().get(index).name();
    long startOffset = page.entries().get(index).startOffset();
    long readableOffset = readableOffsets.applyAsLong(name);
    if (readableOffset <= startOffset) {
      hasRetainedRecords = true;
      return;
    }
    long firstOffset = PartitionKeys.readFirstOffset(store, page.partitionId(), name);
    long retainedOffset = Math.min(firstOffset, readableOffset);
    hasRetainedRecords |= retainedOffset < firstOffset;
    nextEntries.set(
        index, retainedOffset < firstOffset ? new TrimQueue.Entry(name, retainedOffset) : null);
    scan.addStream(
        name,
        startOffset,
        chunk -> {
          if (chunk.getFirstOffset() >= retainedOffset) {
            return false;
          }
          if (trimmedChunks.size() == MAX_CHUNKS_PER_JOB) {
            isPageCut = true;
            nextEntries.set(index, new TrimQueue.Entry(name, chunk.getFirstOffset()));
            return false;
          }
          trimmedChunks.add(new TrimmedChunk(name, chunk, retainedOffset));
          return chunk.getEndOffset() < retainedOffset;
        });
  }
}
