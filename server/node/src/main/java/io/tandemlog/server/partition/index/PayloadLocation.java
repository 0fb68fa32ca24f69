package io.tandemlog.server.partition.index;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.storage.KeyValueReader;
import io.tandemlog.storage.KeyValueStore;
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
