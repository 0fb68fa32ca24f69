package io.tandemlog.server.partition.maintenance;

import java.util.Arrays;

/** The untrimmed bytes in each part of the log, and from that the prefix that is worth freeing. */
final class LogUsage {
  private static final int BUCKET_COUNT = 16_384;

  private final long startPosition;
  private final long bucketBytes;
  private final long[] liveBytes;
  private long limitPosition;

  LogUsage(long startPosition, long limitPosition) {
    this.startPosition = startPosition;
    this.limitPosition = limitPosition;
    long length = Math.max(0, limitPosition - startPosition);
    bucketBytes = Math.max(4096, Math.ceilDiv(length, BUCKET_COUNT));
    liveBytes = new long[(int) (length / bucketBytes)];
  }

  /** Marks a record that can be moved. */
  void addRecord(long position, int length) {
    long bucket = (position - startPosition) / bucketBytes;
    if (position >= startPosition && bucket < liveBytes.length) {
      liveBytes[(int) bucket] += length;
    }
  }

  /** Marks a position that cannot be freed. */
  void pin(long position) {
    limitPosition = Math.min(limitPosition, position);
  }

  /**
   * Returns the end of the prefix with the highest gain: its length, less {@code copyCost} for each
   * byte that has to be moved out of it.
   */
  long findBestEnd(int copyCost) {
    long bestEnd = startPosition;
    long bestGain = 0;
    long gain = 0;
    for (int bucket = 0; bucket < liveBytes.length && getEnd(bucket) <= limitPosition; bucket++) {
      gain += bucketBytes - copyCost * liveBytes[bucket];
      if (gain > bestGain) {
        bestGain = gain;
        bestEnd = getEnd(bucket);
      }
    }
    return bestEnd;
  }

  /** Shortens the prefix until it has about {@code maxLiveBytes} to move. */
  long limitEnd(long endPosition, long maxLiveBytes) {
    long total = 0;
    for (int bucket = 0; bucket < liveBytes.length && getEnd(bucket) < endPosition; bucket++) {
      total += liveBytes[bucket];
      if (total >= maxLiveBytes) {
        return getEnd(bucket);
      }
    }
    return endPosition;
  }

  boolean hasLiveBytesBefore(long endPosition) {
    int bucketCount = (int) ((endPosition - startPosition) / bucketBytes);
    return Arrays.stream(liveBytes, 0, bucketCount).anyMatch(bytes -> bytes > 0);
  }

  private long getEnd(int bucket) {
    return startPosition + (bucket + 1) * bucketBytes;
  }
}
