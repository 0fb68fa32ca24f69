package io.tandemlog.bench.fault;

import io.tandemlog.bench.load.Outage;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Tells the load which streams the injected faults leave without a majority. Thread-safe. */
final class OutageTracker {
  /** How long before a fault the load must know it, so that no exchange in flight is unmarked. */
  static final long NOTICE_MICROS = 250_000;

  private static final int PROBE_STREAM_COUNT = 1000;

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
        Predicate<String> isUnavailable =
            admin
                .getPlacement(TargetSelector.STATUS_TIMEOUT)
                .selectUnavailableStreams(Set.copyOf(stoppedAddresses));
        Runnable removeStreams = outage.addStreams(isUnavailable);
        return () -> runWhenServed(isUnavailable, removeStreams);
      }
    } catch (IOException e) {
      notes.add("the affected exchanges are unknown: " + e.getMessage());
    }
    return () -> {};
  }

  /** A killed node takes seconds to start, and the outage lasts until then. */
  private void runWhenServed(Predicate<String> isUnavailable, Runnable task) {
    List<String> probes =
        IntStream.range(0, PROBE_STREAM_COUNT)
            .mapToObj(index -> "outage-probe-" + index)
            .filter(isUnavailable)
            .toList();
    if (probes.isEmpty()) {
      task.run();
    } else {
      var _ = admin.waitUntilServed(probes).whenComplete((_, _) -> task.run());
    }
  }
}
