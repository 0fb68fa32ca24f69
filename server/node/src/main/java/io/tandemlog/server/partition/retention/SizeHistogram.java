package io.tandemlog.server.partition.retention;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The bytes of a set of records by timestamp, in bounded memory. Each byte is counted at or below
 * its record's timestamp, so the total is exact and the bytes from any timestamp on are never
 * overestimated.
 */
final class SizeHistogram {
  /** A bucket takes bytes until it has this fraction of the total. */
  static final int RESOLUTION = 256;

  private final LongArrayList timestamps = new LongArrayList();
  private final LongArrayList byteCounts = new LongArrayList();
  private long totalBytes;

  static SizeHistogram read(ByteBuf input) {
    SizeHistogram histogram = new SizeHistogram();
    long timestamp = 0;
    for (int remaining = Wire.readLength(input); remaining > 0; remaining--) {
      timestamp += Wire.readVarint(input);
      long byteCount = Wire.readVarint(input);
      histogram.timestamps.add(timestamp);
      histogram.byteCounts.add(byteCount);
      histogram.totalBytes += byteCount;
    }
    return histogram;
  }

  static SizeHistogram decode(byte[] encoded) {
    return read(Unpooled.wrappedBuffer(encoded));
  }

  /** Returns the resolution at which {@code count} histograms share {@code totalResolution}. */
  static int divideResolution(int totalResolution, int count, int minResolution) {
    return Math.max(minResolution, totalResolution / Math.max(1, count));
  }

  /**
   * Returns the highest timestamp above which the histograms together have at least {@code
   * keptBytes}, or 0 if they have no more than that in all.
   */
  static long findCutoff(List<SizeHistogram> histograms, long keptBytes) {
    if (histograms.stream().mapToLong(SizeHistogram::getTotalBytes).sum() <= keptBytes) {
      return 0;
    }
    List<long[]> suffixSums = histograms.stream().map(SizeHistogram::computeSuffixSums).toList();
    long cutoff = 0;
    for (long bit = 1L << (Long.SIZE - 2); bit > 0; bit >>= 1) {
      long newerBytes = 0;
      for (int i = 0; i < histograms.size(); i++) {
        newerBytes += suffixSums.get(i)[histograms.get(i).findBucket(cutoff | bit) + 1];
      }
      cutoff |= newerBytes >= keptBytes ? bit : 0;
    }
    return cutoff;
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, timestamps.size());
    for (int i = 0; i < timestamps.size(); i++) {
      Wire.writeVarint(output, timestamps.getLong(i) - (i == 0 ? 0 : timestamps.getLong(i - 1)));
      Wire.writeVarint(output, byteCounts.getLong(i));
    }
  }

  /** Returns a form that takes less than half of the memory. */
  byte[] encode() {
    ByteBuf output = Unpooled.buffer();
    write(output);
    return ByteBufUtil.getBytes(output);
  }

  /** Like {@link #mergeBuckets}, but only if there are more buckets than that would leave. */
  void limitBuckets(int resolution) {
    if (timestamps.size() > 2 * resolution + 1) {
      mergeBuckets(resolution);
    }
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /** Returns the timestamp of the newest bucket, or 0. */
  long getNewestTimestamp() {
    return timestamps.isEmpty() ? 0 : timestamps.topLong();
  }

  void addBytes(long timestamp, long byteCount) {
    totalBytes += byteCount;
    int index = findBucket(timestamp);
    if (index >= 0
        && (timestamps.getLong(index) == timestamp
            || byteCounts.getLong(index) + byteCount <= totalBytes / RESOLUTION)) {
      byteCounts.elements()[index] += byteCount;
      return;
    }
    timestamps.add(index + 1, timestamp);
    byteCounts.add(index + 1, byteCount);
    if (timestamps.size() > 4 * RESOLUTION) {
      mergeBuckets(RESOLUTION);
    }
  }

  void addAll(SizeHistogram other) {
    for (int i = other.timestamps.size() - 1; i >= 0; i--) {
      addBytes(other.timestamps.getLong(i), other.byteCounts.getLong(i));
    }
  }

  /**
   * Removes the bytes of a record that was added. If they were counted in an older bucket, they
   * stay there for the newer bytes that this removes instead.
   */
  void removeBytes(long timestamp, long byteCount) {
    long remainingBytes = byteCount;
    for (int index = findBucket(timestamp); index >= 0 && remainingBytes > 0; index--) {
      long removedBytes = Math.min(remainingBytes, byteCounts.getLong(index));
      remainingBytes -= removedBytes;
      totalBytes -= removedBytes;
      byteCounts.elements()[index] -= removedBytes;
      if (byteCounts.getLong(index) == 0) {
        timestamps.removeLong(index);
        byteCounts.removeLong(index);
      }
    }
  }

  /** Removes at least the bytes of all records at or below {@code timestamp}. */
  void removeBucketsThrough(long timestamp) {
    int bucketCount = findBucket(timestamp) + 1;
    for (int i = 0; i < bucketCount; i++) {
      totalBytes -= byteCounts.getLong(i);
    }
    timestamps.removeElements(0, bucketCount);
    byteCounts.removeElements(0, bucketCount);
  }

  /** Leaves at most {@code 2 * resolution + 1} buckets. */
  void mergeBuckets(int resolution) {
    int bucketCount = 0;
    for (int i = 0; i < timestamps.size(); i++) {
      long byteCount = byteCounts.getLong(i);
      if (bucketCount > 0
          && byteCounts.getLong(bucketCount - 1) + byteCount <= totalBytes / resolution) {
        byteCounts.elements()[bucketCount - 1] += byteCount;
      } else {
        timestamps.set(bucketCount, timestamps.getLong(i));
        byteCounts.set(bucketCount++, byteCount);
      }
    }
    timestamps.size(bucketCount);
    byteCounts.size(bucketCount);
    timestamps.trim();
    byteCounts.trim();
  }

  /** Returns the index of the last bucket at or below {@code timestamp}, or -1. */
  private int findBucket(long timestamp) {
    int index = Arrays.binarySearch(timestamps.elements(), 0, timestamps.size(), timestamp);
    return index >= 0 ? index : -index - 2;
  }

  private long[] computeSuffixSums() {
    long[] sums = new long[byteCounts.size() + 1];
    for (int i = byteCounts.size() - 1; i >= 0; i--) {
      sums[i] = sums[i + 1] + byteCounts.getLong(i);
    }
    return sums;
  }
}
