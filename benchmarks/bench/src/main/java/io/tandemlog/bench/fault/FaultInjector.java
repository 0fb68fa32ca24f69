package io.tandemlog.bench.fault;

import io.tandemlog.bench.load.Outage;
import io.tandemlog.bench.load.RunClock;
import io.tandemlog.bench.report.Metrics;
import io.tandemlog.bench.report.PartialReport;
import io.tandemlog.bench.resources.ServerMonitor;
import io.tandemlog.bench.workload.Fault;
import io.tandemlog.bench.workload.Workload;
import io.tandemlog.localcluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** Applies and undoes a workload's node faults at their times. Thread-safe. */
public final class FaultInjector implements AutoCloseable {
  private static final long HEALTH_POLL_MILLIS = 1000;

  private interface NodeAction {
    void apply(int node) throws IOException, InterruptedException;
  }

  private final DisposableCluster cluster;
  private final LocalCluster nodes;
  private final ServerMonitor monitor;
  private final TargetSelector selector;
  private final OutageTracker outageTracker;
  private final Metrics metrics;
  private final Consumer<String> progress;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("bench-fault").daemon().factory());
  private final List<Future<?>> runningFaults = new ArrayList<>();
  private final List<PartialReport.FaultEvent> events = new CopyOnWriteArrayList<>();

  /**
   * Keeps the faults on each node apart. It is fair, so that they run in the order of their times.
   */
  private final Lock roundLock = new ReentrantLock(true);

  public FaultInjector(
      DisposableCluster cluster,
      ServerMonitor monitor,
      ClusterAdmin admin,
      Outage outage,
      Metrics metrics,
      Consumer<String> progress) {
    this.cluster = cluster;
    this.nodes = cluster.getNodes();
    this.monitor = monitor;
    this.selector = new TargetSelector(nodes, monitor, admin);
    this.outageTracker = new OutageTracker(nodes, admin, outage);
    this.metrics = metrics;
    this.progress = progress;
  }

  public void start(Workload workload, RunClock clock) {
    Random seeds = new Random(workload.seed());
    for (Fault fault : workload.faults()) {
      Random random = new Random(seeds.nextLong());
      if (fault.action() != Fault.Action.CRASH_CLIENT && !fault.isRandom()) {
        runningFaults.add(
            executor.submit(
                () -> {
                  boolean mayCauseOutage = fault.action().stopsReplicas() && fault.count() > 1;
                  clock.sleepUntil(
                      fault.startMicros() - (mayCauseOutage ? OutageTracker.NOTICE_MICROS : 0));
                  if (fault.target() == Fault.Target.EACH) {
                    runFaultOnEachNode(fault, clock, random, workload.getDurationMicros());
                  } else {
                    runFaultOnSelectedNodes(fault, clock, random);
                  }
                  return true;
                }));
      }
    }
    runningFaults.add(
        executor.submit(
            () -> {
              runRandomFaults(workload, clock, seeds);
              return true;
            }));
  }

  /**
   * Applies the random faults one at a time, with the gaps that they were drawn with. One that
   * destroys data could take a majority's copies while any replica is behind, so later faults pass
   * it until the cluster is healthy.
   */
  private void runRandomFaults(Workload workload, RunClock clock, Random random)
      throws IOException, InterruptedException {
    List<Fault> schedule = workload.faults().stream().filter(Fault::isRandom).toList();
    List<Fault> remaining = new ArrayList<>(schedule);
    long delayMicros = 0;
    for (Fault slot : schedule) {
      if (slot.getEndMicros() + delayMicros > workload.getDurationMicros()) {
        return;
      }
      clock.sleepUntil(slot.startMicros() + delayMicros);
      boolean isHealthy = selector.isHealthy();
      Fault fault =
          remaining.stream()
              .filter(next -> isHealthy || !next.action().destroysData())
              .findFirst()
              .orElse(null);
      if (fault != null) {
        remaining.remove(fault);
        runFaultOnSelectedNodes(fault, clock, random);
        delayMicros = clock.getMicros() - slot.getEndMicros();
      }
    }
  }

  private void runFaultOnSelectedNodes(Fault fault, RunClock clock, Random random)
      throws IOException, InterruptedException {
    List<String> notes = new CopyOnWriteArrayList<>();
    runFault(fault, selector.reserveTargets(fault, random, notes), clock, random, notes);
  }

  private void runFaultOnEachNode(Fault fault, RunClock clock, Random random, long endMicros)
      throws IOException, InterruptedException {
    roundLock.lockInterruptibly();
    try {
      for (int node = 0; node < nodes.getNodeCount(); node++) {
        do {
          Thread.sleep(HEALTH_POLL_MILLIS);
          if (clock.getMicros() > endMicros) {
            throw new IOException(
                "the load ended before " + fault.action() + " reached node " + node);
          }
        } while (!(selector.isHealthy() && selector.tryReserve(node)));
        runFault(fault, List.of(node), clock, random, new CopyOnWriteArrayList<>());
      }
    } finally {
      roundLock.unlock();
    }
  }

  private void runFault(
      Fault fault, List<Integer> targets, RunClock clock, Random random, List<String> notes)
      throws IOException, InterruptedException {
    Runnable endOutage =
        fault.action().stopsReplicas() ? outageTracker.addStoppedNodes(targets, notes) : () -> {};
    if (!fault.isRandom()) {
      clock.sleepUntil(fault.startMicros());
    }
    if (fault.action().beginsWithExit()) {
      monitor.recordFinalTotals();
    }
    long startMicros = clock.getMicros();
    applyToAll(targets, node -> beginFault(fault, node, random, notes));
    PartialReport.FaultEvent event =
        PartialReport.FaultEvent.create(
            fault,
            (double) startMicros / Workload.MICROS_PER_SECOND,
            targets,
            notes.isEmpty() ? null : String.join("; ", notes));
    events.add(event);
    progress.accept(
        "fault: %s, nodes %s, for %s s %s"
            .formatted(event.action(), targets, event.forS(), String.join("; ", notes))
            .strip());
    // A slow copy must not use up the time in which the node moves past it.
    long baseMicros = fault.action() == Fault.Action.ROLLBACK ? clock.getMicros() : startMicros;
    long endMicros = baseMicros + fault.durationMicros();
    if (fault.action() == Fault.Action.STARVE) {
      applyToAll(
          targets,
          node ->
              CpuStarvation.starveProcess(
                  ProcessHandle.of(nodes.getPid(node).orElseThrow()).orElseThrow(),
                  fault.stoppedShare(),
                  endMicros,
                  clock,
                  random));
    }
    clock.sleepUntil(endMicros);
    applyToAll(targets, node -> endFault(fault.action(), node));
    endOutage.run();
    selector.releaseTargets(targets);
    if (!targets.isEmpty()) {
      progress.accept("fault ended: nodes " + targets + " run again");
    }
  }

  private void beginFault(Fault fault, int node, Random random, List<String> notes)
      throws IOException, InterruptedException {
    Fault.Action action = fault.action();
    switch (action) {
      case KILL -> nodes.killNode(node);
      case STOP -> nodes.stopNode(node);
      case PAUSE -> nodes.pauseNode(node);
      case ISOLATE -> cluster.getProxy().setIsolated(node, true);
      case DELAY ->
          cluster.getProxy().setDelay(node, Duration.of(fault.delayMicros(), ChronoUnit.MICROS));
      case STARVE -> {}
      case WIPE -> nodes.wipeNode(node);
      case ROLLBACK -> {
        // A copy of a paused node is a state that a crash could have left.
        nodes.pauseNode(node);
        DiskFaults.copyDirectory(nodes.getDataDirectory(node), getCopyDirectory(node));
        nodes.resumeNode(node);
      }
      case CORRUPT -> {
        nodes.killNode(node);
        notes.add("flipped bits in " + DiskFaults.flipBits(nodes.getDataDirectory(node), random));
      }
      case CRASH_CLIENT -> throw new IllegalStateException(action + " has no target node");
    }
  }

  private void endFault(Fault.Action action, int node) throws IOException, InterruptedException {
    switch (action) {
      case KILL, STOP, WIPE, CORRUPT -> nodes.restartNode(node);
      case PAUSE -> nodes.resumeNode(node);
      case ISOLATE -> cluster.getProxy().setIsolated(node, false);
      case DELAY -> cluster.getProxy().setDelay(node, Duration.ZERO);
      case STARVE -> {}
      case ROLLBACK -> {
        monitor.recordFinalTotals();
        nodes.wipeNode(node);
        Files.move(
            getCopyDirectory(node),
            nodes.getDataDirectory(node),
            StandardCopyOption.REPLACE_EXISTING);
        nodes.restartNode(node);
      }
      case CRASH_CLIENT -> throw new IllegalStateException(action + " has no target node");
    }
  }

  private Path getCopyDirectory(int node) {
    return nodes.getDataDirectory(node).resolveSibling("earlier-data");
  }

  // In parallel, so that a fault on all nodes leaves none time to react to the others.
  private void applyToAll(List<Integer> targets, NodeAction action) throws InterruptedException {
    List<Callable<Boolean>> tasks = new ArrayList<>();
    for (int node : targets) {
      tasks.add(
          () -> {
            action.apply(node);
            return true;
          });
    }
    awaitAll(executor.invokeAll(tasks));
  }

  private void awaitAll(List<? extends Future<?>> futures) throws InterruptedException {
    for (Future<?> future : futures) {
      try {
        future.get();
      } catch (ExecutionException e) {
        metrics.addError("cannot apply a fault: " + e.getCause());
      }
    }
  }

  /** A node never deletes quarantined data, and a long run would fill the disk with it. */
  public void deleteQuarantinedData() throws IOException {
    for (int node = 0; node < nodes.getNodeCount(); node++) {
      Path directory = nodes.getDataDirectory(node).resolve("tandem.quarantined");
      if (Files.exists(directory) && selector.tryReserve(node)) {
        try {
          progress.accept("node " + node + " has quarantined its data");
          LocalCluster.deleteRecursively(directory);
        } finally {
          selector.releaseTargets(List.of(node));
        }
      }
    }
  }

  /** Fails the run for each node that has exited by itself. Such a node stays down. */
  public void reportExitedNodes() throws IOException {
    for (int node : selector.reserveExitedNodes()) {
      if (cluster.isRemoved()) {
        return;
      }
      metrics.addError("node " + node + " exited by itself");
      progress.accept("node " + node + " exited by itself; its log ends with:");
      cluster.printLogTail(node);
    }
  }

  /** Waits until every fault has been undone. */
  public void awaitFaults() throws InterruptedException {
    awaitAll(runningFaults);
  }

  /** Returns the faults that have begun. */
  public List<PartialReport.FaultEvent> getEvents() {
    return List.copyOf(events);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
