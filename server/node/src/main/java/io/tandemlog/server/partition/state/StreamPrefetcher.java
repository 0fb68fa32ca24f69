package io.tandemlog.server.partition.state;

import io.tandemlog.protocol.Names;
import io.tandemlog.server.messages.ArrayReader;
import io.tandemlog.server.messages.NameTable;
import org.jspecify.annotations.Nullable;

/**
 * Loads a batch of streams into the processor's cache. Each pass makes only loads that do not
 * depend on each other, so their misses overlap. It changes no state. See {@code
 * journal/one-round.md}.
 */
public final class StreamPrefetcher {
  private static final int CAPACITY = 128;

  private final @Nullable NameTable<?>[] tables = new NameTable<?>[CAPACITY];
  private final int[] hashes = new int[CAPACITY];

  /** A store into an array of a subclass would read the element, to check its class. */
  private final @Nullable Object[] streams = new Object[CAPACITY];

  private int count;

  /** Keeps the compiler from removing the loads. */
  @SuppressWarnings("UnusedVariable")
  private long checksum;

  /** Adds the stream whose name is next in {@code input}. */
  public void addName(StreamCache cache, ArrayReader input) {
    int length = input.readVarintAsInt();
    hashes[count] = (int) Names.hashName(input.getArray(), input.skipBytes(length), length);
    tables[count] = cache.getTable();
    if (++count == CAPACITY) {
      loadStreams();
    }
  }

  public void addStream(Stream stream) {
    streams[count] = stream;
    if (++count == CAPACITY) {
      loadStreams();
    }
  }

  /** Loads the added streams with their names and overlays, and empties the batch. */
  public void loadStreams() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      NameTable<?> table = tables[i];
      if (table != null) {
        streams[i] = table.getSlot(hashes[i]);
      }
    }
    for (int i = 0; i < count; i++) {
      Stream stream = (Stream) streams[i];
      sum += stream == null ? 0 : stream.prefetchFields();
    }
    for (int i = 0; i < count; i++) {
      Stream stream = (Stream) streams[i];
      NameTable<?> table = tables[i];
      if (stream != null && table != null && stream.hashCode() != hashes[i]) {
        stream = (Stream) table.getSlot(hashes[i] + 1);
      }
      sum += stream == null ? 0 : stream.prefetchFields() + stream.prefetchReferences();
      streams[i] = null;
      tables[i] = null;
    }
    checksum = sum;
    count = 0;
  }
}
