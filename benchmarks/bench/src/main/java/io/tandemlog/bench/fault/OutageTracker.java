package io.tandemlog.bench.fault;

import io.tandemlog.bench.load.Outage;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Tells the load which streams the injected faults leave without a majority. Thread-safe. */
final class OutageTracker {
  /** How long before a fault the load must know it, so that no exchange in flight is unmarked. */
  static final long NOTICE_MICROS = 250_000;

  private final LocalCluster nodes;
  private final ClusterAdmin admin;
  private final Outage outage;
  private final Set<String> stoppedAddresses = ConcurrentHashMap.newKeySet();

  OutageTracker(LocalCluster nodes, ClusterAdmin admin, Outage outage) {
    this.nodes = nodes;
    this.admin = admin;
    this.outage = outage;
  }

  /**
   * Counts the nodes {@code targets} as stopped until the result is run. {@code notes} gets any
   * failure.
   */
  Runnable addStoppedNodes(List<Integer> targets, List<String> notes) throws InterruptedException {
    List<String> addresses = targets.stream().map(nodes::getAdvertisedAddress).toList();
    stoppedAddresses.addAll(addresses);
    Runnable removeStreams = addUnavailableStreams(notes);
    return () -> {
      removeStreams.run();
      addresses.forEach(stoppedAddresses::remove);
    };
  }

  private Runnable addUnavailableStreams(List<String> notes) throws InterruptedException {
    try {
      if (stoppedAddresses.size() > 1 || nodes.getNodeCount() < 3) {
        return outage.addStreams(
            admin
                .getPlacement(TargetSelector.STATUS_TIMEOUT)
                .selectUnavailableStreams(Set.copyOf(stoppedAddresses)));
      }
    } catch (IOException e) {
      notes.add("the affected exchanges are unknown: " + e.getMessage());
    }
    return () -> {};
  }
}
