package io.tandemlog.bench.run;

/** The range that contains a remote clock minus the local one. */
record OffsetBounds(long minNanos, long maxNanos) {
  static final OffsetBounds UNKNOWN = new OffsetBounds(Long.MIN_VALUE, Long.MAX_VALUE);

  /**
   * Adds a round trip in which the remote clock read {@code remoteNanos}. The fastest request and
   * the fastest reply each set one bound, even if they are from different round trips.
   */
  OffsetBounds addSample(long sentNanos, long remoteNanos, long receivedNanos) {
    return new OffsetBounds(
        Math.max(minNanos, remoteNanos - receivedNanos),
        Math.min(maxNanos, remoteNanos - sentNanos));
  }

  long getMidpointNanos() {
    return minNanos + (maxNanos - minNanos) / 2;
  }

  /** Returns the value in this range that is nearest to {@code offsetNanos}. */
  long clampOffset(long offsetNanos) {
    return Math.min(maxNanos, Math.max(minNanos, offsetNanos));
  }

  long getMaxErrorNanos(long offsetNanos) {
    return Math.max(Math.abs(maxNanos - offsetNanos), Math.abs(offsetNanos - minNanos));
  }
}
