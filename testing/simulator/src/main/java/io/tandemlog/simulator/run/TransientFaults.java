package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleConsumer;
import java.util.random.RandomGenerator;

/** Faults that destroy no synced data. Any number may overlap, and each ends by itself. */
final class TransientFaults {
  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final RandomGenerator random;
  private final Set<Runnable> pendingRepairs = new LinkedHashSet<>();

  /** A repair's timer has no effect once this has changed. */
  private int holdCount;

  TransientFaults(SimulatedCluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    scheduler = cluster.getScheduler();
    network = cluster.getNetwork();
  }

  /** Ends every fault now. Clocks stay wrong. */
  void repairAll() {
    List.copyOf(pendingRepairs).forEach(this::runRepair);
  }

  /** Keeps the present faults until {@link #releaseRepairs}. */
  void holdRepairs() {
    holdCount++;
  }

  /** Lets each fault end after a new random duration. */
  void releaseRepairs() {
    pendingRepairs.forEach(this::startRepairTimer);
  }

  void crash(SimulatedNode node, boolean isPowerLoss) {
    if (isPowerLoss) {
      node.powerOff();
    } else {
      node.kill();
    }
    scheduleRepair("crash of " + node, node::start);
  }

  void stopGracefully(SimulatedNode node) {
    if (node.isServing()) {
      node.stop();
      SimulatedProcess process = node.getProcess();
      scheduleRepair(
          "graceful stop of " + node,
          () -> {
            if (process.isAlive()) {
              node.kill();
            }
            node.start();
          });
    }
  }

  void pause(SimulatedProcess process) {
    process.pause();
    scheduleRepair("pause of " + process.getHost(), process::resume);
  }

  void starve(SimulatedProcess process) {
    DoubleConsumer setShare =
        ((DoubleConsumer) process::setStoppedShare).andThen(process.getHost()::setCpuWaitShare);
    setShare.accept(random.nextDouble(0.3, 0.9));
    scheduleRepair("starved CPU of " + process.getHost(), () -> setShare.accept(0));
  }

  void delayNetwork(SimulatedHost host) {
    long delayNanos = MILLISECOND << random.nextInt(9);
    double lossShare = random.nextBoolean() ? 0 : random.nextDouble(0.1);
    network.setExtraDelay(host, delayNanos);
    host.setPacketLoss(lossShare, 0);
    scheduleRepair(
        "network delay of " + delayNanos + " ns and loss of " + lossShare + " at " + host,
        () -> {
          network.setExtraDelay(host, 0);
          host.setPacketLoss(0, 0);
        });
  }

  void partition(List<SimulatedNode> side) {
    cluster.partition(side);
    scheduleRepair("partition around " + side, network::heal);
  }

  void cut(List<SimulatedHost> sources, List<SimulatedHost> destinations, boolean isOneWay) {
    for (SimulatedHost source : sources) {
      for (SimulatedHost destination : destinations) {
        if (source.equals(destination)) {
          continue;
        }
        network.cutOneWay(source, destination);
        if (!isOneWay) {
          network.cutOneWay(destination, source);
        }
      }
    }
    scheduleRepair(
        "cut of " + sources + (isOneWay ? " to " : " and ") + destinations, network::heal);
  }

  /**
   * Restarts a node with a hard limit that resets its sessions under the simulator's small load.
   */
  void lowerSessionLimit(SimulatedNode node) {
    long limitBytes = 4L << 10 << random.nextInt(4);
    node.restartWithSessionLimit(limitBytes);
    scheduleRepair(
        "session limit of " + limitBytes + " bytes at " + node,
        () -> node.restartWithSessionLimit(cluster.getSettings().sessions().hardLimitBytes()));
  }

  void slowDisk(SimulatedNode node) {
    long delayNanos = (5 * MILLISECOND) << random.nextInt(8);
    node.getDisk().setExtraSyncDelayNanos(delayNanos);
    scheduleRepair(
        "sync delay of " + delayNanos + " ns at " + node,
        () -> node.getDisk().setExtraSyncDelayNanos(0));
  }

  /** Makes a replication round take about as long as the recovery timeouts, so that they race. */
  void slowAllDisks() {
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(
        node -> node.getDisk().setExtraSyncDelayNanos(random.nextLong(400 * MILLISECOND)));
    scheduleRepair(
        "slow disks everywhere",
        () -> nodes.forEach(node -> node.getDisk().setExtraSyncDelayNanos(0)));
  }

  /** Delays a node's blocking jobs, so that it stores entries faster than it can apply them. */
  void slowReads(SimulatedNode node) {
    long delayNanos = (10 * MILLISECOND) << random.nextInt(6);
    SimulatedProcess process = node.getProcess();
    process.setWorkDelayNanos(delayNanos);
    scheduleRepair(
        "read delay of " + delayNanos + " ns at " + node,
        () -> process.setWorkDelayNanos(cluster.getSettings().syncDelayNanos()));
  }

  void hangDisk(SimulatedNode node) {
    node.getDisk().setHung(true);
    scheduleRepair("hung disk of " + node, () -> node.getDisk().setHung(false));
  }

  void fillDisk(SimulatedNode node) {
    long reserveBytes = cluster.getSettings().storage().reserveBytes();
    // Below half of the reserve, a replica also stops taking its leaders' records.
    node.getDisk()
        .limitFreeBytes(
            random.nextInt(3) == 0
                ? reserveBytes / 2 + random.nextLong(reserveBytes / 8)
                : reserveBytes - 1);
    scheduleRepair("full disk of " + node, () -> node.getDisk().setNearlyFull(false));
  }

  /** A busy loop coalesces more, and throttles catch-up and new follows. */
  void changeLoopUtilization() {
    scheduler.trace(() -> "FAULT busy loops");
    cluster.getNodes().forEach(node -> node.getHost().setLoopUtilization(random.nextDouble()));
  }

  /** Runs {@code action} after 1 ms to 8 s, so that some faults end before anyone notices. */
  void scheduleRepair(String description, Runnable action) {
    scheduler.trace(() -> "FAULT " + description);
    Runnable repair =
        () -> {
          scheduler.trace(() -> "REPAIR " + description);
          action.run();
        };
    pendingRepairs.add(repair);
    startRepairTimer(repair);
  }

  private void startRepairTimer(Runnable repair) {
    int expectedHoldCount = holdCount;
    long maxDurationNanos =
        random.nextInt(4) == 0 ? 50 * MILLISECOND : (SECOND / 2) << random.nextInt(5);
    scheduler.schedule(
        random.nextLong(MILLISECOND, maxDurationNanos),
        () -> {
          if (holdCount == expectedHoldCount) {
            runRepair(repair);
          }
        });
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }
}
