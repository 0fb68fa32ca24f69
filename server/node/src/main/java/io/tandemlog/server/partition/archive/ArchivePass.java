package io.tandemlog.server.partition.archive;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.tandemlog.server.kernel.RetentionPolicy;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedExtent;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.retention.NameRange;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One walk over a partition's index, which selects the records of one object after the other. One
 * worker at a time uses it.
 */
final class ArchivePass {
  private final ArrayDeque<IndexWalk> walks = new ArrayDeque<>();
  private @Nullable ArchiveObjectBuilder builder;
  private long chunkCount;
  private Set<ArchivedObject> failedObjects = Set.of();

  // The stream of the last chunk, and its lowest offset that may still be selected.
  private StreamName stream = new StreamName(new byte[0]);
  private long minOffset;

  /** Returns the offset up to which the untrimmed records of a chunk are selected. */
  private interface Selector {
    long findEndOffset(StreamName name, IndexChunk chunk);
  }

  private ArchivePass() {}

  /** Selects the local records that are as old as their rule's {@code archiveAfterMicros}. */
  static ArchivePass selectOldRecords(
      KeyValueReader store, int partitionId, RetentionPolicy policy, long nowMicros) {
    ArchivePass pass = new ArchivePass();
    NameRange.listArchivedRanges(policy)
        .forEach(
            (range, rule) -> {
              long maxTimestamp = nowMicros - rule.archiveAfterMicros();
              pass.walks.add(
                  new IndexWalk(
                          store,
                          partitionId,
                          PartitionKeys.getChunkKey(partitionId, range.start(), 0),
                          PartitionKeys.getChunkKey(partitionId, range.end(), 0),
                          pass.createVisitor(
                              (_, chunk) -> findEndOfOldRecords(chunk, maxTimestamp)))
                      .skipArchivedChunks());
            });
    return pass;
  }

  /**
   * Selects the archived records that must move to new objects, except from {@code skippedObjects}.
   */
  static ArchivePass selectRewrites(
      KeyValueReader store,
      int partitionId,
      RewriteSelector selector,
      Set<ArchivedObject> skippedObjects) {
    ArchivePass pass = new ArchivePass();
    pass.walks.add(
        new IndexWalk(
            store,
            partitionId,
            pass.createVisitor(
                (name, chunk) ->
                    selector.isDue(name, chunk) && !skippedObjects.contains(chunk.getObject())
                        ? chunk.getEndOffset()
                        : 0)));
    return pass;
  }

  /** Selects the records of {@code upload}, and the earlier ones in their chunks. */
  static ArchivePass selectUploadedRecords(
      KeyValueReader store, int partitionId, ArchiveUpload upload) {
    Map<StreamName, List<ArchivedExtent>> extentsByStream =
        upload.getExtentsList().stream()
            .collect(groupingBy(extent -> new StreamName(extent.getStream().toByteArray())));
    ArchivePass pass = new ArchivePass();
    Selector selector =
        (name, chunk) ->
            extentsByStream.getOrDefault(name, List.of()).stream()
                .filter(extent -> extent.getFirstOffset() < chunk.getEndOffset())
                .mapToLong(extent -> Math.min(extent.getEndOffset(), chunk.getEndOffset()))
                .max()
                .orElse(0);
    // The key of a chunk has its end offset, which can lie beyond that of an extent.
    NavigableSet<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (ArchivedExtent extent : upload.getExtentsList()) {
      StreamName name = new StreamName(extent.getStream().toByteArray());
      keys.add(PartitionKeys.getChunkKey(partitionId, name, extent.getFirstOffset()));
      keys.add(
          PartitionKeys.getChunkKey(
              partitionId, name, extent.getEndOffset() + IndexChunk.MAX_STORED_RECORDS));
    }
    pass.walks.add(
        new IndexWalk(store, partitionId, keys.first(), keys.last(), pass.createVisitor(selector)));
    return pass;
  }

  boolean isFinished() {
    return walks.isEmpty();
  }

  long getChunkCount() {
    return chunkCount;
  }

  /** Returns the objects whose failed reads have ended the pass. */
  Set<ArchivedObject> getFailedObjects() {
    return failedObjects;
  }

  void setFailedObjects(Set<ArchivedObject> failedObjects) {
    this.failedObjects = failedObjects;
  }

  /** Adds the records of one page of the index, and returns whether more can follow. Blocks. */
  boolean selectPage(ArchiveObjectBuilder output) {
    builder = output;
    if (!walks.element().visitPage()) {
      walks.remove();
    }
    builder = null;
    return !isFinished() && !output.isFull();
  }

  /** Selects no more records of {@code names}, because their archived records must have no gap. */
  void skipStreams(Set<StreamName> names) {
    if (names.contains(stream)) {
      minOffset = Long.MAX_VALUE;
    }
  }

  private static long findEndOfOldRecords(IndexChunk chunk, long maxTimestamp) {
    long offset = chunk.getFirstOffset();
    while (!chunk.isArchived()
        && offset < chunk.getEndOffset()
        && chunk.getTimestamp(offset) <= maxTimestamp) {
      offset++;
    }
    return offset;
  }

  private IndexWalk.Visitor createVisitor(Selector selector) {
    return (name, chunk, liveOffset) -> {
      ArchiveObjectBuilder output = requireNonNull(builder);
      chunkCount++;
      if (!name.equals(stream)) {
        stream = name;
        minOffset = 0;
      }
      long endOffset = selector.findEndOffset(name, chunk);
      for (minOffset = Math.max(minOffset, liveOffset); minOffset < endOffset; minOffset++) {
        if (output.isFull()) {
          return false;
        }
        output.addRecord(name, chunk, minOffset);
      }
      return true;
    };
  }
}
