package io.tandemlog.server.partition.backup;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.archive.format.ArchiveFormat;
import io.tandemlog.archive.format.RecordCounter;
import io.tandemlog.archive.schema.Block;
import io.tandemlog.archive.schema.ExportRequest;
import io.tandemlog.archive.schema.ExportResult;
import io.tandemlog.archive.schema.KeyEntry;
import io.tandemlog.archive.schema.ObjectKind;
import io.tandemlog.archive.schema.ObjectSummary;
import io.tandemlog.archive.schema.StreamEntry;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Names;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.archive.ParallelReads;
import io.tandemlog.server.partition.archive.RunBuilder;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.keys.KeyResult;
import io.tandemlog.server.partition.keys.KeyScan;
import io.tandemlog.server.partition.snapshot.ExportReader;
import io.tandemlog.server.partition.state.ChangeLog;
import io.tandemlog.storage.CorruptionException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Builds the next object of a {@link PartitionImage} in three steps on workers: its layout, the
 * reads of its records, and its encoding.
 */
final class ObjectBuilder {
  /** Bounds the time of one request if little of the index yields output. */
  private static final long MAX_SCAN_COST = 16 << 20;

  /** Bounds the time of one request if its records are spread over many archived objects. */
  private static final int MAX_ARCHIVE_READ_COUNT = 64 * ParallelReads.MAX_RUNNING_COUNT;

  /** The lookup of a stream's index costs as much as this many of its entries. */
  private static final int STREAM_SCAN_COST = 128;

  /** A record's timestamp and length, and its share of the heap of its read. */
  private static final int RECORD_OVERHEAD_BYTES = 64;

  private final PartitionImage image;
  private final ExportRequest request;
  private final int maxBytes;
  private final RunBuilder runs;
  private final ChunkCursor chunks;
  private final ExportResult.Builder result = ExportResult.newBuilder();
  private final RecordCounter streamRecords = new RecordCounter();
  private final List<Block> blocks = new ArrayList<>();
  private final List<ExportPosition> coverageEnds = new ArrayList<>();

  // The open block of streams or keys, or the open run of records.
  private final Block.Builder block = Block.newBuilder();
  private int blockBytes;

  /** For each archived object, the end of the last record that this object has from it. */
  private final Map<ArchivedObject, Integer> archivedEnds = new HashMap<>();

  private int archiveReadCount;
  private int coverageIndex;
  private long objectBytes;
  private long scanCost;

  ObjectBuilder(
      PartitionImage image,
      ExportRequest request,
      int maxBytes,
      ExportReader reader,
      ClusterIdentity cluster) {
    this.image = image;
    this.request = request;
    this.maxBytes = maxBytes;
    chunks = new ChunkCursor(image.checkpoint, image.summary.getPartitionId());
    runs =
        new RunBuilder(
            reader,
            cluster,
            (name, offset) -> {
              throw new CorruptionException(
                  "offset %d of stream \"%s\" is damaged".formatted(offset, name));
            });
  }

  /** Returns the jobs that read the records. */
  List<Runnable> layOutObject() {
    if (request.getCoverageCount() == 0) {
      throw new MalformedFrameException("an export needs at least one covered range");
    }
    request
        .getCoverageList()
        .forEach(range -> coverageEnds.add(ExportPosition.decode(range.getEndPosition())));
    switch (request.getKind()) {
      case OBJECT_KIND_STREAMS, OBJECT_KIND_RECORDS -> {
        ExportPosition start = ExportPosition.decode(request.getStartPosition());
        image.scanStreams(start.stream(), (name, value) -> visitStream(name, value, start));
      }
      case OBJECT_KIND_KEYS -> addKeys();
      case UNRECOGNIZED ->
          throw new MalformedFrameException("unknown object kind " + request.getKindValue());
    }
    endBlock();
    return runs.takeLogReads();
  }

  RunBuilder getRuns() {
    return runs;
  }

  /** Returns null if there is nothing to store. */
  ArchiveFormat.@Nullable EncodedObject encodeObject() {
    ObjectSummary.Builder summary = image.summary.toBuilder();
    if (request.getKind() == ObjectKind.OBJECT_KIND_RECORDS) {
      summary
          .setPreviousName(request.getPreviousName())
          .setEndPosition(result.getNextPosition())
          .setRecordBytes(runs.getRecordBytes());
    }
    ArchiveFormat.EncodedObject object =
        blocks.isEmpty() ? null : ArchiveFormat.encodeObject(summary.build(), blocks);
    blocks.clear();
    return object;
  }

  /** Returns the result of a plan, after the layout. */
  ExportResult.Builder getPlan() {
    return result.setIsPlannedObjectEmpty(objectBytes == 0);
  }

  /** Returns the result without the object. */
  ExportResult.Builder getResult() {
    return result.setTotals(streamRecords.getTotals());
  }

  private boolean isFull() {
    return objectBytes >= maxBytes
        || scanCost >= MAX_SCAN_COST
        || archiveReadCount >= MAX_ARCHIVE_READ_COUNT;
  }

