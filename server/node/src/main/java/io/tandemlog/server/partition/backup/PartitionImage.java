package io.tandemlog.server.partition.backup;

import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.messages.operation.IdempotencyKey;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.state.ChangeLog;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition at a backup's timestamp: a checkpoint, and the later transactions up to that
 * timestamp. It is immutable, and its methods block.
 */
final class PartitionImage {
  /** The fields that all objects of this image share. */
  final ObjectSummary summary;

  final KeyValueReader checkpoint;
  final List<ChangeLog.Key> laterKeys;
  final PeerRecoveries recoveries;

  private final PartitionMap partitions;
  private final NavigableMap<byte[], List<ChangeLog.Publication>> laterPublications =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Receives the untrimmed records of a stream in order. */
  interface RecordVisitor {
    /** Returns whether to continue. */
    boolean visitRecord(IndexChunk chunk, long offset);
  }

  PartitionImage(
      ObjectSummary summary,
      PartitionMap partitions,
      KeyValueReader checkpoint,
      ChangeLog changes,
      PeerRecoveries recoveries) {
    this.recoveries = recoveries;
    this.summary = summary;
    this.partitions = partitions;
    this.checkpoint = checkpoint;
    laterKeys =
        changes.getKeys().stream()
            .filter(key -> key.result().timestamp() <= summary.getTimestamp())
            .toList();
    for (ChangeLog.Publication publication : changes.getPublications()) {
      if (publication.timestamp() <= summary.getTimestamp()) {
        laterPublications
            .computeIfAbsent(publication.stream(), _ -> new ArrayList<>(1))
            .add(publication);
      }
    }
  }

  /** Returns false for a sibling's key, which a child of a split stores until it expires. */
  boolean ownsKey(byte[] scopedName) {
    return partitions.getPartitionId(IdempotencyKey.getSender(scopedName))
        == summary.getPartitionId();
  }

  /** Visits the streams from {@code startName} on in order, until {@code visitor} declines. */
  void scanStreams(byte[] startName, BiPredicate<StreamName, StreamValue> visitor) {
    int partitionId = summary.getPartitionId();
    StreamMerge merge = new StreamMerge(startName, visitor);
    checkpoint.scan(
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, startName),
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        (key, value) -> {
          byte[] name = PartitionKeys.getSuffix(key);
          merge.visitNewStreamsBelow(name);
          return merge.visitStream(name, StreamValueCodec.decode(value));
        });
    merge.visitNewStreamsBelow(null);
  }

  /** Visits the untrimmed records from {@code minOffset} on. Returns false if it was stopped. */
  boolean scanRecords(
      ChunkCursor chunks,
      StreamName name,
      StreamValue value,
      long minOffset,
      RecordVisitor visitor) {
    RecordScan scan = new RecordScan(Math.max(minOffset, value.getFirstOffset()), visitor);
    if (scan.offset < value.getNextOffset()) {
      chunks.scanChunks(name, scan.offset, scan::visitChunk);
      listPublications(name.getBytes()).forEach(later -> scan.visitChunk(later.records()));
      if (!scan.isStopped && scan.offset != value.getNextOffset()) {
        throw new CorruptionException(
            "the index of stream \"%s\" ends at offset %d, expected %d"
                .formatted(name, scan.offset, value.getNextOffset()));
      }
    }
    return !scan.isStopped;
  }

  private List<ChangeLog.Publication> listPublications(byte[] name) {
    return laterPublications.getOrDefault(name, List.of());
  }

  private StreamValue applyPublications(byte[] name, StreamValue stored) {
    List<ChangeLog.Publication> publications = listPublications(name);
    if (publications.isEmpty()) {
      return stored;
    }
    Map<String, Long> cursors = new TreeMap<>(StreamValueCodec.decodeCursors(stored));
    StreamValue.Builder value = stored.toBuilder();
    publications.forEach(publication -> publication.applyTo(value, cursors));
    // Earlier data formats deleted a stream before its pending writes were published.
    return value
        .setFirstOffset(value.getIsDeleted() ? value.getNextOffset() : value.getFirstOffset())
        .setCursors(StreamValueCodec.encodeCursors(cursors))
        .build();
  }

  /** Interleaves the streams that the checkpoint lacks with those that it has. */
  private final class StreamMerge {
    private final BiPredicate<StreamName, StreamValue> visitor;
    private byte @Nullable [] nextChangedName;
    private boolean isStopped;

    StreamMerge(byte[] startName, BiPredicate<StreamName, StreamValue> visitor) {
      this.visitor = visitor;
      nextChangedName = laterPublications.ceilingKey(startName);
    }

    void visitNewStreamsBelow(byte @Nullable [] endName) {
      while (!isStopped
          && nextChangedName != null
          && (endName == null || Arrays.compareUnsigned(nextChangedName, endName) < 0)) {
        visitStream(nextChangedName, StreamValue.getDefaultInstance());
      }
    }

    boolean visitStream(byte[] name, StreamValue stored) {
      nextChangedName = laterPublications.higherKey(name);
      StreamValue value = applyPublications(name, stored);
      // A transaction that only checks a condition does not create its stream.
      if (!isStopped && !value.equals(StreamValue.getDefaultInstance())) {
        isStopped = !visitor.test(new StreamName(name), value);
      }
      return !isStopped;
    }
  }

  private static final class RecordScan {
    private final RecordVisitor visitor;
    long offset;
    boolean isStopped;

    RecordScan(long offset, RecordVisitor visitor) {
      this.offset = offset;
      this.visitor = visitor;
    }

    boolean visitChunk(IndexChunk chunk) {
      while (!isStopped && offset >= chunk.getFirstOffset() && offset < chunk.getEndOffset()) {
        isStopped = !visitor.visitRecord(chunk, offset++);
      }
      return !isStopped;
    }
  }
}
