package io.tandemlog.server.partition.archive;

import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.RecordRun;
import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.server.kernel.schema.ArchiveUpload;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.snapshot.ExportReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Builds one object of the archive, and its row. One worker at a time uses it. */
final class ArchiveObjectBuilder {
  /** A replay of one stream gets up to this much for each request to the store. */
  private static final int TARGET_RUN_BYTES = 1 << 20;

  /** The heap of a record until it is read. */
  private static final int RECORD_OVERHEAD_BYTES = 128;

  /** The encoding of an extent, without its stream's name. */
  private static final int EXTENT_BYTES = 24;

  /** The row is at most about this fraction of the object's limit, so its entry stays small. */
  private static final int OBJECT_BYTES_PER_ROW_BYTE = 32;

  private final RunBuilder runs;
  private final int maxBytes;
  private final List<RecordRun> endedRuns = new ArrayList<>();

  /** By stream, its lowest damaged offset. Several workers change it. */
  private final Map<StreamName, Long> damagedOffsets = new ConcurrentHashMap<>();

  private StreamName lastStream = new StreamName(new byte[0]);
  private long nextOffset;
  private long objectBytes;
  private long rowBytes;

  /** An object with its content. */
  @SuppressWarnings("ArrayRecordComponent")
  record Result(ArchiveUpload upload, byte[] content) {}

  ArchiveObjectBuilder(ExportReader reader, ClusterIdentity cluster, int maxBytes) {
    this.maxBytes = maxBytes;
    runs =
        new RunBuilder(
            reader, cluster, (name, offset) -> damagedOffsets.merge(name, offset, Math::min));
  }

  boolean isEmpty() {
    return objectBytes == 0;
  }

  boolean isFull() {
    return Math.max(objectBytes, OBJECT_BYTES_PER_ROW_BYTE * rowBytes) >= maxBytes;
  }

  /** The records must come in order of stream and offset. */
  void addRecord(StreamName name, IndexChunk chunk, long offset) {
    if (!name.equals(lastStream)
        || offset != nextOffset
        || runs.getRunRecordCount() == IndexChunk.MAX_STORED_RECORDS
        || runs.getRunBytes() >= TARGET_RUN_BYTES) {
      endRun();
      rowBytes += EXTENT_BYTES + name.getBytes().length;
    }
    runs.addRecord(name, chunk, offset);
    lastStream = name;
    nextOffset = offset + 1;
    objectBytes += chunk.getLength(offset) + RECORD_OVERHEAD_BYTES;
  }

  /** Ends the layout, and returns the jobs that read the local records. */
  List<Runnable> takeLogReads() {
    endRun();
    return runs.takeLogReads();
  }

  /** See {@link RunBuilder#readArchivedRecords}. */
  void readArchivedRecords(ObjectStore archive) {
    runs.readArchivedRecords(archive);
  }

  Set<StreamName> getDamagedStreams() {
    return damagedOffsets.keySet();
  }

  /**
   * Encodes the records that have been read, without a stream's runs from its first damaged one on.
   *
   * @param object has all fields but the size
   * @return empty if no run remains
   */
  Optional<Result> encodeObject(ObjectSummary summary, ArchivedObject object) {
    ArchiveUpload.Builder upload = ArchiveUpload.newBuilder();
    List<Block> blocks = new ArrayList<>();
    int position = 0;
    int recordBytes = 0;
    for (RecordRun run : endedRuns) {
      long endOffset = run.getFirstOffset() + run.getLengthsCount();
      StreamName name = new StreamName(run.getStream().toByteArray());
      if (endOffset <= damagedOffsets.getOrDefault(name, Long.MAX_VALUE)) {
        blocks.add(Block.newBuilder().setRecords(run).build());
        // The content is the last field of a run, so the records end with their block.
        position += blocks.getLast().getSerializedSize();
        recordBytes += run.getContent().size();
        upload
            .addExtentsBuilder()
            .setStream(run.getStream())
            .setFirstOffset(run.getFirstOffset())
            .setEndOffset(endOffset)
            .setEndPosition(position);
      }
    }
    if (blocks.isEmpty()) {
      return Optional.empty();
    }
    ArchiveFormat.EncodedObject encoded = ArchiveFormat.encodeObject(summary, blocks);
    upload
        .setObject(object.toBuilder().setRecordBytes(recordBytes))
        .setObjectBytes(encoded.reference().getSize())
        .setFooterChecksum(encoded.reference().getChecksum());
    return Optional.of(new Result(upload.build(), encoded.content()));
  }

  private void endRun() {
    if (runs.getRunRecordCount() > 0) {
      endedRuns.add(runs.endRun());
    }
  }
}
