package io.tandemlog.server.gateway.commit;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Counts latencies in fixed buckets, so that histograms of loops and nodes can be added. */
public final class LatencyHistogram {
  private static final long[] UPPER_BOUND_NANOS =
      LongStream.of(
              500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 25_000, 50_000, 100_000,
              250_000, 500_000, 1_000_000, 2_500_000)
          .map(TimeUnit.MICROSECONDS::toNanos)
          .toArray();

  private final long[] counts = new long[UPPER_BOUND_NANOS.length + 1];

  /** A long would overflow within a year of overload. */
  private double sumNanos;

  /** Returns the inclusive upper bound of each bucket but the last, which has none. */
  public static double[] getUpperBoundSeconds() {
    return Arrays.stream(UPPER_BOUND_NANOS).mapToDouble(nanos -> nanos / 1e9).toArray();
  }

  public long[] getCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumNanos / 1e9;
  }

  void record(long latencyNanos) {
    int index = 0;
    while (index < UPPER_BOUND_NANOS.length && latencyNanos > UPPER_BOUND_NANOS[index]) {
      index++;
    }
    counts[index]++;
    sumNanos += (double) latencyNanos;
  }

  public LatencyHistogram copy() {
    return plus(new LatencyHistogram());
  }

  public LatencyHistogram plus(LatencyHistogram other) {
    LatencyHistogram sum = new LatencyHistogram();
    Arrays.setAll(sum.counts, index -> counts[index] + other.counts[index]);
    sum.sumNanos = sumNanos + other.sumNanos;
    return sum;
  }
}
