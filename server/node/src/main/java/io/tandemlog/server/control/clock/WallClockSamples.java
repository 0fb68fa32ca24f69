package io.tandemlog.server.control.clock;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The latest reading of each member's wall clock, as an offset from the monotonic clock. */
final class WallClockSamples {
  static final long MIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Probes reach the members in turn, one per 30 ms. A sample lasts for two such rounds. */
  private static final long LIFETIME_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(60);

  private final Map<Integer, Sample> samples = new HashMap<>();

  /** A range of offsets: wall time minus this node's monotonic time. */
  record OffsetRange(long lowMicros, long highMicros) {}

  private record Sample(OffsetRange offsets, long receivedNanos) {}

  /**
   * Records a clock that was read between {@code requestNanos} and {@code receivedNanos}, and
   * returns whether that node had no sample.
   */
  boolean recordSample(int nodeId, long wallMicros, long requestNanos, long receivedNanos) {
    OffsetRange offsets =
        new OffsetRange(wallMicros - receivedNanos / 1000, wallMicros - requestNanos / 1000);
    return samples.put(nodeId, new Sample(offsets, receivedNanos)) == null;
  }

  void retainNodes(IntPredicate isMember) {
    samples.keySet().removeIf(nodeId -> !isMember.test(nodeId));
  }

  /**
   * Returns the highest offset that the clocks of a majority of {@code memberCount} reach, and the
   * lowest that those of a majority do not exceed. Returns null if too few samples are fresh.
   */
  @Nullable OffsetRange findMajorityRange(int memberCount, long nowNanos) {
    long lifetimeNanos = Math.max(MIN_LIFETIME_NANOS, memberCount * LIFETIME_NANOS_PER_MEMBER);
    samples.values().removeIf(sample -> nowNanos - sample.receivedNanos > lifetimeNanos);
    int rank = memberCount / 2 + 1;
    if (samples.size() < rank) {
      return null;
    }
    long[] lows =
        samples.values().stream().mapToLong(sample -> sample.offsets.lowMicros).sorted().toArray();
    long[] highs =
        samples.values().stream().mapToLong(sample -> sample.offsets.highMicros).sorted().toArray();
    return new OffsetRange(lows[lows.length - rank], highs[rank - 1]);
  }
}
