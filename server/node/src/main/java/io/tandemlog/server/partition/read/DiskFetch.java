package io.tandemlog.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.ClusterIdentity;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.schema.ArchivedObject;
import io.tandemlog.server.partition.index.ArchivedRecordBatch;
import io.tandemlog.server.partition.index.ChunkReader;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.LocationRefresher;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A fetch whose index entries or records are not in memory. One worker finds its records and
 * divides them into parts, which different workers may read at the same time.
 */
final class DiskFetch {
  /** Scattered records cost one read each, so this bounds the time that one part takes. */
  private static final int MAX_PART_RECORDS = 128;

  /** Each may cost a request to the store. They run at the same time. */
  private static final int MAX_ARCHIVED_CHUNKS = 8;

  final Fetch request;
  private final List<Part> parts = new ArrayList<>();
  private long plannedEndOffset;
  private int plannedBytes;

  /** Either all planned records are archived, or none is. */
  private int archivedChunkCount;

  /** The header of the record that exceeded {@code maxBytes}, if one did. */
  private ByteBuf excessHeader = Unpooled.EMPTY_BUFFER;

  /** Consecutive records of one index chunk. */
  final class Part {
    private final IndexChunk chunk;
    private final long firstOffset;
    private final long endOffset;
    private final int recordBytes;
    private long nextOffset;
    private ByteBuf records = Unpooled.EMPTY_BUFFER;
    private @Nullable RecordLocation damagedRecord;
    private boolean isChunkOutdated;

    private Part(IndexChunk chunk, long firstOffset, long endOffset, int recordBytes) {
      this.chunk = chunk;
      this.firstOffset = firstOffset;
      this.endOffset = endOffset;
      this.recordBytes = recordBytes;
      nextOffset = firstOffset;
    }

    /** Reads up to the first record that is damaged or freed. Blocks. */
    Part readRecords(SharedLog log, KeyValueReader store) {
      allocateRecords();
      ChunkReader reader = new ChunkReader(log, chunk, endOffset, Integer.MAX_VALUE);
      for (; nextOffset < endOffset; nextOffset++) {
        int startIndex = records.writerIndex();
        Fetch.writeRecordHeader(records, chunk, nextOffset);
        int recordIndex = records.writerIndex();
        if (!(isChunkOutdated && readRecordIfMoved(log, store, recordIndex))
            && !chunk.getLocation(nextOffset).readRecordIfEqual(log, request.checksum, records)
            && !reader.readRecord(nextOffset, records)
            && !readMovedRecord(log, store, recordIndex)) {
          records.writerIndex(startIndex);
          break;
        }
      }
      return this;
    }

    private void allocateRecords() {
      // A pooled buffer would leave a cache and a chunk of direct memory with each reader thread.
      int maxHeaderBytes = Long.BYTES + Integer.BYTES;
      records = Unpooled.buffer(recordBytes + maxHeaderBytes * (int) (endOffset - nextOffset));
    }

    private void addArchivedRecords(ArchivedRecordBatch batch) {
      allocateRecords();
      for (long offset = nextOffset; offset < endOffset; offset++) {
        batch.addRecord(chunk, offset, this::appendArchivedRecord);
      }
    }

    private void appendArchivedRecord(@Nullable ByteBuf record) {
      if (record == null) {
        damagedRecord = chunk.getLocation(nextOffset);
      } else if (damagedRecord == null) {
        Fetch.writeRecordHeader(records, chunk, nextOffset++);
        records.writeBytes(record);
      }
    }

    /**
     * A failed read of a record without a checksum searches its whole frame. So once one record has
     * moved, the later ones are looked up first.
     */
    private boolean readRecordIfMoved(SharedLog log, KeyValueReader store, int recordIndex) {
      boolean isRead =
          !chunk.getLocation(nextOffset).hasChecksum() && readMovedRecord(log, store, recordIndex);
      damagedRecord = null;
      if (!isRead) {
        records.writerIndex(recordIndex);
      }
      return isRead;
    }

    private boolean readMovedRecord(SharedLog log, KeyValueReader store, int recordIndex) {
      LocationRefresher refresher =
          new LocationRefresher(store, log, request.responder.partitionId());
      RecordLocation failed = chunk.getLocation(nextOffset);
      while (true) {
        RecordLocation current =
            refresher.refreshLocation(request.name, failed, chunk.getTimestamp(nextOffset));
        if (current == null || current.position() == failed.position()) {
          damagedRecord = current;
          return false;
        }
        if (current.readRecord(log, records.writerIndex(recordIndex))) {
          isChunkOutdated = true;
          return true;
        }
        failed = current;
      }
    }

    private boolean isComplete() {
      return nextOffset == endOffset;
    }
  }

  DiskFetch(Fetch request) {
    this.request = request;
    plannedEndOffset = request.offset;
  }

