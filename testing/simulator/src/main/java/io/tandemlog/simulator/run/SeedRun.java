package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.checker.history.HistoryChecker;
import io.tandemlog.checker.history.Request;
import io.tandemlog.checker.history.SeenState;
import io.tandemlog.checker.history.Violation;
import io.tandemlog.server.kernel.CycleSettings;
import io.tandemlog.server.kernel.HashRule;
import io.tandemlog.server.kernel.Windows;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.RandomPartitions;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.simulator.runtime.TrackingAllocator;
import io.tandemlog.simulator.workload.AgentWorkload;
import io.tandemlog.simulator.workload.ArchiveWorkload;
import io.tandemlog.simulator.workload.BackupWorkload;
import io.tandemlog.simulator.workload.ExpiryWorkload;
import io.tandemlog.simulator.workload.GroupWorkload;
import io.tandemlog.simulator.workload.LifeCycleWorkload;
import io.tandemlog.simulator.workload.PositionWorkload;
import io.tandemlog.simulator.workload.PrefixReadWorkload;
import io.tandemlog.simulator.workload.PrefixWorkload;
import io.tandemlog.simulator.workload.QuotaWorkload;
import io.tandemlog.simulator.workload.RetentionWorkload;
import io.tandemlog.simulator.workload.Workload;
import io.tandemlog.simulator.workload.WorkloadSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One seed: faults under load, then a period without faults in which everything must finish. */
public final class SeedRun {

  private static final long MAX_EVENTS_PER_NODE = 5_000_000;
  private static final int MAX_FINAL_READ_COUNT = 50;
  private static final int MAX_REPORTED_VIOLATION_COUNT = 5;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Administrator administrator;

  private final Map<String, Long> counts = new TreeMap<>();

  private SeedRun(Scheduler scheduler, OptionalInt nodeCount) {
    this.scheduler = scheduler;
    RandomGenerator random = scheduler.getRandom();

    ClusterSettings settings =
        ClusterSettings.createRandom(random, nodeCount.orElseGet(() -> drawNodeCount(random)));
    scheduler.setMaxEventCount(MAX_EVENTS_PER_NODE * settings.nodeCount());
    cluster = new SimulatedCluster(scheduler, settings, random.nextInt(4) == 0 ? "" : "secret");
    if (random.nextBoolean()) {
      cluster.setPartitions(RandomPartitions.createMap(random, settings.partitionCount()));
    }
    if (random.nextInt(4) == 0) {
      // The cluster takes the longest windows of its founders.
      cluster
          .getNode(random.nextInt(settings.nodeCount()))
          .setWindows(Windows.of(Duration.ofSeconds(1), Duration.ofSeconds(1)));
    }
    boolean isBusy = random.nextInt(3) == 0;
    cluster.getNodes().forEach(node -> configureCycle(node.getHost(), isBusy, random));
    // Sweeps at the default interval would make a run minutes long.
    if (settings.data().maintenanceInterval().toSeconds() == 0 && random.nextInt(3) == 0) {
      cluster.enableArchive();
    }
    if (random.nextInt(6) == 0) {
      // The guarantees take 2 to 4 MiB, so the budgets can borrow little or nothing.
      long poolBytes = 1L << random.nextInt(20, 23);
      cluster.getNodes().forEach(node -> node.setMemoryPoolBytes(poolBytes));
    }
    cluster.putStoresOnDisks();
    administrator = new Administrator(cluster);
  }

  /** A simulated load rarely lengthens the cycle by itself. */
  private static void configureCycle(SimulatedHost host, boolean isBusy, RandomGenerator random) {
    CycleSettings defaults = CycleSettings.DEFAULT;
    host.setLoopUtilization(isBusy ? random.nextDouble(0.6) : 0);
    host.setCycleSettings(
        new CycleSettings(
            random.nextInt(4) == 0 ? Duration.ZERO : defaults.length(),
            random.nextInt(4) == 0 ? Duration.ZERO : defaults.syncInterval(),
            random.nextInt(4) == 0 ? Duration.ZERO : defaults.maxHold(),
            random.nextBoolean() ? defaults.packetsPerSecond() : 300));
  }

  /** Runs {@code seed} with every kind of fault allowed. */
  public static SeedResult runSeed(long seed) {
    return runSeed(seed, new Scheduler(seed), EnumSet.allOf(Fault.class), OptionalInt.empty());
  }

