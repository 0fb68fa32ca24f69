package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.schema.ArchivedExtent;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SpaceCharge.Exemption;
import java.util.ArrayList;
import java.util.List;

/**
 * Points a partition's stored index at the extents of one upload. A repeat after a crash changes
 * nothing more. Its methods block, and run on the store worker.
 */
final class ExtentWriter {
  /** A checkpoint waits for at most about this many chunks, which take a few milliseconds. */
  private static final int MAX_CHUNKS_PER_JOB = 1024;

  /** The lookups and the write of an extent cost as much as this many chunks. */
  private static final int CHUNKS_PER_EXTENT = 8;

  private final KeyValueStore store;
  private final int partitionId;
  private final UploadTable.Entry entry;
  private final List<ObjectExtent> extents;
  private int extentIndex;

  record ObjectExtent(ArchivedObject object, ArchivedExtent extent) {}

  ExtentWriter(KeyValueStore store, int partitionId, UploadTable.Entry entry) {
    this(
        store,
        partitionId,
        entry,
        entry.upload().getExtentsList().stream()
            .map(extent -> new ObjectExtent(entry.upload().getObject(), extent))
            .toList());
  }

  /** {@code extents} take the place of the upload's own. */
  ExtentWriter(
      KeyValueStore store, int partitionId, UploadTable.Entry entry, List<ObjectExtent> extents) {
    this.store = store;
    this.partitionId = partitionId;
    this.entry = entry;
    this.extents = extents;
  }

  /** Returns whether extents remain. After the last one it deletes the upload's entry. */
  boolean writePage() {
    for (int chunkCount = 0; extentIndex < extents.size(); extentIndex++) {
      if (chunkCount >= MAX_CHUNKS_PER_JOB) {
        return true;
      }
      ObjectExtent next = extents.get(extentIndex);
      chunkCount += CHUNKS_PER_EXTENT + writeExtent(next.object, next.extent);
    }
    store.write(
        Exemption.REPLACEMENT,
        batch -> new UploadTable(store, partitionId).deleteEntry(batch, entry));
    return false;
  }

  /** Replaces the entries of the untrimmed records, and returns how many chunks had them. */
  private int writeExtent(ArchivedObject object, ArchivedExtent extent) {
    StreamName name = new StreamName(extent.getStream().toByteArray());
    long firstOffset = PartitionKeys.readFirstOffset(store, partitionId, name);
    long startOffset = Math.max(firstOffset, extent.getFirstOffset());
    long endOffset = extent.getEndOffset();
    List<IndexChunk> chunks = new ArrayList<>();
    if (startOffset < endOffset) {
      PartitionKeys.scanChunks(
          store,
          partitionId,
          name,
          Math.max(firstOffset, startOffset - 1),
          chunk -> chunks.add(chunk) && chunk.getEndOffset() < endOffset);
    }
    if (chunks.isEmpty()) {
      return 0;
    }
    if (startOffset > firstOffset && !chunks.getFirst().isArchived()) {
      throw new IllegalStateException(
          "an upload has stream \"%s\" from offset %d on, but offset %d is not archived"
              .formatted(name, startOffset, startOffset - 1));
    }
    chunks.removeIf(chunk -> chunk.getEndOffset() == startOffset);
    IndexChunk archived =
        IndexChunk.createArchived(object, extent.getEndPosition(), chunks, startOffset, endOffset);
    store.write(
        Exemption.REPLACEMENT,
        batch -> {
          for (IndexChunk chunk : chunks) {
            batch.delete(PartitionKeys.getChunkKey(partitionId, name, chunk.getEndOffset()));
          }
          IndexChunk first = chunks.getFirst();
          IndexChunk last = chunks.getLast();
          first.storeRange(batch, partitionId, name, first.getFirstOffset(), startOffset);
          archived.store(batch, partitionId, name);
          last.storeRange(batch, partitionId, name, endOffset, last.getEndOffset());
        });
    return chunks.size();
  }
}
