package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.simulator.cluster.ClusterSettings;
import io.tandemlog.simulator.cluster.ReplicaStatuses;
import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.storage.memory.MemoryStorage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * One seed of an operator who stops, reboots and replaces nodes as soon as one signal approves.
 * While that node is down, the faults of that moment last, and every group that had a leader and a
 * quorum must go on. No acknowledged record may be lost, and the signal must approve once the
 * faults have ended.
 */
final class RolloutRun {
  private static final int STEP_COUNT = 5;

  /** No signal can report a fault at once. This covers {@code disk-timeout} and the probes. */
  private static final long DETECTION_NANOS = 5 * SECOND;

  private enum Signal {
    SAFE_TO_STOP,
    HEALTHY,
    /** The probe of every node, as a disruption budget uses it. */
    REJOINED
  }

  private enum Step {
    STOP,
    KILL,
    REBOOT,
    REPLACE_DISK,
    /** The machine reboots with its disk as it was before the last faults. */
    ROLL_BACK_DISK
  }

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final Administrator administrator;
  private final TransientFaults faults;
  private final ClockFaults clockFaults;
  private final MembershipChanges membershipChanges;
  private final RolloutLoad load;
  private final Signal signal;
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<SimulatedNode, MemoryStorage> backups = new HashMap<>();
  private boolean isRebuildPending;

  private RolloutRun(Scheduler scheduler, OptionalInt nodeCount) {
    this.scheduler = scheduler;
    random = scheduler.splitRandom();
    cluster =
        new SimulatedCluster(
            scheduler,
            ClusterSettings.createRandom(random, nodeCount.orElseGet(() -> random.nextInt(3, 7))));
    administrator = new Administrator(cluster);
    faults = new TransientFaults(cluster, random);
    clockFaults = new ClockFaults(cluster, random, faults);
    membershipChanges = new MembershipChanges(cluster, random, administrator);
    load = new RolloutLoad(cluster);
    signal = pickItem(List.of(Signal.values()));
  }

  static SeedResult runSeed(long seed, Scheduler scheduler, OptionalInt nodeCount) {
    RolloutRun run = new RolloutRun(scheduler, nodeCount);
    Throwable failure = null;
    try {
      run.runSteps();
    } catch (RuntimeException | AssertionError e) {
      failure = e;
      scheduler.trace(() -> "replicas at the failure:" + new ReplicaStatuses(run.cluster));
    }
    run.counts.putAll(run.cluster.getCounts());
    run.counts.put("client.committed", run.load.getAcknowledgedCount());
    return new SeedResult(
        seed,
        failure,
        scheduler.getTraceHash(),
        scheduler.getEventCount(),
        scheduler.getNanos(),
        run.counts);
  }

  private void runSteps() {
    scheduler.trace(() -> "signal " + signal + " in " + cluster.getSettings());
    cluster.initialize();
    cluster.waitUntilReplicated();
    load.start();
    for (int index = 0; index < STEP_COUNT; index++) {
      backups.clear();
      cluster.getNodes().forEach(node -> backups.put(node, node.getDisk().getStorage().copy()));
      if (random.nextBoolean()) {
        injectFaults();
      }
      changeMembers();
      faults.releaseRepairs();
      SimulatedNode node = awaitApproval();
      faults.holdRepairs();
      runStep(pickItem(List.of(Step.values())), node);
    }
    faults.repairAll();
    cluster.waitUntilNoProblem(membershipChanges::getPendingChange);
    cluster.waitUntilNoProblem(administrator::findStatusProblem);
    load.checkRecords();
  }