  static SeedResult runSeed(
      long seed, Scheduler scheduler, Set<Fault> allowedFaults, OptionalInt nodeCount) {
    SeedRun run = new SeedRun(scheduler, nodeCount);
    Throwable failure = null;
    try {
      run.runPhases(allowedFaults);
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = e;
      scheduler.trace(() -> "replicas at the failure:" + new ReplicaStatuses(run.cluster));
    }
    run.counts.putAll(run.cluster.getCounts());
    return new SeedResult(
        seed,
        failure,
        scheduler.getTraceHash(),
        scheduler.getEventCount(),
        scheduler.getNanos(),
        run.counts);
  }

  /** Small clusters are cheap, and their faults overlap most. */
  private static int drawNodeCount(RandomGenerator random) {
    int sizeClass = random.nextInt(200);
    if (sizeClass < 5) {
      return sizeClass == 0 ? random.nextInt(16, 51) : random.nextInt(8, 16);
    }
    return sizeClass < 80 ? 3 : random.nextInt(4, 8);
  }

  private void runPhases(Set<Fault> allowedFaults) {
    RandomGenerator random = scheduler.getRandom();

    WorkloadSettings workloadSettings = WorkloadSettings.createRandom(random);
    scheduler.trace(
        () -> cluster.getSettings() + "\n" + cluster.getPartitions() + "\n" + workloadSettings);
    cluster.initialize();
    cluster.waitUntilReplicated();
    new DiskTrustOperator(cluster).watchGroups();
    new RecoveryOperator(cluster).watchGroups();
    TokenOperator tokens =
        cluster.getSecret().isEmpty() || random.nextBoolean() ? null : new TokenOperator(cluster);
    if (tokens != null) {
      tokens.createToken();
      tokens.watchSuspensions();
    }
    ArchiveWorkload archive = cluster.hasArchive() ? ArchiveWorkload.startWorkload(cluster) : null;
    ExpiryWorkload expiry =
        random.nextBoolean() ? ExpiryWorkload.startWorkload(cluster, counts) : null;
    LifeCycleWorkload lifeCycles =
        workloadSettings.features().contains(WorkloadSettings.Feature.LIFE_CYCLES)
            ? LifeCycleWorkload.startWorkload(cluster, counts)
            : null;
    if (workloadSettings.features().contains(WorkloadSettings.Feature.PLACEMENT_KEYS)
        && random.nextInt(3) == 0) {
      // As after an upgrade, the controller decides the rule under the workload and the faults.
      cluster.replaceHashRule(HashRule.PLACEMENT_KEY, HashRule.UNDECIDED);
    }
    Workload workload = new Workload(cluster, workloadSettings);
    FaultInjector injector = new FaultInjector(cluster, workload, administrator, allowedFaults);
    workload.start(workloadSettings.burstSize() * ((5 * MILLISECOND) << random.nextInt(3)));
    RetentionWorkload retention =
        workloadSettings.features().contains(WorkloadSettings.Feature.RETENTION_CHANGES)
            ? RetentionWorkload.startWorkload(cluster, counts)
            : null;
    QuotaWorkload quotas =
        workloadSettings.features().contains(WorkloadSettings.Feature.QUOTAS)
            ? QuotaWorkload.startWorkload(cluster)
            : null;
    AgentWorkload agent =
        workloadSettings.features().contains(WorkloadSettings.Feature.AGENTS)
            ? AgentWorkload.startWorkload(cluster, counts)
            : null;
    PrefixWorkload prefixes =
        workloadSettings.features().contains(WorkloadSettings.Feature.PREFIX_FOLLOWS)
            ? PrefixWorkload.startWorkload(cluster, counts)
            : null;
    PrefixReadWorkload prefixReads =
        prefixes != null ? PrefixReadWorkload.startWorkload(cluster, counts) : null;
    GroupWorkload group =
        workloadSettings.features().contains(WorkloadSettings.Feature.CONSUMER_GROUPS)
            ? GroupWorkload.startWorkload(cluster, counts)
            : null;
    PositionWorkload positions =
        random.nextBoolean() ? new PositionWorkload(cluster, "positions-", counts) : null;
    if (positions != null) {
      positions.start();
    }
    BackupWorkload backups =
        workloadSettings.features().contains(WorkloadSettings.Feature.BACKUPS)
            ? BackupWorkload.startWorkload(cluster, counts)
            : null;
    new SaturationDetector()
        .watchCluster(
            cluster,
            () -> {
              workload.stopIssuing();
              if (prefixReads != null) {
                prefixReads.stop();
              }
              if (backups != null) {
                backups.stop();
              }
            });
    injector.runFaults(random.nextLong(2 * SECOND, 12 * SECOND));

    scheduler.trace(() -> "faults have ended");
    workload.stop();
    if (archive != null) {
      archive.stop();
    }
    if (expiry != null) {
      expiry.stop();
    }
    if (lifeCycles != null) {
      lifeCycles.stop();
    }
    if (retention != null) {
      retention.stop();
    }
    if (quotas != null) {
      quotas.stop();
    }
    if (agent != null) {
      agent.stop();
    }
    if (prefixes != null) {
      prefixes.stop();
    }
    if (prefixReads != null) {
      prefixReads.stop();
    }
    if (group != null) {
      group.stop();
    }
    if (positions != null) {
      positions.stop();
    }
    if (backups != null) {
      backups.stop();
    }
    List<SeenState> finalStates;
    try {
      cluster.waitUntilNoProblem(injector::findPendingMembershipChange);
      cluster.waitUntilReplicated();
      if (quotas != null) {
        quotas.waitUntilLifted();
      }
      cluster.waitUntilNoProblem(workload::findPendingCall);
      workload.issueProbes();
      cluster.waitUntilNoProblem(workload::findPendingCall);
      recordConnectionCounts(workload);
      finalStates = checkHistoryOnceStable(workload);
    } catch (IllegalStateException e) {
      checkHistoryOfStuckCluster(workload);
      throw e;
    }
    // A transaction whose caller timed out could still commit, and make the final states stale.
    if (!workloadSettings.features().contains(WorkloadSettings.Feature.SHORT_TIMEOUTS)) {
      workload.checkListing(finalStates);
    }
    if (expiry != null) {
      expiry.finish();
    }
    if (lifeCycles != null) {
      lifeCycles.finish();
    }
    if (retention != null) {
      retention.finish();
    }
    if (quotas != null) {
      quotas.finish();
    }
    if (agent != null) {
      agent.finish();
    }
    if (prefixes != null) {
      prefixes.finish();
    }
    if (prefixReads != null) {
      prefixReads.finish();
    }
    if (group != null) {
      group.finish();
    }
    if (positions != null) {
      positions.finish();
    }
    if (backups != null) {
      backups.finish();
    }
    if (archive != null) {
      archive.finish();
    }
    cluster.waitUntilNoProblem(administrator::findStatusProblem);
    cluster.waitUntilQuiescent();
    cluster.waitUntilNoProblem(() -> new ReplicaStatuses(cluster).findRetiredReplicas());
    workload.closeClients();
    cluster.waitUntilNoProblem(this::findOverdueErasure);
    cluster.waitUntilNoProblem(cluster::findUnexplainedHistoryChange);
    // Retention would trim the records that these faults are checked with.
    if (!workloadSettings.features().contains(WorkloadSettings.Feature.RETENTION)) {
      injector.runFinalFaults();
    }
    if (tokens != null) {
      cluster.waitFor(tokens.startRead());
    }
    if (random.nextInt(8) == 0) {
      cluster.waitUntilNoProblem(this::findActivity);
    }
    workload.getRunningAndClosedClients().forEach(client -> checkBuffers(client.getProcess()));
    cluster.getNodes().forEach(node -> checkBuffers(node.getProcess()));
    checkMalformedFrameCount();
    counts.putAll(workload.getCounts());
    counts.putAll(injector.getCounts());
  }

