package io.tandemlog.server.partition.read;

import io.tandemlog.protocol.StreamState;
import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.kernel.schema.StreamValue;
import io.tandemlog.server.messages.StreamMessages.ListEntry;
import io.tandemlog.server.messages.StreamMessages.ListRange;
import io.tandemlog.server.partition.index.PartitionKeys;
import io.tandemlog.server.partition.index.StreamValueCodec;
import io.tandemlog.server.partition.state.ChangedStreamView;
import io.tandemlog.server.partition.state.Stream;
import io.tandemlog.storage.KeyValueReader;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One page of a partition's streams that have records and are not deleted. */
public final class StreamListing {
  /** A name of the greatest length, with its state, its tree entry and its result. */
  private static final int ENTRY_HEAP_BYTES = 400;

  private final int partitionId;
  private final byte[] startName;
  private final int limit;
  private final NavigableMap<byte[], StreamState> page = new TreeMap<>(Arrays::compareUnsigned);

  /** Exclusive. It is lowered once the changed streams alone fill the page. */
  private byte[] endName;

  private byte[] nextChangedName;
  private int listedChangedCount;

  public StreamListing(int partitionId, ListRange range) {
    this.partitionId = partitionId;
    startName = range.startName();
    endName = range.endName();
    limit = range.limit();
    nextChangedName = startName;
  }

  long estimateHeapBytes() {
    return (long) limit * ENTRY_HEAP_BYTES;
  }

  /** Adds up to {@code maxCount} changed streams, and returns whether the page needs no more. */
  boolean addChanged(ChangedStreamView changed, int maxCount) {
    for (int i = 0; i < maxCount; i++) {
      Stream stream = changed.findCeiling(nextChangedName);
      if (stream == null || Arrays.compareUnsigned(stream.getBytes(), endName) >= 0) {
        return true;
      }
      StreamState state =
          new StreamState(
              stream.getFirstOffset(), stream.getNextOffset(), stream.isDeleted(), Map.of());
      page.put(stream.getBytes(), state);
      nextChangedName = StoreKeys.getSuccessor(stream.getBytes());
      if (isListed(state) && ++listedChangedCount == limit) {
        endName = nextChangedName;
        return true;
      }
    }
    return false;
  }

  /** Returns the page: the changed streams, over those in the store. Blocks. */
  List<ListEntry> mergeStored(KeyValueReader store) {
    int[] storedCount = {0};
    store.scan(
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, startName),
        PartitionKeys.getKey(partitionId, PartitionKeys.STREAM_TABLE, endName),
        (key, value) -> {
          StreamState state = decodeWithoutCursors(value);
          if (isListed(state) && page.putIfAbsent(PartitionKeys.getSuffix(key), state) == null) {
            storedCount[0]++;
          }
          return storedCount[0] < limit;
        });
    return page.entrySet().stream()
        .filter(entry -> isListed(entry.getValue()))
        .limit(limit)
        .map(
            entry ->
                new ListEntry(
                    entry.getKey(), entry.getValue().firstOffset(), entry.getValue().nextOffset()))
        .toList();
  }

  private static StreamState decodeWithoutCursors(byte[] encoded) {
    StreamValue value = StreamValueCodec.decode(encoded);
    return new StreamState(
        value.getFirstOffset(), value.getNextOffset(), value.getIsDeleted(), Map.of());
  }

  private static boolean isListed(StreamState state) {
    return state.nextOffset() > 0 && !state.isDeleted();
  }
}
