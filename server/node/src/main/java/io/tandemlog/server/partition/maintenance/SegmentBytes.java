package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.partition.index.IndexChunk;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** For each segment of the log, the bytes of a set of records. */
final class SegmentBytes {
  private final int segmentBytes;

  /** Has no entry with the value 0. */
  private final Long2LongOpenHashMap bytesBySegment = new Long2LongOpenHashMap();

  SegmentBytes(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /**
   * Adds the records of {@code chunk} that are in the log, or with {@code sign} -1 removes them.
   */
  void addChunk(IndexChunk chunk, int sign) {
    for (long offset = chunk.getFirstOffset(); offset < chunk.getEndOffset(); offset++) {
      if (chunk.getPosition(offset) >= 0) {
        addRecord(chunk.getPosition(offset), chunk.getLength(offset), sign);
      }
    }
  }

  void addRecord(long position, int length, int sign) {
    long end = position + length;
    for (long segment = position / segmentBytes; segment * segmentBytes < end; segment++) {
      long start = segment * segmentBytes;
      addBytes(segment, sign * (Math.min(end, start + segmentBytes) - Math.max(position, start)));
    }
  }

  void addAll(SegmentBytes other) {
    other
        .bytesBySegment
        .long2LongEntrySet()
        .fastForEach(entry -> addBytes(entry.getLongKey(), entry.getLongValue()));
  }

  long getBytes(long segment) {
    return bytesBySegment.get(segment);
  }

  /** Throws {@link IllegalStateException} if more was removed from a segment than was added. */
  void checkNotNegative() {
    bytesBySegment
        .long2LongEntrySet()
        .fastForEach(
            entry -> {
              if (entry.getLongValue() < 0) {
                throw new IllegalStateException(
                    "segment "
                        + entry.getLongKey()
                        + " has "
                        + entry.getLongValue()
                        + " live bytes");
              }
            });
  }

  private void addBytes(long segment, long byteCount) {
    if (bytesBySegment.addTo(segment, byteCount) + byteCount == 0) {
      bytesBySegment.remove(segment);
    }
  }
}