  private boolean visitStream(StreamName name, StreamValue value, ExportPosition start) {
    // Objects that share no stream can be restored at the same time.
    if (isFull() || objectBytes > maxBytes - maxBytes / 4) {
      return stopAt(name, 0);
    }
    scanCost += STREAM_SCAN_COST;
    if (request.getKind() == ObjectKind.OBJECT_KIND_STREAMS) {
      addStream(name, value);
      return true;
    }
    long minOffset = Arrays.equals(name.getBytes(), start.stream()) ? start.offset() : 0;
    boolean isComplete =
        image.scanRecords(
            chunks, name, value, minOffset, (chunk, offset) -> visitRecord(name, chunk, offset));
    endBlock();
    return isComplete;
  }

  private boolean stopAt(StreamName name, long offset) {
    result.setNextPosition(new ExportPosition(name.getBytes(), offset).encode());
    return false;
  }

  private void addStream(StreamName name, StreamValue value) {
    long nameHash = Names.hashName(name.getBytes());
    image.scanRecords(
        chunks,
        name,
        value,
        0,
        (chunk, offset) -> {
          scanCost++;
          streamRecords.addRecord(
              nameHash, offset, chunk.getTimestamp(offset), chunk.getLength(offset));
          if (!isCovered(name, chunk, offset)) {
            result.setUncoveredBytes(result.getUncoveredBytes() + chunk.getLength(offset));
          }
          return true;
        });
    StreamEntry entry = StreamEntries.createEntry(name, value);
    result.setStreamCount(result.getStreamCount() + 1);
    block.addStreams(entry);
    countBytes(entry.getSerializedSize());
  }

  private boolean visitRecord(StreamName name, IndexChunk chunk, long offset) {
    if (isFull()) {
      return stopAt(name, offset);
    }
    scanCost++;
    if (!isCovered(name, chunk, offset)) {
      if (blockBytes == 0) {
        objectBytes += 2L * name.getBytes().length;
      }
      if (chunk.isArchived()) {
        countArchiveRead(chunk, offset);
      }
      if (!request.getIsPlan()) {
        runs.addRecord(name, chunk, offset);
      }
      countBytes(chunk.getLength(offset));
    }
    return true;
  }

  private void countArchiveRead(IndexChunk chunk, long offset) {
    int start = chunk.getObjectPosition(offset);
    Integer previousEnd = archivedEnds.put(chunk.getObject(), start + chunk.getLength(offset));
    if (previousEnd == null || start - previousEnd > ArchivedRecordBatch.MAX_GAP_BYTES) {
      archiveReadCount++;
    }
  }

  /** The records must come in the order of their positions. */
  private boolean isCovered(StreamName name, IndexChunk chunk, long offset) {
    while (coverageIndex < coverageEnds.size() - 1
        && !coverageEnds.get(coverageIndex).isAbove(name, offset)) {
      coverageIndex++;
    }
    return chunk.getTimestamp(offset) <= request.getCoverage(coverageIndex).getTimestamp();
  }

  /** A position is the index of the next of the later keys, and then the store's next key. */
  private void addKeys() {
    ByteBuf start = Unpooled.wrappedBuffer(request.getStartPosition().asReadOnlyByteBuffer());
    int laterIndex = start.isReadable() ? Wire.readVarintAsInt(start) : 0;
    byte[] nextKey =
        laterIndex > 0
            ? null
            : new KeyScan(image.checkpoint, this::addKey, this::isFull)
                .visitKeys(
                    image.summary.getPartitionId(),
                    request.getCoverage(0).getTimestamp(),
                    ByteBufUtil.getBytes(start));
    // An index of 0 would start the scan of the store again.
    while (nextKey == null
        && laterIndex < image.laterKeys.size()
        && (laterIndex == 0 || !isFull())) {
      ChangeLog.Key key = image.laterKeys.get(laterIndex++);
      addKey(key.scopedName(), key.result());
    }
    if (nextKey != null || laterIndex < image.laterKeys.size()) {
      ByteBuf next = Unpooled.buffer();
      Wire.writeVarint(next, laterIndex);
      result.setNextPosition(
          ByteString.copyFrom((nextKey == null ? next : next.writeBytes(nextKey)).nioBuffer()));
    }
  }

  private void addKey(byte[] scopedName, KeyResult original) {
    scanCost++;
    if (original.timestamp() > request.getCoverage(0).getTimestamp() && image.ownsKey(scopedName)) {
      KeyEntry.Builder key =
          KeyEntry.newBuilder()
              .setScopedName(ByteString.copyFrom(scopedName))
              .setTimestamp(original.timestamp())
              .setContentDigest(original.contentDigest());
      if (!image.recoveries.mayBePartlyLost(original)) {
        Arrays.stream(original.offsets()).forEach(key::addOffsets);
      }
      KeyEntry entry = key.build();
      block.addKeys(entry);
      countBytes(entry.getSerializedSize());
    }
  }

  private void countBytes(int bytes) {
    objectBytes += bytes + RECORD_OVERHEAD_BYTES;
    blockBytes += bytes;
    if (blockBytes >= ArchiveFormat.TARGET_BLOCK_BYTES) {
      endBlock();
    }
  }

  private void endBlock() {
    if (runs.getRunRecordCount() > 0) {
      block.setRecords(runs.endRun());
    }
    if (blockBytes > 0) {
      blocks.add(block.build());
      block.clear();
      blockBytes = 0;
    }
  }
}
