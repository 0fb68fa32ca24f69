package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.checker.history.History;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedHost;
import io.tandemlog.simulator.runtime.SimulatedProcess;
import io.tandemlog.simulator.workload.RecordingClient;
import io.tandemlog.simulator.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Injects one seed's faults, each while a burst of transactions is at a random protocol step. */
final class FaultInjector {
  /** P8's limit for a cut-off node to start refusing writes. */
  private static final long MINORITY_DETECTION_NANOS = 2 * SECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final Workload workload;
  private final Administrator administrator;
  private final RandomGenerator random;
  private final List<Fault> faults = new ArrayList<>();
  private final TransientFaults transientFaults;
  private final DiskLossFaults diskLossFaults;
  private final MembershipChanges membershipChanges;
  private final StoreFaults storeFaults;
  private final MoveFaults moveFaults;
  private final SplitFaults splitFaults;
  private final FaultyClients faultyClients;
  private final ClockFaults clockFaults;
  private final boolean isSplitChosen;
  private final boolean isClusterCopyChosen;
  private final boolean isClusterRestoreChosen;
  private final boolean isMajorityLossChosen;
  private final boolean isInconsistentLeaderChosen;
  private final Map<String, Long> counts = new TreeMap<>();
  private boolean hasObstructedSnapshot;

