package io.tandemlog.server.gateway.follow;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The state of a set of follows. A follow that has records to receive is either stalled or behind.
 *
 * @param stalledCount the follows that lack credit, or whose client does not read
 * @param behindCount the follows that are catching up from the log
 * @param slowest the follows with the highest lag, highest first
 */
public record FollowSummary(
    int followCount, int stalledCount, int behindCount, List<SlowFollow> slowest) {
  static final int MAX_SLOWEST_COUNT = 10;
  static final Comparator<SlowFollow> BY_LAG = Comparator.comparingLong(SlowFollow::lag);

  /** A follow with {@code lag} records to receive. */
  public record SlowFollow(String stream, long lag, boolean isStalled) {}

  public long getMaxLag() {
    return slowest.isEmpty() ? 0 : slowest.getFirst().lag();
  }

  public FollowSummary plus(FollowSummary other) {
    return new FollowSummary(
        followCount + other.followCount,
        stalledCount + other.stalledCount,
        behindCount + other.behindCount,
        Stream.concat(slowest.stream(), other.slowest.stream())
            .sorted(BY_LAG.reversed())
            .limit(MAX_SLOWEST_COUNT)
            .toList());
  }
}