  private void injectFaults() {
    // A reboot beside a lost disk can leave one replica with proof, which needs "trust-disk".
    isRebuildPending &= new ReplicaStatuses(cluster).findReplicationProblem() != null;
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      SimulatedNode node = pickItem(cluster.getNodes());
      switch (random.nextInt(15)) {
        case 0 -> faults.crash(node, /* isPowerLoss= */ false);
        case 1 -> faults.crash(node, /* isPowerLoss= */ !isRebuildPending);
        case 2 -> faults.pause(node.getProcess());
        case 3 -> faults.hangDisk(node);
        case 4 -> faults.slowDisk(node);
        case 5 -> faults.slowReads(node);
        case 6 -> faults.delayNetwork(node.getHost());
        case 7 -> faults.partition(List.of(node));
        case 8 -> faults.stopGracefully(node);
        case 9 -> faults.starve(node.getProcess());
        case 10 -> clockFaults.skewClocks();
        case 11 -> clockFaults.stepRandomClocks();
        case 12 -> cluster.getNetwork().resetRandomConnection();
        default -> cutLink(node);
      }
    }
    faults.holdRepairs();
    changeMembers();
    scheduler.runFor(DETECTION_NANOS + random.nextLong(3 * SECOND));
  }

  private void cutLink(SimulatedNode node) {
    faults.cut(
        List.of(node.getHost()),
        List.of(pickItem(cluster.getNodes()).getHost()),
        random.nextBoolean());
  }

  private void changeMembers() {
    switch (random.nextInt(12)) {
      case 0 -> membershipChanges.addNode();
      case 1 -> membershipChanges.drainNode(_ -> {});
      case 2 -> membershipChanges.removeNode(_ -> {});
      case 3 ->
          administrator.execute(
              "split", "{\"partition\":" + cluster.pickPartitionId(random) + "}", _ -> {});
      default -> {}
    }
  }

  private SimulatedNode awaitApproval() {
    SimulatedNode[] candidate = new SimulatedNode[1];
    cluster.waitUntil(
        "the approval of " + signal,
        () -> {
          candidate[0] = pickItem(cluster.getNodes());
          return isApproved(candidate[0]) && cluster.getNodes().contains(candidate[0]);
        });
    return candidate[0];
  }

  private boolean isApproved(SimulatedNode node) {
    return switch (signal) {
      case SAFE_TO_STOP ->
          administrator
              .executeAndWait("safe-to-stop", "{\"node\":\"" + node.getAddress() + "\"}")
              .path("safe")
              .asBoolean(false);
      case HEALTHY -> administrator.executeAndWait("status", "{}").path("healthy").asBoolean(false);
      case REJOINED ->
          cluster.getNodes().stream()
              .allMatch(each -> isResponsive(each) && each.getNode().hasRejoined());
    };
  }

  private void runStep(Step step, SimulatedNode node) {
    scheduler.trace(
        () -> "OPERATOR " + step + " of " + node + " at" + new ReplicaStatuses(cluster));
    counts.merge("operator." + signal + "." + step, 1L, Long::sum);
    List<String> availableStreams =
        RolloutLoad.STREAMS.stream()
            .filter(stream -> hasLeader(cluster.getPartitionId(stream)))
            .toList();
    boolean hadController = hasLeader(MessageTargets.CONTROLLER_GROUP);
    switch (step) {
      case STOP -> {
        node.stop();
        scheduler.runUntil(() -> !node.isRunning(), 2 * SECOND);
        node.kill();
      }
      case KILL -> node.kill();
      case REBOOT -> node.powerOff();
      case REPLACE_DISK -> {
        node.powerOff();
        node.wipe();
        isRebuildPending = true;
      }
      case ROLL_BACK_DISK -> {
        node.powerOff();
        if (backups.containsKey(node)) {
          node.getDisk().getStorage().restore(backups.get(node));
        }
        isRebuildPending = true;
      }
    }
    if (!availableStreams.isEmpty()) {
      load.awaitCommit(availableStreams);
    }
    cluster.waitUntil(
        "the controller's leader",
        () -> !hadController || hasLeader(MessageTargets.CONTROLLER_GROUP));
    node.start();
  }

  private boolean hasLeader(int groupId) {
    return new ReplicaStatuses(cluster).hasLeaderWithQuorum(groupId, RolloutRun::isResponsive);
  }

  private static boolean isResponsive(SimulatedNode node) {
    return node.isRunning() && !node.getProcess().isPaused();
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