  FaultInjector(
      SimulatedCluster cluster,
      Workload workload,
      Administrator administrator,
      Set<Fault> allowedFaults) {
    this.cluster = cluster;
    this.workload = workload;
    this.administrator = administrator;
    scheduler = cluster.getScheduler();
    random = scheduler.splitRandom();
    for (Fault fault : Fault.values()) {
      if (random.nextInt(100) < fault.percent && allowedFaults.contains(fault)) {
        faults.add(fault);
      }
    }
    isSplitChosen = faults.remove(Fault.SPLIT);
    isClusterCopyChosen = faults.remove(Fault.CLUSTER_COPY);
    isClusterRestoreChosen = faults.remove(Fault.CLUSTER_RESTORE);
    isMajorityLossChosen = faults.remove(Fault.MAJORITY_LOSS);
    isInconsistentLeaderChosen = faults.remove(Fault.INCONSISTENT_LEADER);
    transientFaults = new TransientFaults(cluster, random);
    clockFaults = new ClockFaults(cluster, random, transientFaults);
    faultyClients = new FaultyClients(cluster, random, transientFaults);
    diskLossFaults = new DiskLossFaults(cluster, random, transientFaults);
    membershipChanges = new MembershipChanges(cluster, random, administrator);
    storeFaults = new StoreFaults(cluster, random, workload, transientFaults, diskLossFaults);
    splitFaults = new SplitFaults(cluster, random, workload, transientFaults);
    moveFaults = new MoveFaults(cluster, random, transientFaults, membershipChanges);
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  /** Runs the simulation under faults for about {@code durationNanos}, and then ends them. */
  void runFaults(long durationNanos) {
    scheduler.trace(() -> "faults " + faults);
    long endNanos = scheduler.getNanos() + durationNanos;
    long meanGapNanos = (200 * MILLISECOND) << random.nextInt(4);
    while (scheduler.getNanos() < endNanos) {
      scheduler.runFor(random.nextLong(2 * meanGapNanos));
      if (isSplitChosen && random.nextBoolean()) {
        inject(Fault.SPLIT);
      }
      runIntoBurst();
      if (!faults.isEmpty()) {
        inject(faults.get(random.nextInt(faults.size())));
      }
    }
    transientFaults.repairAll();
  }

  @Nullable String findPendingMembershipChange() {
    String change = membershipChanges.getPendingChange();
    return change != null ? change : splitFaults.findPendingSplit();
  }

  /** Runs this seed's faults that have their own checks, if every replica is known to be intact. */
  void runFinalFaults() {
    if (isClusterCopyChosen
        && cluster.hasJoinNodeOutside(List.of())
        && diskLossFaults.canLoseDisk()) {
      counts.putAll(ClusterCopy.runCopy(cluster, random));
      counts.put("fault." + Fault.CLUSTER_COPY, 1L);
    }
    if (isClusterRestoreChosen && diskLossFaults.canLoseDisk()) {
      ClusterRestore.runRestore(cluster, random, counts);
      counts.put("fault." + Fault.CLUSTER_RESTORE, 1L);
    }
    if (isInconsistentLeaderChosen && diskLossFaults.canLoseDisk()) {
      new InconsistentLeader(cluster, random, administrator).run();
      counts.put("fault." + Fault.INCONSISTENT_LEADER, 1L);
    }
    if (isMajorityLossChosen
        && diskLossFaults.canLoseDisk()
        && new MajorityLoss(cluster, random, administrator, workload.getCommitNanos()).run()) {
      counts.put("fault." + Fault.MAJORITY_LOSS, 1L);
    }
  }

  private void runIntoBurst() {
    workload.issueBurst();
    scheduler.runFor(random.nextLong(2 * workload.getCommitNanos()));
  }

  private void inject(Fault fault) {
    counts.merge("fault." + fault, 1L, Long::sum);
    SimulatedNode node = pickNode();
    List<SimulatedHost> nodeHost = List.of(node.getHost());
    switch (fault) {
      case KILL -> transientFaults.crash(node, false);
      case POWER_LOSS -> transientFaults.crash(node, true);
      case POWER_LOSS_OF_ALL ->
          cluster.getNodes().forEach(each -> transientFaults.crash(each, true));
      case CRASH_OF_TWO_LEADERS -> {
        transientFaults.crash(pickLeader(), random.nextBoolean());
        scheduler.runFor(random.nextLong(workload.getCommitNanos()));
        transientFaults.crash(pickLeader(), random.nextBoolean());
      }
      case GRACEFUL_STOP -> transientFaults.stopGracefully(node);
      case PAUSE -> transientFaults.pause(node.getProcess());
      case STARVED_CPU -> transientFaults.starve(node.getProcess());
      case CLIENT_PAUSE -> transientFaults.pause(pickClient().getProcess());
      case STALE_LEADER -> resumeStaleLeader();
      case CONNECTION_RESET -> {
        scheduler.trace(() -> "FAULT connection resets");
        for (int i = 1 << random.nextInt(4); i > 0; i--) {
          cluster.getNetwork().resetRandomConnection();
          scheduler.runFor(random.nextLong(workload.getCommitNanos()));
        }
      }
      case NETWORK_DELAY -> transientFaults.delayNetwork(node.getHost());
      case ISOLATION -> transientFaults.partition(List.of(node));
      case RANDOM_PARTITION -> transientFaults.partition(pickNodes(cluster.getNodes().size() - 1));
      case LINK_CUT -> transientFaults.cut(nodeHost, pickNodeHosts(2), false);
      case ONE_WAY_CUT -> {
        List<SimulatedHost> others = pickNodeHosts(cluster.getNodes().size());
        boolean isOutgoing = random.nextBoolean();
        transientFaults.cut(isOutgoing ? nodeHost : others, isOutgoing ? others : nodeHost, true);
      }
      case RELAY_RESETS -> resetRelayedSession(node);
      case LOW_SESSION_LIMIT -> transientFaults.lowerSessionLimit(node);
      case CORRUPT_FRAMES -> {
        scheduler.trace(() -> "FAULT corrupt frame");
        cluster.getNetwork().corruptNextSessionFrame();
      }
      case WRONG_SECRET -> faultyClients.connectWithWrongSecret();
      case PARTIAL_FRAMES -> faultyClients.sendPartialFrames(node);
      case UNREAD_RESPONSES -> faultyClients.sendRequestsWithoutReading(node);
      case LOAD_SPIKE -> issueLoadSpike(node);
      case BUSY_LOOPS -> transientFaults.changeLoopUtilization();
      case CLUSTER_COPY, CLUSTER_RESTORE, MAJORITY_LOSS, INCONSISTENT_LEADER ->
          throw new IllegalStateException(fault + " is not injected under the workload");
      case CLIENT_CUT -> cutClient();
      case MINORITY -> isolateMinority();
      case SLOW_DISK -> transientFaults.slowDisk(node);
      case SLOW_DISKS -> transientFaults.slowAllDisks();
      case SLOW_READS -> transientFaults.slowReads(node);
      case HUNG_DISK -> transientFaults.hangDisk(node);
      case FULL_DISK -> transientFaults.fillDisk(node);
      case SYNC_FAILURE -> node.failNextSync();
      case CLOCK_SKEW -> clockFaults.skewClocks();
      case CLOCK_JUMP -> clockFaults.stepRandomClocks();
      case RESTART_WITH_WRONG_CLOCKS -> clockFaults.restartWithWrongClocks();
      case SUSPEND_OF_ALL -> clockFaults.suspendAllNodes();
      case WIPE,
          INTERRUPTED_REBUILD,
          ROLLBACK,
          CLONE,
          BIT_FLIP,
          MISDIRECTED_WRITES,
          LOST_WRITES,
          NODE_LOSS,
          UNMOUNTED_VOLUMES ->
          loseDisk(fault, node);
      case LOG_DAMAGE -> diskLossFaults.damageSeveralLogs();
      case OBSTRUCTED_SNAPSHOT -> obstructSnapshot(node);
      case STORE_DAMAGE -> storeFaults.damageStores();
      case INTERRUPTED_SNAPSHOT -> storeFaults.interruptSnapshots(node);
      case SPLIT -> splitFaults.startSplit();
      case NODE_ADDITION -> membershipChanges.addNode();
      case NODE_DRAIN -> membershipChanges.drainNode(_ -> {});
      case DRAIN_WITH_STALLED_STORE -> moveFaults.drainWithStalledStore();
      case ZONE_LOSS -> moveFaults.loseZone(node);
      case NODE_REMOVAL -> membershipChanges.removeNode(_ -> {});
    }
  }

  private void loseDisk(Fault fault, SimulatedNode node) {
    if (!diskLossFaults.canLoseDisk()) {
      return;
    }
    if (fault == Fault.ROLLBACK) {
      diskLossFaults.backUpOrRestore(node);
    } else if (fault == Fault.CLONE) {
      transientFaults.repairAll();
      cluster.waitUntilNoProblem(this::findPendingMembershipChange);
      diskLossFaults.cloneNode(pickNode());
    } else if (fault == Fault.INTERRUPTED_REBUILD) {
      diskLossFaults.wipeAndInterruptRebuild(node);
    } else if (fault == Fault.BIT_FLIP) {
      diskLossFaults.corrupt(node);
    } else if (fault == Fault.MISDIRECTED_WRITES) {
      diskLossFaults.damageDisk(
          node, () -> new WriteFaults(scheduler, random, node).misdirectWrites());
    } else if (fault == Fault.LOST_WRITES) {
      diskLossFaults.damageDisk(node, () -> new WriteFaults(scheduler, random, node).loseWrites());
    } else if (fault == Fault.UNMOUNTED_VOLUMES) {
      unmountVolumes(node);
    } else if (fault == Fault.NODE_LOSS) {
      membershipChanges.removeNode(diskLossFaults::destroy);
    } else if (random.nextBoolean()) {
      diskLossFaults.wipe(node);
    } else {
      wipeWhileReplicaLags();
    }
  }

  /**
   * Keeps a node down until it needs a snapshot. The sender then has a damaged log, or a disk so
   * full that it releases the log under the slow transfer. Once per seed, because it writes 2 MiB.
   */
  private void obstructSnapshot(SimulatedNode laggingNode) {
    if (hasObstructedSnapshot) {
      return;
    }
    hasObstructedSnapshot = true;
    transientFaults.repairAll();
    laggingNode.kill();
    workload.issueLargeCommits();
    scheduler.runFor(SECOND);
    workload.trimAllStreams();
    workload.issueLargeCommits();
    scheduler.runFor(3 * SECOND);
    if (random.nextBoolean() && diskLossFaults.canLoseDisk()) {
      diskLossFaults.corrupt(pickLeader());
      laggingNode.start();
      return;
    }
    laggingNode.start();
    cluster.getNetwork().setExtraDelay(laggingNode.getHost(), 100 * MILLISECOND);
    scheduler.runFor(2 * SECOND);
    workload.trimAllStreams();
    scheduler.runFor(SECOND / 2);
    cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(!node.equals(laggingNode)));
    scheduler.runFor(3 * SECOND);
    cluster.getNodes().forEach(node -> node.getDisk().setNearlyFull(false));
    cluster.getNetwork().setExtraDelay(laggingNode.getHost(), 0);
  }

