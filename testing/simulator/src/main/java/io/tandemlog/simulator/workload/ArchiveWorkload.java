package io.tandemlog.simulator.workload;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.archive.memory.MemoryObjectStore;
import io.tandemlog.client.TandemClient;
import io.tandemlog.simulator.cluster.ArchiveContents;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Has the records of the other workloads archived after a second, in a store that fails, hangs,
 * changes bytes or is absent on one node. Their checks then cover archived records, and this one
 * checks the store's objects.
 */
public final class ArchiveWorkload {
  /** Two sweeps find an unused object, and as many precede the rewrite that makes it unused. */
  private static final int MAX_SWEEP_INTERVAL_COUNT = 400;

  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private @Nullable SimulatedNode unmountedNode;
  private boolean isStopped;

  private ArchiveWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    random = cluster.getScheduler().splitRandom();
  }

  /** Returns what the arguments of another workload's rule need, to keep its streams archived. */
  static String formatRuleArguments(SimulatedCluster cluster) {
    return cluster.hasArchive() ? ",\"archive_after_s\":1" : "";
  }

  /** Requires a cluster with an archive, and without faults. */
  public static ArchiveWorkload startWorkload(SimulatedCluster cluster) {
    TandemClient client = cluster.addClient().client();
    cluster.waitFor(
        client.admin("retention", "{\"prefix\":\"\"" + formatRuleArguments(cluster) + "}"));
    client.close();
    ArchiveWorkload workload = new ArchiveWorkload(cluster);
    workload.changeFault();
    return workload;
  }

  public void stop() {
    isStopped = true;
    changeFault();
  }

  /** Runs until the store has exactly the objects that the replicas refer to. */
  public void finish() {
    Scheduler scheduler = cluster.getScheduler();
    long intervalNanos = cluster.getSettings().data().maintenanceInterval().toNanos();
    long deadlineNanos =
        scheduler.getNanos()
            + MAX_SWEEP_INTERVAL_COUNT * intervalNanos
            + SimulatedCluster.TIMEOUT_NANOS;
    for (String problem; (problem = new ArchiveContents(cluster).findProblem()) != null; ) {
      if (scheduler.getNanos() > deadlineNanos) {
        throw new AssertionError("timed out waiting for " + problem);
      }
      ArchiveContents.backdateOwners(cluster.getNetwork().getArchive());
      ArchiveContents.unlockDeletions(cluster.getNetwork().getArchive());
      scheduler.runFor(SECOND);
    }
  }

  private void changeFault() {
    int faultIndex = isStopped ? -1 : random.nextInt(12);
    MemoryObjectStore store = cluster.getNetwork().getArchive();
    store.setFailurePercent(faultIndex == 0 ? 100 : faultIndex == 1 ? 20 : 0);
    store.setDamagedUploadPercent(faultIndex == 3 ? 30 : 0);
    store.setDamagedResponsePercent(faultIndex == 3 ? 10 : 0);
    store.setStallPercent(faultIndex == 4 ? 2 : 0);
    store.setLatencyNanos(faultIndex == 5 ? 500 * MILLISECOND : 0);
    if (unmountedNode != null) {
      unmountedNode.getHost().setArchive(store);
    }
    // A single node is a majority until the archive's id is committed.
    List<SimulatedNode> nodes = cluster.getNodes();
    unmountedNode =
        faultIndex == 6 && nodes.size() > 1 ? nodes.get(random.nextInt(nodes.size())) : null;
    if (unmountedNode != null) {
      unmountedNode.getHost().setArchive(new MemoryObjectStore(1));
    }
    cluster
        .getNetwork()
        .setTransferDelayNanos(faultIndex == 2 ? (50 * MILLISECOND) << random.nextInt(8) : 0);
    if (!isStopped) {
      cluster.getScheduler().schedule(random.nextLong(2 * SECOND), this::changeFault);
    }
  }
}
