package io.tandemlog.server.node.runtime;

/**
 * Decides how many threads run a node's loops. Fewer threads wake less often and keep their caches
 * warm, so loops share threads until one is full. An idle node gives each loop its own thread,
 * because a thread can wait for the sockets of only one loop.
 */
final class ThreadCountPolicy implements LoopScheduler.Policy {

  /** Above this utilization of any thread, each loop gets its own thread at once. */
  private static final double MAX_UTILIZATION = 0.85;

  /** Loops merge if the busiest thread is then expected to use at most this share of a core. */
  private static final double MAX_MERGED_CORES = 0.8;

  /** The share of a thread's CPU time that disappears with the thread. */
  private static final double SAVED_SHARE = 0.3;

  /**
   * Loops merge only if their highest load during this delay allows it, because a stall of any node
   * briefly idles the others just before their largest backlog. The delay doubles if an overload
   * ended the last merge within the maximum delay.
   */
  static final long MIN_MERGE_DELAY_NANOS = 1_000_000_000;

  static final long MAX_MERGE_DELAY_NANOS = 16_000_000_000L;

  private final int loopCount;
  private int threadCount;
  private long mergeDelayNanos = MIN_MERGE_DELAY_NANOS;
  private long lastChangeNanos;

  // The highest value of usedCores since the last decision about a merge.
  private long peakStartNanos;
  private double peakCores;

  ThreadCountPolicy(int loopCount, long nowNanos) {
    this.loopCount = loopCount;
    threadCount = loopCount;
    lastChangeNanos = nowNanos;
    peakStartNanos = nowNanos;
  }

  /**
   * Returns the number of threads for the recent load.
   *
   * @param canShare the result of {@code Cycle.canShareThreads}
   * @param utilization the share of time that the busiest thread has spent working
   * @param usedCores the CPU time of all threads per unit of time. Utilization would include their
   *     waits for a processor, and so keep them separate on a machine that lacks processors.
   */
  @Override
  public int selectThreadCount(
      long nowNanos, boolean canShare, double utilization, double usedCores) {
    peakCores = Math.max(peakCores, usedCores);
    if (!canShare) {
      separateLoops(nowNanos, MIN_MERGE_DELAY_NANOS);
    } else if (threadCount < loopCount && utilization > MAX_UTILIZATION) {
      separateLoops(
          nowNanos,
          nowNanos - lastChangeNanos < MAX_MERGE_DELAY_NANOS
              ? Math.min(2 * mergeDelayNanos, MAX_MERGE_DELAY_NANOS)
              : MIN_MERGE_DELAY_NANOS);
    } else if (nowNanos - peakStartNanos >= mergeDelayNanos) {
      for (int count = 1; count < threadCount; count++) {
        if (estimateBusiestCores(peakCores, count) <= MAX_MERGED_CORES) {
          threadCount = count;
          lastChangeNanos = nowNanos;
        }
      }
      resetPeak(nowNanos);
    }
    return threadCount;
  }

  private void separateLoops(long nowNanos, long delayNanos) {
    threadCount = loopCount;
    lastChangeNanos = nowNanos;
    mergeDelayNanos = delayNanos;
    resetPeak(nowNanos);
  }

  private void resetPeak(long nowNanos) {
    peakStartNanos = nowNanos;
    peakCores = 0;
  }

  private double estimateBusiestCores(double usedCores, int newThreadCount) {
    double mergedCores =
        usedCores * (1 - SAVED_SHARE * (threadCount - newThreadCount) / threadCount);
    return mergedCores * Math.ceilDiv(loopCount, newThreadCount) / loopCount;
  }
}
