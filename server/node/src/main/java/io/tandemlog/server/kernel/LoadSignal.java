package io.tandemlog.server.kernel;

import java.util.concurrent.TimeUnit;

/**
 * The loop's utilization, and the batching intervals that follow from it. All intervals are zero on
 * an idle node, and grow together. See {@code journal/duty-cycle.md}.
 */
final class LoadSignal {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final double AVERAGING_NANOS = 4 * SAMPLE_NANOS;

  // The intervals grow from zero to their settings between these utilizations.
  private static final double LOW_UTILIZATION = 0.15;
  private static final double HIGH_UTILIZATION = 0.4;

  private static final int CYCLES_PER_ENTRY = 2;
  private static final int CYCLES_PER_CLIENT_WRITE = 4;

  /** A session that carries replication writes this many times as often as the others. */
  private static final int REPLICATION_RATE_FACTOR = 6;

  private final SchedulerSettings settings;
  private double utilization;
  private int sessionCount;
  private long sampleStartNanos;
  private long sampleWorkNanos;

  private long cycleNanos;
  private long syncNanos;
  private long replicationNanos;
  private long sessionNanos;
  private long clientNanos;

  LoadSignal(SchedulerSettings settings, long nowNanos) {
    this.settings = settings;
    sampleStartNanos = nowNanos;
  }

  double getUtilization() {
    return utilization;
  }

  long getCycleNanos() {
    return cycleNanos;
  }

  long getIntervalNanos(Pace pace) {
    return switch (pace) {
      case IMMEDIATE -> 0;
      case ENTRY -> CYCLES_PER_ENTRY * cycleNanos;
      case SYNC -> syncNanos;
      case REPLICATION -> replicationNanos;
      case SESSION -> sessionNanos;
      case CLIENT -> clientNanos;
    };
  }

  void setSessionCount(int sessionCount) {
    this.sessionCount = sessionCount;
  }

  void recordWork(long workNanos) {
    sampleWorkNanos += workNanos;
  }

  /** Called at the start of a cycle, so that the first cycle after a quiet period holds nothing. */
  void updateIntervals(long nowNanos) {
    long sampleNanos = nowNanos - sampleStartNanos;
    if (sampleNanos < SAMPLE_NANOS) {
      return;
    }
    double sampleUtilization = Math.min(1, (double) sampleWorkNanos / sampleNanos);
    utilization += Math.min(1, sampleNanos / AVERAGING_NANOS) * (sampleUtilization - utilization);
    sampleStartNanos = nowNanos;
    sampleWorkNanos = 0;

    double load =
        Math.clamp((utilization - LOW_UTILIZATION) / (HIGH_UTILIZATION - LOW_UTILIZATION), 0, 1);
    long maxHoldNanos = settings.maxHold().toNanos();
    long roundNanos = TimeUnit.SECONDS.toNanos(sessionCount) / settings.packetsPerSecond();
    cycleNanos = (long) (load * settings.cycleInterval().toNanos());
    syncNanos = (long) (load * settings.syncInterval().toNanos());
    replicationNanos = (long) (load * Math.min(maxHoldNanos, roundNanos / REPLICATION_RATE_FACTOR));
    sessionNanos = (long) (load * Math.min(maxHoldNanos, roundNanos));
    clientNanos = Math.min(maxHoldNanos, CYCLES_PER_CLIENT_WRITE * cycleNanos);
  }
}
