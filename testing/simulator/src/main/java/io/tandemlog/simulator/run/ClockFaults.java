package io.tandemlog.simulator.run;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Makes any number of wall clocks wrong. Some stay wrong until the end of the run. */
final class ClockFaults {
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private final TransientFaults transientFaults;

  ClockFaults(SimulatedCluster cluster, RandomGenerator random, TransientFaults transientFaults) {
    this.cluster = cluster;
    this.random = random;
    this.transientFaults = transientFaults;
  }

  void skewClocks() {
    long maxSkewMicros = 1000L << random.nextInt(9);
    cluster.getScheduler().trace(() -> "FAULT clock skew up to " + maxSkewMicros + " us");
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().setClockOffsetMicros(random.nextLong(-maxSkewMicros, maxSkewMicros));
    }
  }

  /** Steps some clocks together, as a bad time server does, and returns their nodes. */
  List<SimulatedNode> stepRandomClocks() {
    List<SimulatedNode> shuffled = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(shuffled, random);
    List<SimulatedNode> nodes = shuffled.subList(0, 1 + random.nextInt(shuffled.size()));
    long stepMicros = random.nextBoolean() ? drawStepMicros() : -drawStepMicros();
    long correctionMicros = random.nextBoolean() ? -stepMicros : 0;
    stepClocks(nodes, stepMicros);
    transientFaults.scheduleRepair(
        "step of " + stepMicros + " us on " + nodes + ", corrected by " + correctionMicros + " us",
        () -> stepClocks(nodes, correctionMicros));
    return nodes;
  }

  void restartWithWrongClocks() {
    List<SimulatedNode> wrongNodes = stepRandomClocks();
    for (SimulatedNode node : random.nextBoolean() ? wrongNodes : cluster.getNodes()) {
      transientFaults.crash(node, false);
    }
  }

  /**
   * A monotonic clock stops during a suspend, so a node sees a short pause and a wall clock step.
   */
  void suspendAllNodes() {
    List<SimulatedProcess> processes =
        cluster.getNodes().stream().map(SimulatedNode::getProcess).toList();
    processes.forEach(SimulatedProcess::pause);
    long durationMicros = drawStepMicros();
    stepClocks(cluster.getNodes(), durationMicros);
    transientFaults.scheduleRepair(
        "suspend of all nodes for " + durationMicros + " us",
        () -> processes.forEach(SimulatedProcess::resume));
  }

  /** Returns 1 s to 17 years, evenly distributed over the orders of magnitude. */
  private long drawStepMicros() {
    long minMicros = TimeUnit.SECONDS.toMicros(1) << random.nextInt(29);
    return random.nextLong(minMicros, 2 * minMicros);
  }

  private static void stepClocks(List<SimulatedNode> nodes, long stepMicros) {
    for (SimulatedNode node : nodes) {
      SimulatedHost host = node.getHost();
      host.setClockOffsetMicros(host.getClockOffsetMicros() + stepMicros);
    }
  }
}
