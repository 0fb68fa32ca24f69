package io.tandemlog.server.partition.read;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.messages.RequestResponder;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.state.StreamCache;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One page of a partition's streams that have records and are not deleted. */
public final class StreamListing {
  private final int partitionId;
  private final byte[] startName;
  private final byte[] endName;
  private final int limit;
  private final NavigableMap<byte[], StreamState> page = new TreeMap<>(Arrays::compareUnsigned);

  public StreamListing(int partitionId, ByteBuf request) {
    this.partitionId = partitionId;
    startName = Wire.readBytes(request);
    endName = Wire.readBytes(request);
    limit = Wire.readVarintAsInt(request);
  }

  /** Answers from the streams that changed in memory, over those in the store. */
  public void serve(LoopContext context, StreamCache streams, RequestResponder responder) {
    streams.forEachChanged(
        stream -> {
          if (Arrays.compareUnsigned(stream.getBytes(), startName) >= 0
              && Arrays.compareUnsigned(stream.getBytes(), endName) < 0) {
            page.put(stream.getBytes(), stream.getState());
          }
        });
    context
        .loop()
        .runBlocking(
            NodeLoop.WorkClass.READ,
            () -> mergeStored(context.store()),
            entries ->
                responder.sendLargeResult(Lane.BULK, output -> writeEntries(output, entries)));
  }

  private List<Map.Entry<byte[], StreamState>> mergeStored(KeyValueReader store) {
    int[] storedCount = {0};
    store.scan(
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, startName),
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, endName),
        (key, value) -> {
          StreamState state = StreamState.read(Unpooled.wrappedBuffer(value));
          if (isListed(state) && page.putIfAbsent(PartitionKeys.getSuffix(key), state) == null) {
            storedCount[0]++;
          }
          return storedCount[0] < limit;
        });
    return page.entrySet().stream()
        .filter(entry -> isListed(entry.getValue()))
        .limit(limit)
        .toList();
  }

  private static boolean isListed(StreamState state) {
    return state.nextOffset() > 0 && !state.isDeleted();
  }

  private static void writeEntries(ByteBuf output, List<Map.Entry<byte[], StreamState>> entries) {
    Wire.writeVarint(output, entries.size());
    for (Map.Entry<byte[], StreamState> entry : entries) {
      Wire.writeBytes(output, entry.getKey());
      Wire.writeVarint(output, entry.getValue().firstOffset());
      Wire.writeVarint(output, entry.getValue().nextOffset());
    }
  }
}