  /** Leaves a lagging replica and an empty one, which together must not elect a leader. */
  private void wipeWhileReplicaLags() {
    SimulatedNode leader = pickLeader();
    SimulatedNode laggingNode = pickNode();
    transientFaults.crash(laggingNode, false);
    runIntoBurst();
    scheduler.runFor(4 * workload.getCommitNanos());
    SimulatedNode wipedNode = pickNodes(1).getFirst();
    diskLossFaults.wipe(wipedNode);
    transientFaults.crash(leader, false);
    laggingNode.start();
    wipedNode.start();
  }

  /**
   * Pauses a leader and the clients while the cluster moves on, and then resumes them among nodes
   * that have restarted and so forgotten the newer term. Its own followers stay silent, so for a
   * while it believes that it leads, and the other nodes believe it too.
   */
  private void resumeStaleLeader() {
    transientFaults.repairAll();
    cluster.waitUntilReplicated();
    runIntoBurst();
    int partitionId = cluster.pickPartitionId(random);
    SimulatedNode leader = cluster.findLeader(partitionId);
    if (leader == null) {
      return;
    }
    scheduler.trace(() -> "FAULT stale leader " + leader + " of partition " + partitionId);
    List<SimulatedProcess> pausedProcesses = new ArrayList<>(List.of(leader.getProcess()));
    workload.getClients().stream()
        .skip(random.nextInt(2))
        .forEach(client -> pausedProcesses.add(client.getProcess()));
    pausedProcesses.forEach(SimulatedProcess::pause);
    cluster.partition(List.of(leader));
    scheduler.runFor(random.nextLong(SECOND, 6 * SECOND));
    for (SimulatedNode node : cluster.getNodes()) {
      if (!node.equals(leader)) {
        boolean isFollower =
            node.getReplicaStatuses().stream().anyMatch(status -> status.groupId() == partitionId);
        node.powerOff();
        if (!isFollower) {
          node.start();
        }
      }
    }
    scheduler.runFor(3 * SECOND);
    cluster.getNetwork().heal();
    pausedProcesses.forEach(SimulatedProcess::resume);
    scheduler.runFor(SECOND);
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  /** Cuts one link until its session is relayed, and then resets the sessions that can carry it. */
  private void resetRelayedSession(SimulatedNode node) {
    List<SimulatedHost> others =
        new ArrayList<>(cluster.getNodes().stream().map(SimulatedNode::getHost).toList());
    others.remove(node.getHost());
    SimulatedHost peer = others.remove(random.nextInt(others.size()));
    scheduler.trace(() -> "FAULT resets around the cut link of " + node + " and " + peer);
    cluster.getNetwork().cutLink(node.getHost(), peer);
    cluster.getNetwork().resetConnections(node.getHost(), peer);
    scheduler.runFor(2 * SECOND);
    for (int i = 0; i < 8 && !others.isEmpty(); i++) {
      runIntoBurst();
      cluster
          .getNetwork()
          .resetConnections(
              random.nextBoolean() ? node.getHost() : peer,
              others.get(random.nextInt(others.size())));
      scheduler.runFor(random.nextLong(100 * MILLISECOND));
    }
    cluster.getNetwork().heal();
  }

  /** Writes several MiB a second through busy loops, often onto a disk that cannot keep up. */
  private void issueLoadSpike(SimulatedNode node) {
    transientFaults.changeLoopUtilization();
    switch (random.nextInt(4)) {
      case 0 -> transientFaults.slowDisk(node);
      case 1 -> transientFaults.fillDisk(node);
      default -> {}
    }
    workload.issueLargeCommits();
  }

  private void cutClient() {
    List<SimulatedHost> client = List.of(pickClient().getProcess().getHost());
    List<SimulatedHost> nodes = pickNodeHosts(cluster.getNodes().size());
    boolean isOutgoing = random.nextBoolean();
    transientFaults.cut(
        isOutgoing ? client : nodes, isOutgoing ? nodes : client, random.nextBoolean());
  }

  /** Puts every client on the side of a minority of the nodes. */
  private void isolateMinority() {
    waitUntilHealthy();
    List<SimulatedNode> side = pickNodes((cluster.getNodes().size() - 1) / 2);
    scheduler.trace(() -> "FAULT minority " + side);
    cluster.partition(side);
    List<RecordingClient> clients = workload.getClients();
    cluster
        .getNetwork()
        .partition(
            clients.stream().map(client -> client.getProcess().getHost()).toList(),
            cluster.getNodes().stream()
                .filter(node -> !side.contains(node))
                .map(SimulatedNode::getHost)
                .toList());
    scheduler.runFor(MINORITY_DETECTION_NANOS);
    History history = workload.getHistory();
    long startTime = history.advanceTime();
    workload.issueBurst();
    scheduler.runFor(SECOND / 2);
    clients.forEach(client -> history.endMinorityPeriod(client.getClientId(), startTime));
    cluster.getNetwork().heal();
  }

  private void unmountVolumes(SimulatedNode node) {
    if (random.nextBoolean()) {
      moveFaults.unmountOneVolume(node);
    } else {
      waitUntilHealthy();
      moveFaults.unmountVolumes(pickNodes(cluster.getNodes().size()));
    }
    diskLossFaults.expectRebuild();
  }

  /** Ends the transient faults, and waits for membership changes and rebuilds. */
  private void waitUntilHealthy() {
    transientFaults.repairAll();
    cluster.waitUntilNoProblem(this::findPendingMembershipChange);
    cluster.waitUntilNoProblem(administrator::findStatusProblem);
  }

  private RecordingClient pickClient() {
    List<RecordingClient> clients = workload.getClients();
    return clients.get(random.nextInt(clients.size()));
  }

  private SimulatedNode pickNode() {
    return random.nextInt(3) == 0 ? pickLeader() : pickNodes(1).getFirst();
  }

  /** Returns the leader of a random group, or any node if that group has none. */
  private SimulatedNode pickLeader() {
    int groupId =
        random.nextInt(8) == 0 ? MessageTargets.CONTROLLER_GROUP : cluster.pickPartitionId(random);
    SimulatedNode leader = cluster.findLeader(groupId);
    return leader != null ? leader : pickNodes(1).getFirst();
  }

  private List<SimulatedNode> pickNodes(int maxCount) {
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, random);
    return nodes.subList(0, 1 + random.nextInt(maxCount));
  }

  private List<SimulatedHost> pickNodeHosts(int maxCount) {
    return pickNodes(maxCount).stream().map(SimulatedNode::getHost).toList();
  }
}
