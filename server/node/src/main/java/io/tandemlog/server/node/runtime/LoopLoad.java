package io.tandemlog.server.node.runtime;

import io.tandemlog.server.kernel.Cycle;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.atomic.AtomicLong;

/** The recent load of one loop thread. One thread at a time samples it. */
final class LoopLoad {

  /** A thread that mostly waits for a processor is not full: more threads would wait too. */
  private static final double MAX_UTILIZATION_PER_CORE = 1.5;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final Thread thread;
  private final AtomicLong workNanos = new AtomicLong();
  private final AtomicLong requiredWorkNanos = new AtomicLong();
  private double requiredUtilization;
  private long totalWorkNanos;
  private long sampledCpuNanos;
  private double usedCores;
  private volatile double utilization;

  LoopLoad(Thread thread) {
    this.thread = thread;
  }

  /** {@code requiredNanos} is the result of {@link Cycle#getRequiredWorkNanos}. */
  void recordWork(long nanos, long requiredNanos) {
    requiredWorkNanos.addAndGet(requiredNanos);
    workNanos.addAndGet(nanos);
    totalWorkNanos += nanos;
  }

  /** Returns the duration of all finished iterations. Called on the loop thread. */
  long getTotalWorkNanos() {
    return totalWorkNanos;
  }

  /** Includes the {@code elapsedNanos} since the last call in the averages. */
  void takeSample(long elapsedNanos) {
    long sampleWorkNanos = workNanos.getAndSet(0);
    long cpuNanos =
        sampleWorkNanos == 0 ? sampledCpuNanos : THREADS.getThreadCpuTime(thread.threadId());
    double sampleCores = (double) (cpuNanos - sampledCpuNanos) / elapsedNanos;
    sampledCpuNanos = cpuNanos;
    usedCores = Cycle.updateAverage(usedCores, Math.clamp(sampleCores, 0, 1), elapsedNanos);
    requiredUtilization =
        Cycle.updateAverage(
            requiredUtilization,
            Math.min(1, (double) requiredWorkNanos.getAndSet(0) / elapsedNanos),
            elapsedNanos);
    utilization =
        Cycle.updateAverage(
            utilization, Math.min(1, (double) sampleWorkNanos / elapsedNanos), elapsedNanos);
  }

  /** Returns the share of time spent in iterations. May be called on any thread. */
  double getUtilization() {
    return utilization;
  }

  /** Returns the utilization, as far as it comes from the thread's own work. */
  double getOwnUtilization() {
    return Math.min(utilization, MAX_UTILIZATION_PER_CORE * usedCores);
  }

  /** Returns the own utilization, without the part that only shortens the cycle. */
  double getRequiredUtilization() {
    return Math.min(requiredUtilization, getOwnUtilization());
  }

  double getUsedCores() {
    return usedCores;
  }
}