  private @Nullable String findOverdueErasure() {
    return cluster.getNodes().stream()
        .filter(node -> node.isServing() && node.getNode().getErasureStatus().isOverdue())
        .map(node -> "the erasure on " + node.getHost())
        .findFirst()
        .orElse(null);
  }

  private void checkMalformedFrameCount() {
    long malformedCount = cluster.getCounts().getOrDefault("session.malformed_frame", 0L);
    int corruptedCount = cluster.getNetwork().getCorruptedFrameCount();
    if (malformedCount != corruptedCount) {
      throw new IllegalStateException(
          "nodes counted %d malformed frames, but the network corrupted %d"
              .formatted(malformedCount, corruptedCount));
    }
  }

  /** A wrong answer explains more than the lack of progress that follows from it. */
  private void checkHistoryOfStuckCluster(Workload workload) {
    List<SeenState> states = new ArrayList<>();
    Request read = workload.readAllStreams(states::addAll);
    if (scheduler.runUntil(() -> !states.isEmpty(), 5 * SECOND) && workload.isCoveredBy(states)) {
      checkHistory(workload, read);
    }
  }

  private void checkHistory(Workload workload, Request finalRead) {
    List<Violation> violations = HistoryChecker.findViolations(workload.getHistory(), finalRead);
    if (!violations.isEmpty()) {
      throw new AssertionError(
          violations.stream()
              .limit(MAX_REPORTED_VIOLATION_COUNT)
              .map(Violation::toString)
              .collect(Collectors.joining("\n")));
    }
  }

