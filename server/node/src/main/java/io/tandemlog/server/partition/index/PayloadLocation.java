package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StoredRecord;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.ArrayList;
import java.util.List;

/** Where the payload of an unpublished transaction is in this node's log. */
public record PayloadLocation(long ordinal, long position, int length) {
  public static List<PayloadLocation> load(KeyValueReader store, int partitionId) {
    byte[] value = store.get(StoreKeys.getTableStart(partitionId, PartitionKeys.PAYLOAD_TABLE));
    ByteBuf input = value == null ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(value);
    List<PayloadLocation> locations = new ArrayList<>();
    while (input.isReadable()) {
      locations.add(
          new PayloadLocation(
              Wire.readVarint(input), Wire.readVarint(input), Wire.readVarintAsInt(input)));
    }
    return locations;
  }

  /**
   * Appends the payload, and returns whether it is what was logged at {@code position}. Blocks.
   *
   * @param isUncached whether to read the disk even if the payload is in memory
   */
  public boolean readPayload(SharedLog log, ByteBuf output, boolean isUncached) {
    return length == 0
        || log.readVerified(position, length, output, isUncached, StoredRecord::areIntact);
  }

  public static void store(
      KeyValueStore.Batch batch, int partitionId, List<PayloadLocation> locations) {
    ByteBuf output = Unpooled.buffer();
    for (PayloadLocation location : locations) {
      Wire.writeVarint(output, location.ordinal);
      Wire.writeVarint(output, location.position);
      Wire.writeVarint(output, location.length);
    }
    batch.put(
        StoreKeys.getTableStart(partitionId, PartitionKeys.PAYLOAD_TABLE),
        ByteBufUtil.getBytes(output));
  }
}
