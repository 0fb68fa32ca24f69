package io.tandemlog.server.partition.archive;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.ArchiveUsage;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.kernel.schema.ObjectUsage;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.IndexWalk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.index.UploadTable;
import io.tandemlog.storage.KeyValueStore;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the untrimmed bytes in each object, from one view of a partition's tables. One worker at
 * a time uses it.
 */
final class UsageScan {
  private static final int PAGE_STREAM_COUNT = 4096;

  private final KeyValueStore.Snapshot view;
  private final int partitionId;
  private final Predicate<ArchivedObject> objectFilter;
  private final RewriteSelector rewriteSelector;
  private final IndexWalk walk;
  private final Map<Long, ObjectUsage.Builder> usageById = new LinkedHashMap<>();
  private final Set<ArchivedObject> excludedObjects = new HashSet<>();

  /** Null once all streams are counted. */
  private byte @Nullable [] nextStreamKey;

  private int pageStreamCount;

  /** The untrimmed records by the streams' offsets, less those in the visited chunks. */
  private long unindexedRecordCount;

  private boolean isRewriteDue;

  UsageScan(
      KeyValueStore.Snapshot view,
      int partitionId,
      Predicate<ArchivedObject> objectFilter,
      RewriteSelector rewriteSelector) {
    this.view = view;
    this.partitionId = partitionId;
    this.objectFilter = objectFilter;
    this.rewriteSelector = rewriteSelector;
    walk = new IndexWalk(view, partitionId, this::visitChunk);
    nextStreamKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE);
  }

  /** Counts all bytes of an object to which the index may not refer yet. */
  void addPendingObject(ArchivedObject object) {
    addLiveBytes(object, object.getRecordBytes());
  }

  /** Returns whether there is another page. Blocks. */
  boolean scanPage() {
    if (nextStreamKey != null) {
      byte[] startKey = nextStreamKey;
      nextStreamKey = null;
      pageStreamCount = 0;
      view.scan(
          startKey,
          StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
          this::visitStream);
    } else if (!walk.visitPage()) {
      new UploadTable(view, partitionId)
          .scanEntries(
              0,
              entry -> {
                addPendingObject(entry.upload().getObject());
                return true;
              });
      return false;
    }
    return true;
  }

  void close() {
    view.close();
  }

  /** A store that has lost chunks would otherwise delete the records of every replica. */
  boolean isIndexComplete() {
    return unindexedRecordCount == 0;
  }

  boolean isRewriteDue() {
    return isRewriteDue;
  }

  /** Returns the objects with untrimmed records in the index that {@code objectFilter} rejects. */
  Set<ArchivedObject> getExcludedObjects() {
    return excludedObjects;
  }

  ArchiveUsage getUsage() {
    ArchiveUsage.Builder usage = ArchiveUsage.newBuilder();
    usageById.values().forEach(usage::addObjects);
    return usage.build();
  }

  private boolean visitStream(byte[] key, byte[] encoded) {
    StreamValue value = StreamValueCodec.decode(encoded);
    unindexedRecordCount += value.getNextOffset() - value.getFirstOffset();
    nextStreamKey = ++pageStreamCount == PAGE_STREAM_COUNT ? StoreKeys.getSuccessor(key) : null;
    return nextStreamKey == null;
  }

  private boolean visitChunk(StreamName name, IndexChunk chunk, long liveOffset) {
    unindexedRecordCount -= chunk.getEndOffset() - liveOffset;
    if (chunk.isArchived() && liveOffset < chunk.getEndOffset()) {
      addLiveBytes(
          chunk.getObject(),
          LongStream.range(liveOffset, chunk.getEndOffset()).mapToInt(chunk::getLength).sum());
      isRewriteDue |= rewriteSelector.isDue(name, chunk);
      if (!objectFilter.test(chunk.getObject())) {
        excludedObjects.add(chunk.getObject());
      }
    }
    return true;
  }

  private void addLiveBytes(ArchivedObject object, int byteCount) {
    if (objectFilter.test(object)) {
      ObjectUsage.Builder usage =
          usageById.computeIfAbsent(
              object.getId(),
              id -> ObjectUsage.newBuilder().setId(id).setRecordBytes(object.getRecordBytes()));
      usage.setLiveBytes(usage.getLiveBytes() + byteCount);
    }
  }
}
