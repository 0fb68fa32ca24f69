package io.tandemlog.server.control.liveness;

import java.util.Arrays;

/** The delay samples of the last 2 s, one per tick. Missing samples count as 0. */
final class DelayWindow {
  private static final int SAMPLE_COUNT = 20;

  private final long[] sampleNanos = new long[SAMPLE_COUNT];
  private int nextIndex;

  void addSample(long nanos) {
    sampleNanos[nextIndex] = Math.max(0, nanos);
    nextIndex = (nextIndex + 1) % SAMPLE_COUNT;
  }

  /** Returns the delay that a quarter of the samples exceed. One short pause does not raise it. */
  long computeUpperQuartile() {
    long[] sorted = sampleNanos.clone();
    Arrays.sort(sorted);
    return sorted[SAMPLE_COUNT * 3 / 4 - 1];
  }
}
