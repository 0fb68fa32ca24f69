package io.tandemlog.server.partition.snapshot;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.DamageListener;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.LogReleasedException;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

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

  /** Unlike {@link #store}, it has the positions of the records that were moved since. */
  private final KeyValueReader currentStore;

  private final SharedLog log;
  private final DamageListener damageListener;
  private final ArrayDeque<PayloadLocation> payloads;
  private final byte[] endKey;
  private byte[] nextKey;

  /** The offset to resume at, inside the index chunk that {@code nextKey} names. */
  private long resumeOffset;

  public PartitionExporter(
      int partitionId,
      KeyValueReader store,
      KeyValueReader currentStore,
      SharedLog log,
      DamageListener damageListener) {
    this.currentStore = currentStore;
    this.partitionId = partitionId;
    this.store = store;
    this.log = log;
    this.damageListener = damageListener;
    payloads = new ArrayDeque<>(PayloadLocation.load(store, partitionId));
    nextKey = StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE);
    endKey = StoreKeys.getTableStart(partitionId, PartitionKeys.END_TABLE);
  }

  @Override
  public boolean exportPart(SnapshotPart part) {
    store.scan(nextKey, endKey, (key, value) -> exportEntry(key, value, part));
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

  private boolean exportEntry(byte[] key, byte[] value, SnapshotPart part) {
    boolean isComplete = true;
    if (PartitionKeys.getTable(key) == PartitionKeys.CHUNK_TABLE) {
      IndexChunk chunk = IndexChunk.decode(PartitionKeys.getChunkEndOffset(key), value);
      isComplete = exportRecords(PartitionKeys.getChunkStream(key), chunk, part);
    } else {
      part.addValue(key, value);
    }
    nextKey = isComplete ? StoreKeys.getSuccessor(key) : key;
    return !part.isFull();
  }

  /** Exports the chunk's untrimmed records until the part is full. Returns whether all fit. */
  private boolean exportRecords(StreamName name, IndexChunk chunk, SnapshotPart part) {
    ByteBuf output = part.getLogData();
    long trimmedOffset = PartitionKeys.readFirstOffset(store, partitionId, name);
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
      int length = chunk.getLength(offset);
      Wire.writeVarint(output.writeLong(chunk.getTimestamp(offset)), length);
      long recordOffset = offset;
      int recordIndex = output.writerIndex();
      Wire.reserveBytes(output, length).ensureWritable(length).writerIndex(recordIndex + length);
      part.deferRead(
          () ->
              readRecord(
                  name, chunk, recordOffset, output.slice(recordIndex, length).clear(), part));
    } while (++offset < chunk.getEndOffset() && !part.isFull());
    output.setInt(countIndex, (int) (offset - startOffset));
    resumeOffset = offset < chunk.getEndOffset() ? offset : 0;
    return offset == chunk.getEndOffset();
  }

  private void readRecord(
      StreamName name, IndexChunk chunk, long offset, ByteBuf output, SnapshotPart part) {
    RecordLocation location = chunk.getLocation(offset);
    if (!location.readRecord(log, output)
        && !readMovedRecord(name, chunk, offset, output.clear())) {
      checkNotReleased(location.position());
      damageListener.onDamagedRecord(partitionId, name, location);
      part.reportDamage("offset " + offset + " of stream \"" + name + "\" is damaged");
      // The receiver's index takes this checksum, so a copy that turns up later can repair it.
      output.setZero(0, location.length()).setInt(0, location.checksum());
    }
  }

  /** Otherwise the cleaner of a full disk would end every export that takes longer than a run. */
  private boolean readMovedRecord(StreamName name, IndexChunk chunk, long offset, ByteBuf output) {
    RecordLocation location = chunk.getLocation(offset);
    List<IndexChunk> found = new ArrayList<>();
    PartitionKeys.scanChunks(
        currentStore, partitionId, name, offset, current -> !found.add(current));
    return found.stream()
        .anyMatch(
            current ->
                offset >= current.getFirstOffset()
                    && current.getTimestamp(offset) == chunk.getTimestamp(offset)
                    && current.getLength(offset) == location.length()
                    && current.getPosition(offset) != location.position()
                    && current.getLocation(offset).readRecord(log, output)
                    && location.matchesRecord(output));
  }

  private void checkNotReleased(long position) {
    if (log.isReleased(position)) {
      throw new LogReleasedException(position);
    }
  }

  private void exportPayload(PayloadLocation payload, SnapshotPart part) {
    ByteBuf output = part.getLogData();
    Wire.writeVarint(output.writeByte(PAYLOAD_ITEM), payload.ordinal());
    Wire.writeVarint(output, payload.length());
    int payloadIndex = output.writerIndex();
    if (!payload.readPayload(log, output, /* isUncached= */ false)) {
      checkNotReleased(payload.position());
      part.reportDamage("the payload at position " + payload.position() + " is damaged");
      output.writerIndex(payloadIndex).writeZero(payload.length());
    }
  }
}
