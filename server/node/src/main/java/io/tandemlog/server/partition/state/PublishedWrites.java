package io.tandemlog.server.partition.state;

import com.google.protobuf.ByteString;
import io.tandemlog.server.kernel.schema.LastRecord;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.operation.StreamWrite;
import io.tandemlog.server.messages.operation.WriteConditions;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the {@code PUBLISH} rows of an entry that is not applied. Such a row holds even if its
 * entry is never committed, because the next leader gives the same offset and timestamp.
 */
public final class PublishedWrites {
  private PublishedWrites() {}

  public static List<LastRecord> listWrites(byte[] operations) {
    List<LastRecord> writes = new ArrayList<>();
    for (RowCursor rows = new RowCursor(operations); rows.moveToNext(); ) {
      if (rows.getType() == Rows.PUBLISH) {
        writes.add(readWrite(rows.body));
      }
    }
    return writes;
  }

  private static LastRecord readWrite(ArrayReader input) {
    StreamWrite write = new StreamWrite();
    write.read(input);
    LastRecord.Builder result =
        LastRecord.newBuilder()
            .setStream(
                ByteString.copyFrom(input.getArray(), write.getNameIndex(), write.getNameLength()))
            .setTransactionOrdinal(input.readVarint());
    input.readVarint(); // The write's index.
    input.readVarint(); // Its index in the payload.
    long firstOffset = input.readVarint();
    long timestamp = input.readLong();
    result.setNextOffset(firstOffset + write.getRecordCount());
    WriteConditions conditions = write.getConditions();
    if (conditions != null && conditions.changesState()) {
      result.setActivityTimestamp(timestamp);
    }
    input.setIndex(write.getLengthsIndex());
    for (int index = 0; index < write.getRecordCount(); index++) {
      input.readVarintAsInt(); // The record's length.
      result
          .setOffset(firstOffset + index)
          .setTimestamp(timestamp)
          .setChecksum(StreamWrite.readChecksum(input, write.hasChecksums()));
    }
    return result.build();
  }
}
