package io.tandemlog.server.gateway.connection;

import java.util.concurrent.TimeUnit;

/** One connection's rate of bytes, averaged over its last seconds, or over its life if shorter. */
final class TrafficMeter {
  private static final double AVERAGING_NANOS = TimeUnit.SECONDS.toNanos(5);

  private long lastTotalBytes;
  private long lastNanos;
  private double weightedBytes;
  private double weightedNanos;

  TrafficMeter(long nowNanos) {
    lastNanos = nowNanos;
  }

  void recordTotal(long totalBytes, long nowNanos) {
    double decay = AVERAGING_NANOS / (AVERAGING_NANOS + (nowNanos - lastNanos));
    weightedBytes = weightedBytes * decay + (totalBytes - lastTotalBytes);
    weightedNanos = weightedNanos * decay + (nowNanos - lastNanos);
    lastTotalBytes = totalBytes;
    lastNanos = nowNanos;
  }

  long getBytesPerSecond() {
    // The total can fall, if the caller subtracts bytes that were never written.
    return (long) (Math.max(0, weightedBytes) * 1e9 / Math.max(1, weightedNanos));
  }
}