  /**
   * Plans parts that hold at most the request's {@code maxBytes}, and returns those in the log.
   * Blocks.
   */
  List<Part> planParts(KeyValueReader store) {
    if (request.offset < request.recent.getFirstOffset()) {
      int partitionId = request.responder.partitionId();
      PartitionKeys.scanChunks(store, partitionId, request.name, request.offset, this::planChunk);
    }
    planChunk(request.recent);
    return isArchived() ? List.of() : parts;
  }

  boolean isArchived() {
    return archivedChunkCount > 0;
  }

  /** Returns the objects of an archived fetch, in the order of their first records. */
  List<ArchivedObject> listObjects() {
    return parts.stream().map(part -> part.chunk.getObject()).distinct().toList();
  }

  /** Returns the position of the first record in the first of {@link #listObjects}. */
  int getFirstObjectPosition() {
    return parts.getFirst().chunk.getObjectPosition(parts.getFirst().firstOffset);
  }

  /** Returns the requests that fill the archived parts, up to a damaged record in each. */
  List<ArchivedRecordBatch.Read> listArchiveReads(ClusterIdentity cluster) {
    ArchivedRecordBatch batch = new ArchivedRecordBatch(cluster);
    parts.forEach(part -> part.addArchivedRecords(batch));
    return batch.listReads();
  }

  /**
   * Removes the parts from the first one in an object that matches {@code isExcluded}, and returns
   * them as a fetch of their own.
   */
  DiskFetch splitAtObject(Predicate<ArchivedObject> isExcluded) {
    DiskFetch rest = new DiskFetch(request);
    int keptCount =
        (int) parts.stream().takeWhile(part -> !isExcluded.test(part.chunk.getObject())).count();
    if (keptCount < parts.size()) {
      rest.replaceParts(parts.subList(keptCount, parts.size()));
      replaceParts(parts.subList(0, keptCount));
    }
    return rest;
  }

  /**
   * Replaces the planned parts by those of {@code earlier}, which starts with the same record and
   * has been read, as far as they fit this request. Returns false if none does.
   */
  boolean adoptParts(DiskFetch earlier) {
    List<Part> adopted =
        earlier.parts.stream().takeWhile(part -> part.endOffset <= plannedEndOffset).toList();
    if (!adopted.isEmpty()) {
      replaceParts(adopted);
    }
    return !adopted.isEmpty();
  }

  private void replaceParts(List<Part> newParts) {
    List<Part> copy = List.copyOf(newParts);
    parts.clear();
    parts.addAll(copy);
    plannedBytes = parts.stream().mapToInt(part -> part.recordBytes).sum();
    excessHeader = Unpooled.EMPTY_BUFFER;
  }

  /** Returns the size of the records that the result will have, unless one is damaged. */
  int getPlannedBytes() {
    return plannedBytes;
  }

  /** Returns the first record that could not be read, unless the cleaner has freed it. */
  @Nullable RecordLocation findDamagedRecord() {
    for (Part part : parts) {
      if (!part.isComplete()) {
        return part.damagedRecord;
      }
    }
    return null;
  }

  boolean hasResult() {
    return parts.isEmpty() ? excessHeader.isReadable() : parts.getFirst().records.isReadable();
  }

  void writeResult(ByteBuf output) {
    request.writeHeader(output);
    Wire.reserveBytes(output, parts.stream().mapToInt(part -> part.records.readableBytes()).sum());
    for (Part part : parts) {
      output.writeBytes(part.records);
      if (!part.isComplete()) {
        return;
      }
    }
    output.writeBytes(excessHeader);
  }

  /** Adds the chunk's records that follow the planned ones. Returns whether more are needed. */
  private boolean planChunk(IndexChunk chunk) {
    if (plannedEndOffset < chunk.getFirstOffset()
        || excessHeader.isReadable()
        || (!parts.isEmpty() && chunk.isArchived() != isArchived())
        || archivedChunkCount == MAX_ARCHIVED_CHUNKS) {
      return false;
    }
    archivedChunkCount += chunk.isArchived() ? 1 : 0;
    long endOffset = Math.min(request.getEndOffset(), chunk.getEndOffset());
    while (plannedEndOffset < endOffset && !excessHeader.isReadable()) {
      planPart(chunk, Math.min(endOffset, plannedEndOffset + MAX_PART_RECORDS));
    }
    return plannedEndOffset < request.getEndOffset() && !excessHeader.isReadable();
  }

  private void planPart(IndexChunk chunk, long maxEndOffset) {
    long firstOffset = plannedEndOffset;
    int bytesBefore = plannedBytes;
    while (plannedEndOffset < maxEndOffset
        && plannedBytes + chunk.getLength(plannedEndOffset) <= request.maxBytes) {
      plannedBytes += chunk.getLength(plannedEndOffset++);
    }
    if (plannedEndOffset > firstOffset) {
      parts.add(new Part(chunk, firstOffset, plannedEndOffset, plannedBytes - bytesBefore));
    }
    if (plannedEndOffset < maxEndOffset) {
      excessHeader = Unpooled.buffer(2 * Long.BYTES);
      Fetch.writeRecordHeader(excessHeader, chunk, plannedEndOffset);
    }
  }
}
