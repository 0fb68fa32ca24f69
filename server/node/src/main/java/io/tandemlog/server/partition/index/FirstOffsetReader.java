package io.tandemlog.server.partition.index;

import io.tandemlog.server.kernel.StoreKeys;
import io.tandemlog.server.messages.StreamName;
import io.tandemlog.storage.KeyValueReader;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Reads the stored first offsets of a partition's streams, in ascending order of name. One scan
 * costs far less than a lookup for each stream.
 */
public final class FirstOffsetReader {
  private static final int READ_AHEAD_STREAMS = 256;

  /** The value of a stream with many cursors has hundreds of kilobytes. */
  private static final int READ_AHEAD_BYTES = 64 << 10;

  private final KeyValueReader store;
  private final int partitionId;
  private final ArrayDeque<StreamStart> nextStreams = new ArrayDeque<>();

  @SuppressWarnings("ArrayRecordComponent")
  private record StreamStart(byte[] key, byte[] value) {
    int compareName(byte[] name) {
      return Arrays.compareUnsigned(key, StoreKeys.PREFIX_BYTES, key.length, name, 0, name.length);
    }
  }

  private StreamName lastName = new StreamName(new byte[0]);
  private long lastFirstOffset;

  public FirstOffsetReader(KeyValueReader store, int partitionId) {
    this.store = store;
    this.partitionId = partitionId;
  }

  /** Returns the value at some time since this reader's first call, or 0 if none. Blocks. */
  public long readFirstOffset(StreamName name) {
    if (!name.equals(lastName)) {
      if (!skipToStream(name)) {
        readAhead(name);
      }
      lastName = name;
      lastFirstOffset =
          skipToStream(name)
              ? StreamValueCodec.decode(nextStreams.element().value).getFirstOffset()
              : 0;
    }
    return lastFirstOffset;
  }

  private void readAhead(StreamName name) {
    nextStreams.clear();
    long[] byteCount = {0};
    store.scan(
        PartitionKeys.getStreamKey(partitionId, name),
        StoreKeys.getTableStart(partitionId, PartitionKeys.STREAM_TABLE + 1),
        (key, value) -> {
          nextStreams.add(new StreamStart(key, value));
          byteCount[0] += value.length;
          return nextStreams.size() < READ_AHEAD_STREAMS && byteCount[0] < READ_AHEAD_BYTES;
        });
  }

  /** Drops the streams before {@code name}, and returns whether that stream is then the next. */
  private boolean skipToStream(StreamName name) {
    for (; !nextStreams.isEmpty(); nextStreams.remove()) {
      int order = nextStreams.element().compareName(name.getBytes());
      if (order >= 0) {
        return order == 0;
      }
    }
    return false;
  }
}
