package io.tandemlog.server.control.balancing;

import java.util.Map;
import java.util.TreeMap;

/** The recent rates of published records of one loop's replicas, leaders and followers alike. */
final class PartitionRates {
  /** The weight of one sample. Followers apply in bursts, so one sample says little. */
  private static final double SAMPLE_WEIGHT = 0.1;

  private Map<Integer, Rate> ratesByGroup = Map.of();
  private double totalPerSecond;

  private record Rate(long publishedCount, double perSecond) {}

  /** {@code publishedCounts} has each replica's count, {@code elapsedNanos} after the last call. */
  void recordCounts(Map<Integer, Long> publishedCounts, long elapsedNanos) {
    Map<Integer, Rate> newRates = new TreeMap<>();
    publishedCounts.forEach(
        (groupId, count) -> {
          Rate rate = ratesByGroup.getOrDefault(groupId, new Rate(count, 0));
          double sample = Math.max(0, count - rate.publishedCount) * 1e9 / elapsedNanos;
          newRates.put(
              groupId, new Rate(count, rate.perSecond + SAMPLE_WEIGHT * (sample - rate.perSecond)));
        });
    ratesByGroup = newRates;
    totalPerSecond = newRates.values().stream().mapToDouble(Rate::perSecond).sum();
  }

  double getTotalPerSecond() {
    return totalPerSecond;
  }

  /** Returns the group's rate over the mean rate. */
  double getRelativeLoad(int groupId) {
    Rate rate = ratesByGroup.get(groupId);
    return rate == null ? 0 : rate.perSecond * ratesByGroup.size() / Math.max(1, totalPerSecond);
  }
}
