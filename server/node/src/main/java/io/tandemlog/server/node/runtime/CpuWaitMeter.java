package io.tandemlog.server.node.runtime;

import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/**
 * Reads from Linux which share of its demand for processors a node spends waiting for causes other
 * than its own load. Unlike a delay, that share stays high when a starved node has little work. One
 * thread makes all calls.
 */
final class CpuWaitMeter implements DoubleSupplier {
  /** The unit of {@code /proc/stat}. */
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Added to the demand, because the wake-ups of an idle thread take as long as its work. */
  private static final double MIN_DEMAND_CORES = 0.1;

  /**
   * A thread waits in the run queue behind the node's other threads and the kernel's work for its
   * packets, for up to this multiple of its run time. That wait does not count.
   */
  private static final int OWN_WAIT_FACTOR = 2;

  private static final Pattern NUMBER = Pattern.compile("[0-9]+");

  private final Path procDirectory;
  private final LongSupplier clock;
  private final LongSupplier workClock;
  private long lastNanos;
  private CpuTimes lastIterationTimes = CpuTimes.NONE;
  private CpuTimes lastThreadTimes = CpuTimes.NONE;
  private CpuTimes lastMachineTimes = CpuTimes.NONE;

  private record CpuTimes(long runNanos, long waitNanos) {
    static final CpuTimes NONE = new CpuTimes(0, 0);

    /** Returns the difference, or {@link #NONE} if either reading is missing. */
    CpuTimes subtractTimes(CpuTimes earlier) {
      return equals(NONE) || earlier.equals(NONE)
          ? NONE
          : new CpuTimes(runNanos - earlier.runNanos, waitNanos - earlier.waitNanos);
    }

    double computeWaitShare(long ownWaitNanos, long elapsedNanos) {
      double demandNanos = waitNanos + runNanos + MIN_DEMAND_CORES * elapsedNanos;
      return waitNanos <= ownWaitNanos
          ? 0
          : Math.clamp((waitNanos - ownWaitNanos) / demandNanos, 0, 1);
    }
  }

  /** {@code workClock} advances while the calling thread is in an iteration of its loops. */
  CpuWaitMeter(Path procDirectory, LongSupplier clock, LongSupplier workClock) {
    this.workClock = workClock;
    this.procDirectory = procDirectory;
    this.clock = clock;
  }

  /**
   * Returns the share since the last call. It is the highest of the calling thread's wait in the
   * kernel's run queue, the part of its iterations in which it has not run, and the machine's steal
   * time. A missing file counts as no wait.
   */
  @Override
  public double getAsDouble() {
    long nowNanos = clock.getAsLong();
    CpuTimes threadTimes = readThreadTimes();
    CpuTimes iterationTimes =
        threadTimes.equals(CpuTimes.NONE)
            ? CpuTimes.NONE
            : new CpuTimes(threadTimes.runNanos, workClock.getAsLong() - threadTimes.runNanos);
    CpuTimes machineTimes = readMachineTimes();
    long elapsedNanos = nowNanos - lastNanos;
    CpuTimes queueTimes = threadTimes.subtractTimes(lastThreadTimes);
    long ownWaitNanos = Math.min(queueTimes.waitNanos, OWN_WAIT_FACTOR * queueTimes.runNanos);
    double share =
        Math.max(
            Math.max(
                queueTimes.computeWaitShare(ownWaitNanos, elapsedNanos),
                iterationTimes
                    .subtractTimes(lastIterationTimes)
                    .computeWaitShare(ownWaitNanos, elapsedNanos)),
            machineTimes.subtractTimes(lastMachineTimes).computeWaitShare(0, elapsedNanos));
    lastIterationTimes = iterationTimes;
    lastNanos = nowNanos;
    lastThreadTimes = threadTimes;
    lastMachineTimes = machineTimes;
    return share;
  }

  private CpuTimes readThreadTimes() {
    long[] nanos = readFirstRow("thread-self/schedstat");
    return nanos.length < 2 ? CpuTimes.NONE : new CpuTimes(nanos[0], nanos[1]);
  }

  /** The columns are user, nice, system, idle, iowait, irq, softirq and steal. */
  private CpuTimes readMachineTimes() {
    long[] ticks = readFirstRow("stat");
    return ticks.length < 8
        ? CpuTimes.NONE
        : new CpuTimes(
            TICK_NANOS * (ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6]),
            TICK_NANOS * ticks[7]);
  }

  private long[] readFirstRow(String fileName) {
    try (BufferedReader reader = Files.newBufferedReader(procDirectory.resolve(fileName))) {
      return NUMBER
          .matcher(requireNonNullElse(reader.readLine(), ""))
          .results()
          .mapToLong(number -> Long.parseUnsignedLong(number.group()))
          .toArray();
    } catch (IOException unsupportedSystem) {
      return new long[0];
    }
  }
}
