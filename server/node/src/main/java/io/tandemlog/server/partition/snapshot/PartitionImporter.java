package io.tandemlog.server.partition.snapshot;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.IndexChunk;
import io.tandemlog.server.partition.index.PayloadLocation;
import io.tandemlog.server.replication.StateMachine;
import io.tandemlog.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;

/** Stores the index entries for the records and payloads of a {@link PartitionExporter}. */
public final class PartitionImporter implements StateMachine.SnapshotImporter {
  private final int partitionId;
  private final List<PayloadLocation> payloads = new ArrayList<>();

  public PartitionImporter(int partitionId) {
    this.partitionId = partitionId;
  }

  @Override
  public void importLogData(ByteBuf data, long dataPosition, KeyValueStore.Batch batch) {
    ByteBuf input = data.slice();
    int earlierPayloadCount = payloads.size();
    while (input.isReadable()) {
      int itemType = input.readByte();
      switch (itemType) {
        case PartitionExporter.RECORDS_ITEM -> {
          StreamName name = StreamName.read(input);
          IndexChunk records = readRecords(input, dataPosition);
          records.store(batch, partitionId, name);
        }
        case PartitionExporter.PAYLOAD_ITEM -> {
          long ordinal = Wire.readVarint(input);
          int length = Wire.readLength(input);
          payloads.add(new PayloadLocation(ordinal, dataPosition + input.readerIndex(), length));
          input.skipBytes(length);
        }
        default -> throw new IllegalStateException("unknown snapshot item type " + itemType);
      }
    }
    if (payloads.size() > earlierPayloadCount) {
      PayloadLocation.store(batch, partitionId, payloads);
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
