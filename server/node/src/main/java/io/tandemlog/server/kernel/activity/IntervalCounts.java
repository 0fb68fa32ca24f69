package io.tandemlog.server.kernel.activity;

import io.tandemlog.server.kernel.schema.TrafficInterval;
import java.util.Arrays;

/** The records and commits of one interval. Latencies have four buckets per power of two. */
public final class IntervalCounts {
  private static final int SUB_BUCKET_BITS = 2;
  private static final int SUB_BUCKET_COUNT = 1 << SUB_BUCKET_BITS;

  /** The buckets cover 64 microseconds to 67 s. The first and the last also count outliers. */
  private static final int MIN_EXPONENT = 6;

  private static final int MAX_EXPONENT = 26;
  private static final int BUCKET_COUNT = (MAX_EXPONENT - MIN_EXPONENT) * SUB_BUCKET_COUNT;

  final long number;
  private final long[] commitCounts = new long[BUCKET_COUNT];
  private long recordCount;
  private long byteCount;

  public IntervalCounts(long number) {
    this.number = number;
  }

  public long getRecordCount() {
    return recordCount;
  }

  public long getByteCount() {
    return byteCount;
  }

  public long countCommits() {
    return Arrays.stream(commitCounts).sum();
  }

  /** Interpolates within the bucket of {@code quantile}. Requires at least one commit. */
  public long estimateLatencyMicros(double quantile) {
    double rank = quantile * countCommits();
    int bucket = 0;
    while (bucket < BUCKET_COUNT - 1 && rank > commitCounts[bucket]) {
      rank -= commitCounts[bucket++];
    }
    long startMicros = getStartMicros(bucket);
    return startMicros
        + (long) ((getStartMicros(bucket + 1) - startMicros) * rank / commitCounts[bucket]);
  }

  void addRecord(int length) {
    recordCount++;
    byteCount += length;
  }

  void addCommit(long latencyMicros) {
    long micros = Math.clamp(latencyMicros, 1L << MIN_EXPONENT, (1L << MAX_EXPONENT) - 1);
    int exponent = Long.SIZE - 1 - Long.numberOfLeadingZeros(micros);
    int subBucket = (int) (micros >> (exponent - SUB_BUCKET_BITS)) - SUB_BUCKET_COUNT;
    commitCounts[(exponent - MIN_EXPONENT) * SUB_BUCKET_COUNT + subBucket]++;
  }

  public void addInterval(TrafficInterval interval) {
    recordCount += interval.getRecordCount();
    byteCount += interval.getByteCount();
    for (int i = 0; i < interval.getCommitCountsCount(); i++) {
      int bucket = Math.clamp((long) interval.getFirstBucket() + i, 0, BUCKET_COUNT - 1);
      commitCounts[bucket] += interval.getCommitCounts(i);
    }
  }

  TrafficInterval toProto() {
    int end = BUCKET_COUNT;
    while (end > 0 && commitCounts[end - 1] == 0) {
      end--;
    }
    int start = 0;
    while (start < end && commitCounts[start] == 0) {
      start++;
    }
    TrafficInterval.Builder interval =
        TrafficInterval.newBuilder()
            .setNumber(number)
            .setRecordCount(recordCount)
            .setByteCount(byteCount)
            .setFirstBucket(start);
    Arrays.stream(commitCounts, start, end).forEach(interval::addCommitCounts);
    return interval.build();
  }

  private static long getStartMicros(int bucket) {
    long mantissa = (long) SUB_BUCKET_COUNT + bucket % SUB_BUCKET_COUNT;
    return mantissa << (bucket / SUB_BUCKET_COUNT + MIN_EXPONENT - SUB_BUCKET_BITS);
  }
}
