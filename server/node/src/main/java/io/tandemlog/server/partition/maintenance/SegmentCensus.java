package io.tandemlog.server.partition.maintenance;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.server.partition.snapshot.PartitionImporter;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.LogRanges;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge.Exemption;
import io.tandemlog.storage.Verifier;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the bytes of all records in the segments below a position, whether or not the index lists
 * them. A segment holds a deleted record, or a copy that could become one unnoticed, exactly if its
 * count differs from that of the index. Each segment is read once, and again after a part of it was
 * released. One worker at a time calls the methods, which block.
 */
final class SegmentCensus {
  /** Differs from every count of the index. */
  private static final long UNKNOWN_BYTES = -1;

  private static final int BYTES_PER_JOB = 2 << 20;

  private final SharedLog log;
  private final KeyValueStore store;
  private final int segmentBytes;
  private final long endPosition;
  private final LogRanges storedRanges;
  private final Long2LongOpenHashMap recordBytes = new Long2LongOpenHashMap();
  private final ArrayDeque<Long> uncountedSegments = new ArrayDeque<>();
  private @Nullable RecordCounter counter;
  private int readSegmentCount;

  /** {@code endPosition} is the start of a segment. */
  SegmentCensus(SharedLog log, KeyValueStore store, long endPosition) {
    this.log = log;
    this.store = store;
    this.endPosition = endPosition;
    segmentBytes = log.getSegmentBytes();
    storedRanges = LogRanges.copyOf(log.listStoredRanges());
    recordBytes.defaultReturnValue(UNKNOWN_BYTES);
    loadCounts();
    listSegments().stream()
        .filter(segment -> !recordBytes.containsKey((long) segment))
        .filter(segment -> (segment + 1) * segmentBytes <= log.getSyncedPosition())
        .forEach(uncountedSegments::add);
  }

  /** Reads a part of the log, and returns whether one was left. */
  boolean countNextPart() {
    Long segment = uncountedSegments.peek();
    if (segment == null) {
      return false;
    }
    long start = segment * segmentBytes;
    if (counter == null) {
      counter = new RecordCounter(log.extendToBatches(start, start).start());
    }
    if (counter.countUpTo(start + segmentBytes)) {
      boolean isKnown = !counter.unreadableRanges.overlaps(start, start + segmentBytes);
      storeCount(segment, isKnown ? counter.bytes.getBytes(segment) : UNKNOWN_BYTES);
      uncountedSegments.remove();
      readSegmentCount++;
      if (!Long.valueOf(segment + 1).equals(uncountedSegments.peek())) {
        counter = null;
      }
    }
    return true;
  }

  int getReadSegmentCount() {
    return readSegmentCount;
  }

  /** Returns the segments that have other records than those in {@code liveBytes}. */
  List<Long> listSegmentsToErase(SegmentBytes liveBytes) {
    return listSegments().stream()
        .filter(segment -> recordBytes.get((long) segment) != liveBytes.getBytes(segment))
        .toList();
  }

  private List<Long> listSegments() {
    LogRanges ranges = LogRanges.copyOf(log.listStoredRanges());
    ranges.removeRange(endPosition, Long.MAX_VALUE);
    return LogUsage.listSegments(ranges.listRanges(), segmentBytes);
  }

  private void loadCounts() {
    List<byte[]> outdatedKeys = new ArrayList<>();
    store.scan(
        getKey(0),
        getKey(Long.MAX_VALUE),
        (key, value) -> {
          long segment = ByteBuffer.wrap(key).getLong(StoreKeys.PREFIX_BYTES);
          ByteBuffer input = ByteBuffer.wrap(value);
          if (input.getLong() == countStoredBytes(segment)) {
            recordBytes.put(segment, input.getLong());
          } else {
            outdatedKeys.add(key);
          }
          return true;
        });
    store.write(Exemption.REPLACEMENT, batch -> outdatedKeys.forEach(batch::delete));
  }

  private void storeCount(long segment, long byteCount) {
    recordBytes.put(segment, byteCount);
    byte[] value =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(countStoredBytes(segment))
            .putLong(byteCount)
            .array();
    store.write(Exemption.FIXED_SIZE, batch -> batch.put(getKey(segment), value));
  }

  private long countStoredBytes(long segment) {
    return storedRanges.countBytes(segment * segmentBytes, (segment + 1) * segmentBytes);
  }

  private static byte[] getKey(long segment) {
    return StoreKeys.allocateKey(StoreKeys.NODE_GROUP, StoreKeys.CENSUS_TABLE, Long.BYTES)
        .putLong(segment)
        .array();
  }

  /** One scan of the log, which serves adjacent segments. */
  private final class RecordCounter implements SharedLog.RecordVisitor {
    final SegmentBytes bytes = new SegmentBytes(segmentBytes);
    final LogRanges unreadableRanges = new LogRanges();
    private final Verifier scan;
    private long visitedPosition;

    RecordCounter(long startPosition) {
      scan = log.openScan(startPosition, this);
    }

    /**
     * Reads a part, and returns whether every record that starts below {@code position} is counted.
     */
    boolean countUpTo(long position) {
      for (long readBytes = 0; visitedPosition < position && scan.getRemainingBytes() > 0; ) {
        if (readBytes >= BYTES_PER_JOB) {
          return false;
        }
        readBytes += scan.verifyNextPart();
      }
      return true;
    }

    @Override
    public void visitRecord(long position, ByteBuf record) {
      visitedPosition = position;
      int type = record.getUnsignedByte(0);
      if (type == RecordType.COMMAND) {
        EntryRecord entry = EntryRecord.parse(record);
        addRecords(
            position, record.readerIndex(entry.operationsOffset() + entry.operationsLength()));
      } else if (type == RecordType.RECORD_COPY) {
        addRecords(position, record.skipBytes(1));
      } else if (type == RecordType.SNAPSHOT_DATA || type == RecordType.DAMAGED_SNAPSHOT_DATA) {
        Wire.readVarint(record.skipBytes(1));
        PartitionImporter.readItems(
            record,
            position + record.readerIndex(),
            (_, chunk) -> bytes.addChunk(chunk, 1),
            payload ->
                addRecords(
                    payload.position(),
                    record.slice((int) (payload.position() - position), payload.length())));
      }
    }

    @Override
    public void visitDamage(long start, long end) {
      visitedPosition = start;
      unreadableRanges.addRange(start, end);
    }

    /** Adds the readable bytes of {@code records}, whose index 0 is at {@code position}. */
    private void addRecords(long position, ByteBuf records) {
      if (!StoredRecord.visitRecords(
          records, (index, length) -> bytes.addRecord(position + index, length, 1))) {
        visitDamage(position, position + records.writerIndex());
      }
    }
  }
}
