package io.tandemlog.server.partition.snapshot;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.index.FirstOffsetReader;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordBatch;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Turns a partition's checkpoint into values, and items of log data, that hold no position of this
 * node's log.
 */
public final class PartitionExporter implements StateMachine.SnapshotExporter {
  /** {@code name first_offset count:u32}, then {@code timestamp:i64 stored_record:bytes} each. */
  static final int RECORDS_ITEM = 2;

  /** {@code ordinal payload:bytes} of an unpublished transaction. */
  static final int PAYLOAD_ITEM = 3;

  private final int partitionId;
  private final KeyValueReader store;

  private final ExportReader reader;
  private final RecordBatch batch;
  private final ArrayDeque<PayloadLocation> payloads;

  /** The scans that remain. The first continues at {@code nextKey}, if that is set. */
  private final ArrayDeque<ExportScan> scans;

  private byte @Nullable [] nextKey;
  private FirstOffsetReader firstOffsets;

  /** The offset to resume at, inside the index chunk that {@code nextKey} names. */
  private long resumeOffset;

  /** Blocks. */
  public PartitionExporter(
      int partitionId,
      KeyValueReader store,
      KeyValueReader currentStore,
      SharedLog log,
      DamageListener damageListener) {

    this.partitionId = partitionId;
    this.store = store;
    reader = new ExportReader(partitionId, currentStore, log, damageListener);
    batch = new RecordBatch(log);
    payloads = new ArrayDeque<>(PayloadLocation.load(store, partitionId));
    firstOffsets = new FirstOffsetReader(store, partitionId);
    scans = new ArrayDeque<>(ExportScan.listScans(store, partitionId));
  }

  @Override
  public boolean exportPart(SnapshotPart part) {
    while (!part.isFull() && !scans.isEmpty()) {
      continueScan(scans.element(), part);
    }
    batch.takeJobs().forEach(part::deferRead);
    while (!part.isFull() && !payloads.isEmpty()) {
      exportPayload(payloads.remove(), part);
    }
    if (part.isFull()) {
      return true;
    }
    byte[] stateKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STATE_TABLE);
    byte[] state = store.get(stateKey);
    if (state != null) {
      part.addValue(stateKey, state);
    }
    return false;
  }

  private void continueScan(ExportScan scan, SnapshotPart part) {
    store.scan(
        nextKey != null ? nextKey : scan.startKey(),
        scan.endKey(),
        (key, value) -> exportEntry(scan, key, value, part));
    if (!part.isFull()) {
      scans.remove();
      nextKey = null;
      firstOffsets = new FirstOffsetReader(store, partitionId);
    }
  }

  private boolean exportEntry(ExportScan scan, byte[] key, byte[] value, SnapshotPart part) {
    boolean isComplete = true;
    if (PartitionKeys.getTable(key) == PartitionKeys.CHUNK_TABLE) {
      if (!scan.coversChunk(value)) {
        return true;
      }
      IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
      StreamName name = PartitionKeys.getChunkStream(key);
      if (!chunk.isArchived()) {
        isComplete = exportRecords(name, chunk, part);
      } else if (firstOffsets.readFirstOffset(name) < chunk.getEndOffset()) {
        part.addValue(key, value);
      }
    } else {
      part.addValue(key, value);
    }
    nextKey = isComplete ? StoreKeys.getSuccessor(key) : key;
    return !part.isFull();
  }

  /** Exports the chunk's untrimmed records until the part is full. Returns whether all fit. */
  private boolean exportRecords(StreamName name, IndexChunk chunk, SnapshotPart part) {
    ByteBuf output = part.getLogData();
    long trimmedOffset = firstOffsets.readFirstOffset(name);
    long startOffset = Math.max(chunk.getFirstOffset(), Math.max(trimmedOffset, resumeOffset));
    resumeOffset = 0;
    if (startOffset >= chunk.getEndOffset()) {
      return true;
    }
    name.writeName(output.writeByte(RECORDS_ITEM));
    Wire.writeVarint(output, startOffset);
    int countIndex = output.writerIndex();
    output.writeInt(0);
    long offset = startOffset;
    do {
      addRecord(name, chunk.getLocation(offset), chunk.getTimestamp(offset), part);
    } while (++offset < chunk.getEndOffset() && !part.isFull());
    output.setInt(countIndex, (int) (offset - startOffset));
    resumeOffset = offset < chunk.getEndOffset() ? offset : 0;
    return offset == chunk.getEndOffset();
  }

  private void addRecord(
      StreamName name, RecordLocation location, long timestamp, SnapshotPart part) {
    ByteBuf output = part.getLogData();
    int length = location.length();
    Wire.writeVarint(output.writeLong(timestamp), length);
    int recordIndex = output.writerIndex();
    Wire.reserveBytes(output, length).ensureWritable(length).writerIndex(recordIndex + length);
    reader.addRecord(
        batch,
        name,
        location,
        timestamp,
        record -> {
          if (record != null) {
            output.setBytes(recordIndex, record);
          } else {
            part.reportDamage(
                "offset " + location.offset() + " of stream \"" + name + "\" is damaged");
            // The receiver's index takes this checksum, so a later copy can repair the record.
            output.setZero(recordIndex, length).setInt(recordIndex, location.checksum());
          }
        });
  }

  private void exportPayload(PayloadLocation payload, SnapshotPart part) {
    ByteBuf output = part.getLogData();
    Wire.writeVarint(output.writeByte(PAYLOAD_ITEM), payload.ordinal());
    Wire.writeVarint(output, payload.length());
    int payloadIndex = output.writerIndex();
    if (!payload.readPayload(reader.log(), output, /* isUncached= */ false)) {
      reader.checkNotReleased(payload.position());
      part.reportDamage("the payload at position " + payload.position() + " is damaged");
      output.writerIndex(payloadIndex).writeZero(payload.length());
    }
  }
}
