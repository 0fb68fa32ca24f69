package io.tandemlog.server.partition.snapshot;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.partition.index.RecordLocation;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Stores the index entries for the records and payloads of a {@link PartitionExporter}. */
public final class PartitionImporter implements StateMachine.SnapshotImporter {
  private final int partitionId;
  private final List<PayloadLocation> payloads = new ArrayList<>();

  public PartitionImporter(int partitionId) {
    this.partitionId = partitionId;
  }

  @Override
  public void importLogData(ByteBuf data, long dataPosition, KeyValueStore.Batch batch) {
    int earlierPayloadCount = payloads.size();
    readItems(
        data,
        dataPosition,
        (name, records) -> records.store(batch, partitionId, name),
        payloads::add);
    if (payloads.size() > earlierPayloadCount) {
      PayloadLocation.store(batch, partitionId, payloads);
    }
  }

  @Override
  public void restoreRecords(ByteBuf data, KeyValueReader store, SharedLog log) {
    readItems(
        data,
        data.readerIndex(),
        (name, records) ->
            PartitionKeys.scanChunks(
                store,
                partitionId,
                name,
                records.getFirstOffset(),
                stored -> {
                  copyIntactRecords(stored, log, records, data);
                  return stored.getEndOffset() < records.getEndOffset();
                }),
        _ -> {});
  }

  /** The positions of {@code received} are indexes into {@code data}. */
  private static void copyIntactRecords(
      IndexChunk stored, SharedLog log, IndexChunk received, ByteBuf data) {
    long endOffset = Math.min(stored.getEndOffset(), received.getEndOffset());
    ByteBuf copy = Unpooled.buffer();
    for (long offset = Math.max(stored.getFirstOffset(), received.getFirstOffset());
        offset < endOffset;
        offset++) {
      RecordLocation location = received.getLocation(offset);
      ByteBuf record = data.slice((int) location.position(), location.length());
      if (!location.matchesRecord(record)
          && stored.getTimestamp(offset) == received.getTimestamp(offset)
          && stored.getLocation(offset).readRecord(log, copy.clear())
          && location.matchesRecord(copy)) {
        record.setBytes(0, copy);
      }
    }
  }

  /** Visits the items in the log data of one part, which starts at {@code dataPosition}. */
  public static void readItems(
      ByteBuf data,
      long dataPosition,
      BiConsumer<StreamName, IndexChunk> recordsVisitor,
      Consumer<PayloadLocation> payloadVisitor) {
    ByteBuf input = data.slice();
    while (input.isReadable()) {
      int itemType = input.readByte();
      switch (itemType) {
        case PartitionExporter.RECORDS_ITEM -> {
          StreamName name = StreamName.read(input);
          recordsVisitor.accept(name, readRecords(input, dataPosition));
        }
        case PartitionExporter.PAYLOAD_ITEM -> {
          long ordinal = Wire.readVarint(input);
          int length = Wire.readLength(input);
          payloadVisitor.accept(
              new PayloadLocation(ordinal, dataPosition + input.readerIndex(), length));
          input.skipBytes(length);
        }
        default -> throw new IllegalStateException("unknown snapshot item type " + itemType);
      }
    }
  }

  private static IndexChunk readRecords(ByteBuf input, long dataPosition) {
    IndexChunk records = new IndexChunk(Wire.readVarint(input), input.readInt());
    for (long offset = records.getFirstOffset(); offset < records.getEndOffset(); offset++) {
      long timestamp = input.readLong();
      int length = Wire.readLength(input);
      int checksum = input.getInt(input.readerIndex());
      records.set(offset, dataPosition + input.readerIndex(), length, checksum, timestamp);
      input.skipBytes(length);
    }
    return records;
  }
}
