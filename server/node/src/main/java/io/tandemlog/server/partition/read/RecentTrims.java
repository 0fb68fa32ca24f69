package io.tandemlog.server.partition.read;

import io.tandemlog.server.messages.StreamName;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The trimmed records that a node's leaders still serve to running reads. Each loop mirrors its
 * {@link StreamHistory} objects here, and the cleaner reads them on a worker.
 */
public final class RecentTrims {
  /** The estimated heap memory of an entry, without its stream's name. */
  static final int ENTRY_BYTES = 64;

  /** By stream, its first offset before the oldest recent trim that may have passed a read. */
  private final ConcurrentHashMap<StreamName, Long> readableOffsets = new ConcurrentHashMap<>();

  /** Returns the lowest trimmed offset that is still served, or {@link Long#MAX_VALUE}. */
  public long getReadableOffset(StreamName name) {
    return readableOffsets.getOrDefault(name, Long.MAX_VALUE);
  }

  void addStream(StreamName name, long readableOffset) {
    readableOffsets.putIfAbsent(new StreamName(name.getBytes()), readableOffset);
  }

  void removeStream(StreamName name) {
    readableOffsets.remove(name);
  }

  /** Has no effect unless {@code offset} is the stream's readable offset. */
  void expireOffset(StreamName name, Long offset, @Nullable Long nextOffset) {
    readableOffsets.computeIfPresent(
        name, (_, current) -> current.equals(offset) ? nextOffset : current);
  }
}
