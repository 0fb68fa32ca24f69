package io.tandemlog.simulator.runtime;

import io.tandemlog.archive.store.ObjectStore;
import io.tandemlog.server.kernel.CycleSettings;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A machine: a network name and a wall clock, both of which outlive its processes. */
public final class SimulatedHost {
  /** The true wall time at the start of every run. */
  public static final long START_WALL_MICROS = 1_800_000_000_000_000L;

  final SimulatedNetwork network;
  final int index;
  private final String name;
  private long clockOffsetMicros;
  boolean areReplicaFailuresAllowed;
  boolean isPoweredOn = true;
  @Nullable ObjectStore archive;
  double loopUtilization;
  double outboundLossShare;
  double inboundLossShare;
  private double cpuWaitShare;
  long inputNanosPerByte;

  /** A scripted test holds nothing back unless it asks for that. */
  CycleSettings cycleSettings = new CycleSettings(Duration.ZERO, Duration.ZERO, Duration.ZERO, 1);

  SimulatedHost(SimulatedNetwork network, int index, String name) {
    this.network = network;
    this.index = index;
    this.name = name;
  }

  /** Lets an exception of a state machine stop its replica. By default it ends the run. */
  public void allowReplicaFailures() {
    areReplicaFailuresAllowed = true;
  }

  public String getName() {
    return name;
  }

  /** Starts a process with {@code loopCount} loops, and powers the host on if it was off. */
  public SimulatedProcess startProcess(int loopCount) {
    if (!isPoweredOn) {
      isPoweredOn = true;
      network.resumeConnections();
    }
    return new SimulatedProcess(this, loopCount);
  }

  public long getWallMicros() {
    return START_WALL_MICROS + network.scheduler.getNanos() / 1000 + clockOffsetMicros;
  }

  public long getClockOffsetMicros() {
    return clockOffsetMicros;
  }

  /** Makes the wall clock jump to {@code clockOffsetMicros} from the true time. */
  public void setClockOffsetMicros(long clockOffsetMicros) {
    this.clockOffsetMicros = clockOffsetMicros;
  }

  /** Sets the utilization that the host's loops report. Their tasks still take no time. */
  public void setLoopUtilization(double loopUtilization) {
    this.loopUtilization = loopUtilization;
  }

  /** Sets the shares of the host's TCP segments that arrive only after a retransmission. */
  public void setPacketLoss(double outboundShare, double inboundShare) {
    outboundLossShare = outboundShare;
    inboundLossShare = inboundShare;
  }

  public double getCpuWaitShare() {
    return cpuWaitShare;
  }

  /** Sets the wait for processors that the kernel reports. It delays no task. */
  public void setCpuWaitShare(double cpuWaitShare) {
    this.cpuWaitShare = cpuWaitShare;
  }

  /**
   * Makes the host's loops take time: after an iteration, a loop is busy for {@code nanosPerByte}
   * for each byte that it has read, and reports that as its utilization.
   */
  public void setInputCost(long nanosPerByte) {
    inputNanosPerByte = nanosPerByte;
  }

  /** Sets the {@code archive-url} of the host's processes. For running ones it is a mount. */
  public void setArchive(@Nullable ObjectStore archive) {
    this.archive = archive;
  }

  /** Sets the intervals of the processes that start later. */
  public void setCycleSettings(CycleSettings cycleSettings) {
    this.cycleSettings = cycleSettings;
  }

  @Override
  public String toString() {
    return name;
  }
}
