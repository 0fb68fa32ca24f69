package io.tandemlog.server.control.balancing;

import io.tandemlog.server.replication.api.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The recent records per second of one loop's partitions. Followers apply the same records as the
 * leader, so a rate is known before a transfer, and does not change with it.
 */
final class RecordRates {
  private static final long AVERAGING_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final PartitionMetrics metrics;
  private Map<Integer, Sample> samplesByGroup = Map.of();
  private long sampleNanos;

  private record Sample(
      long recordCount, boolean isCaughtUp, long measuredNanos, double recordsPerSecond) {}

  RecordRates(PartitionMetrics metrics) {
    this.metrics = metrics;
  }

  void takeSamples(List<ReplicaStatus> statuses, long nowNanos) {
    long elapsedNanos = Math.max(1, nowNanos - sampleNanos);
    Map<Integer, Sample> samples = new HashMap<>();
    for (ReplicaStatus status : statuses) {
      long recordCount = metrics.getPublishedCount(status.groupId());
      Sample previous = samplesByGroup.get(status.groupId());
      double rate = previous == null ? 0 : previous.recordsPerSecond;
      long measuredNanos = previous == null ? 0 : previous.measuredNanos;
      // A replica that catches up applies records faster than clients write them.
      if (previous != null && previous.isCaughtUp && recordCount >= previous.recordCount) {
        double latestRate = 1e9 * (recordCount - previous.recordCount) / elapsedNanos;
        measuredNanos = Math.min(measuredNanos, AVERAGING_NANOS) + elapsedNanos;
        rate += (latestRate - rate) * elapsedNanos / measuredNanos;
      }
      samples.put(
          status.groupId(), new Sample(recordCount, status.isCaughtUp(), measuredNanos, rate));
    }
    samplesByGroup = samples;
    sampleNanos = nowNanos;
  }

  int getRecordsPerSecond(int groupId) {
    Sample sample = samplesByGroup.get(groupId);
    return sample == null ? 0 : (int) sample.recordsPerSecond;
  }
}