  /**
   * Reads all streams until two reads agree, with follows catching up in between. A transaction
   * whose caller timed out can commit at any time, and retention can trim at any time.
   */
  private List<SeenState> checkHistoryOnceStable(Workload workload) {
    List<SeenState> previousStates = List.of();
    for (int i = 1; ; i++) {
      cluster.waitUntilQuiescent();
      List<SeenState> states = new ArrayList<>();
      Request read = workload.readAllStreams(states::addAll);
      cluster.waitUntilNoProblem(workload::findPendingCall);
      if (states.isEmpty()) {
        if (i >= MAX_FINAL_READ_COUNT) {
          throw new IllegalStateException("the final read failed " + i + " times");
        }
      } else if (states.equals(previousStates)
          && (workload.isCoveredBy(states) || i >= MAX_FINAL_READ_COUNT)) {
        checkHistory(workload, read);
        return states;
      } else {
        // The checker reports a follow that is still incomplete, after any violation that explains
        // it.
        cluster.pollUntilNoProblem(() -> workload.findIncompleteFollow(states));
        previousStates = states;
      }
    }
  }

  /** Takes the lower of two samples: a pair that dials at once has two until the tie is broken. */
  private void recordConnectionCounts(Workload workload) {
    Map<String, Integer> earlierCounts = countConnections();
    if (earlierCounts.values().stream().anyMatch(count -> count > 1)) {
      scheduler.runFor(SECOND);
    }
    countConnections()
        .forEach(
            (owner, count) ->
                workload
                    .getHistory()
                    .addConnectionCount(
                        owner, Math.min(count, earlierCounts.getOrDefault(owner, 0))));
  }

  private Map<String, Integer> countConnections() {
    Set<SimulatedHost> nodeHosts =
        cluster.getNodes().stream().map(SimulatedNode::getHost).collect(Collectors.toSet());
    Map<String, Integer> connectionCounts = new TreeMap<>();
    cluster
        .getNetwork()
        .forEachConnectionEnd(
            (host, peer) -> {
              if (nodeHosts.contains(host)) {
                connectionCounts.merge(
                    nodeHosts.contains(peer) ? host + " to " + peer : peer.getName(),
                    1,
                    Integer::sum);
              }
            });
    return connectionCounts;
  }

  /** Describes the recovery paths that run within the next seconds. An idle cluster runs none. */
  private @Nullable String findActivity() {
    Map<String, Long> earlierCounts = cluster.getCounts();
    scheduler.runFor(2 * SECOND);
    Map<String, Long> changedCounts = cluster.getCounts();
    changedCounts.entrySet().removeAll(earlierCounts.entrySet());

    return changedCounts.isEmpty() ? null : "the end of " + changedCounts.keySet();
  }

  /**
   * Between two heartbeats, an idle process holds no buffer at all, once dead clients have timed
   * out.
   */
  private void checkBuffers(SimulatedProcess process) {
    TrackingAllocator allocator = process.getAllocator();
    if (!scheduler.runUntil(
        () -> allocator.getLiveBufferCount() == 0 || !process.isAlive(),
        SimulatedCluster.TIMEOUT_NANOS)) {
      throw new IllegalStateException(
          "leak: idle %s holds %d buffers; sites: %s"
              .formatted(
                  process.getHost(),
                  allocator.getLiveBufferCount(),
                  allocator.getLiveCountsBySite()));
    }
  }
}
