package io.tandemlog.bench.fault;

import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Chooses the nodes of each fault among those that have no other fault. Thread-safe. */
final class TargetSelector {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final LocalCluster nodes;
  private final ServerMonitor monitor;
  private final ClusterAdmin admin;
  private final BitSet reservedNodes = new BitSet();

  TargetSelector(LocalCluster nodes, ServerMonitor monitor, ClusterAdmin admin) {
    this.nodes = nodes;
    this.monitor = monitor;
    this.admin = admin;
  }

  /** Returns the targets, which the caller releases. {@code notes} gets any deviation. */
  List<Integer> reserveTargets(Fault fault, Random random, List<String> notes)
      throws InterruptedException {
    List<Integer> candidates =
        new ArrayList<>(IntStream.range(0, nodes.getNodeCount()).boxed().toList());
    Collections.shuffle(candidates, random);
    try {
      if (fault.target() == Fault.Target.CONTROLLER) {
        List<String> members = admin.getControllerAddresses(STATUS_TIMEOUT).reversed();
        candidates.sort(
            Comparator.comparingInt(node -> -members.indexOf(nodes.getAdvertisedAddress(node))));
      } else if (fault.target() == Fault.Target.REPLICA_SET) {
        List<String> members = admin.getPlacement(STATUS_TIMEOUT).selectReplicaSet(random);
        candidates.removeIf(node -> !members.contains(nodes.getAdvertisedAddress(node)));
      }
    } catch (IOException e) {
      notes.add("random target: " + e.getMessage());
    }
    if (fault.target() == Fault.Target.BUSIEST) {
      double[] cpuSeconds = new double[nodes.getNodeCount()];
      Arrays.setAll(cpuSeconds, node -> monitor.getRecentCpuSeconds(nodes.getPid(node).orElse(0)));
      candidates.sort(Comparator.comparingDouble(node -> -cpuSeconds[node]));
    }
    List<Integer> targets = reserveFirst(candidates, fault.count());
    if (targets.size() < fault.count()) {
      notes.add("only " + targets.size() + " nodes had no other fault");
    }
    return targets;
  }

  boolean isHealthy() throws InterruptedException {
    try {
      return admin.isHealthy(STATUS_TIMEOUT);
    } catch (IOException _) {
      return false;
    }
  }

  boolean tryReserve(int node) {
    return !reserveFirst(List.of(node), 1).isEmpty();
  }

  private synchronized List<Integer> reserveFirst(List<Integer> candidates, int count) {
    List<Integer> targets =
        candidates.stream().filter(node -> !reservedNodes.get(node)).limit(count).toList();
    targets.forEach(reservedNodes::set);
    return targets;
  }

  /** Reserves and returns the nodes that are not running although they have no fault. */
  synchronized List<Integer> reserveExitedNodes() {
    return reserveFirst(
        IntStream.range(0, nodes.getNodeCount())
            .filter(node -> !nodes.isRunning(node))
            .boxed()
            .toList(),
        nodes.getNodeCount());
  }

  synchronized void releaseTargets(List<Integer> targets) {
    targets.forEach(reservedNodes::clear);
  }
}
