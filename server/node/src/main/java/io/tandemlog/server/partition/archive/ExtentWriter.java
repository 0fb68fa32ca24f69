package io.tandemlog.server.partition.archive;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedExtent;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
  private int extentIndex;

  ExtentWriter(KeyValueStore store, int partitionId, UploadTable.Entry entry) {
    this.store = store;
    this.partitionId = partitionId;
    this.entry = entry;
  }

  /** Returns whether extents remain. After the last one it deletes the upload's entry. */
  boolean writePage() {
    ArchiveUpload upload = entry.upload();
    for (int chunkCount = 0; extentIndex < upload.getExtentsCount(); extentIndex++) {
      if (chunkCount >= MAX_CHUNKS_PER_JOB) {
        return true;
      }
      chunkCount += CHUNKS_PER_EXTENT + writeExtent(upload.getExtents(extentIndex));
    }
    store.write(batch -> new UploadTable(store, partitionId).deleteEntry(batch, entry));
    return false;
  }

  /**
   * Returns whether every record of the upload is trimmed or in a later upload, in which case a
   * sweep may have deleted its object. It may run on any worker.
   */
  boolean isObsolete() {
    Map<ByteString, List<RemainingRange>> rangesByStream = new HashMap<>();
    for (ArchivedExtent extent : entry.upload().getExtentsList()) {
      StreamName name = new StreamName(extent.getStream().toByteArray());
      byte[] value = store.get(PartitionKeys.getStreamKey(partitionId, name));
      // The children of a split both have their parent's uploads, but only their own streams.
      if (value != null) {
        long firstOffset = StreamValueCodec.decode(value).getFirstOffset();
        rangesByStream
            .computeIfAbsent(extent.getStream(), _ -> new ArrayList<>())
            .add(
                new RemainingRange(
                    Math.max(firstOffset, extent.getFirstOffset()), extent.getEndOffset()));
      }
    }
    new UploadTable(store, partitionId)
        .scanEntries(
            entry.number() + 1,
            later -> {
              for (ArchivedExtent extent : later.upload().getExtentsList()) {
                rangesByStream
                    .getOrDefault(extent.getStream(), List.of())
                    .forEach(range -> range.removeExtent(extent));
              }
              return true;
            });
    return rangesByStream.values().stream()
        .flatMap(List::stream)
        .allMatch(range -> range.startOffset >= range.endOffset);
  }

  /** Later uploads have a stream's records in ascending order. */
  private static final class RemainingRange {
    long startOffset;
    final long endOffset;

    RemainingRange(long startOffset, long endOffset) {
      this.startOffset = startOffset;
      this.endOffset = endOffset;
    }

    void removeExtent(ArchivedExtent extent) {
      if (extent.getFirstOffset() <= startOffset) {
        startOffset = Math.max(startOffset, extent.getEndOffset());
      }
    }
  }

  /** Replaces the entries of the untrimmed records, and returns how many chunks had them. */
  private int writeExtent(ArchivedExtent extent) {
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
        IndexChunk.createArchived(
            entry.upload().getObject(), extent.getEndPosition(), chunks, startOffset, endOffset);
    store.write(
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
