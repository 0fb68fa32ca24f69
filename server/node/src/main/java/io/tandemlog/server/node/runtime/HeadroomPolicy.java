package io.tandemlog.server.node.runtime;

import io.tandemlog.server.kernel.Headroom;
import java.util.function.DoubleSupplier;

/**
 * Decides how much idle CPU a node spends on latency. The whole machine counts, because most of a
 * packet's cost can arise outside the process. The headroom falls at the first full sample, and
 * rises only after a delay. See {@code journal/decisions/headroom.md}.
 */
final class HeadroomPolicy {
  static final long SAMPLE_NANOS = 1_000_000_000;

  /**
   * The delay of a rise doubles if the headroom has fallen within the maximum delay of the last.
   */
  static final long MIN_RISE_DELAY_NANOS = 1_000_000_000;

  static final long MAX_RISE_DELAY_NANOS = 16_000_000_000L;

  private static final double MAX_MACHINE_UTILIZATION = 0.85;

  /** The shortest intervals gain little, so they need a lighter machine, and only one thread. */
  private static final double HIGH_MAX_MACHINE_UTILIZATION = 0.65;

  private static final double HIGH_MAX_LOOP_CORES = 0.75;

  /** This also covers a container's quota, which the machine's utilization does not show. */
  private static final double MAX_LOOP_CORES_PER_PROCESSOR = 0.5;

  /** One step costs at most a fifth more CPU, so a rise from this share of the limits lasts. */
  private static final double MAX_LOAD_FOR_RISE = 0.8;

  private final DoubleSupplier machineUtilization;
  private final double maxLoopCores;
  private Headroom headroom = Headroom.NONE;
  private long sampleStartNanos;
  private long lastCallNanos;
  private double loopCpuNanos;
  private long lowLoadStartNanos;
  private long lastRiseNanos;
  private long riseDelayNanos = MIN_RISE_DELAY_NANOS;

  /** {@code machineUtilization} returns the share of CPU time in use since its last call. */
  HeadroomPolicy(DoubleSupplier machineUtilization, int processorCount, long nowNanos) {
    this.machineUtilization = machineUtilization;
    maxLoopCores = MAX_LOOP_CORES_PER_PROCESSOR * processorCount;
    sampleStartNanos = nowNanos;
    lastCallNanos = nowNanos;
    lowLoadStartNanos = nowNanos;
    lastRiseNanos = nowNanos - MAX_RISE_DELAY_NANOS;
  }

  /** {@code usedCores} is the recent CPU time of all loops per unit of time. */
  Headroom selectHeadroom(long nowNanos, double usedCores) {
    loopCpuNanos += usedCores * (nowNanos - lastCallNanos);
    lastCallNanos = nowNanos;
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS) {
      applySample(nowNanos, machineUtilization.getAsDouble(), loopCpuNanos / elapsedNanos);
      sampleStartNanos = nowNanos;
      loopCpuNanos = 0;
    }
    return headroom;
  }

  private void applySample(long nowNanos, double utilization, double loopCores) {
    Headroom higher = headroom == Headroom.NONE ? Headroom.LOW : Headroom.HIGH;
    if (headroom != Headroom.NONE && computeLoad(headroom, utilization, loopCores) > 1) {
      headroom = headroom == Headroom.HIGH ? Headroom.LOW : Headroom.NONE;
      lowLoadStartNanos = nowNanos;
      riseDelayNanos =
          nowNanos - lastRiseNanos < MAX_RISE_DELAY_NANOS
              ? Math.min(2 * riseDelayNanos, MAX_RISE_DELAY_NANOS)
              : MIN_RISE_DELAY_NANOS;
    } else if (computeLoad(higher, utilization, loopCores) > MAX_LOAD_FOR_RISE) {
      lowLoadStartNanos = nowNanos;
    } else if (headroom != higher && nowNanos - lowLoadStartNanos >= riseDelayNanos) {
      headroom = higher;
      lowLoadStartNanos = nowNanos;
      lastRiseNanos = nowNanos;
    }
  }

  /** Returns the highest share of a limit of {@code step}, which is LOW or HIGH. */
  private double computeLoad(Headroom step, double utilization, double loopCores) {
    return step == Headroom.HIGH
        ? Math.max(
            utilization / HIGH_MAX_MACHINE_UTILIZATION,
            loopCores / Math.min(HIGH_MAX_LOOP_CORES, maxLoopCores))
        : Math.max(utilization / MAX_MACHINE_UTILIZATION, loopCores / maxLoopCores);
  }
}
