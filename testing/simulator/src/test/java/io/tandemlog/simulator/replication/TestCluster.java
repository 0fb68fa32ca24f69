package io.tandemlog.simulator.replication;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.raft.ChangeResult;
import io.tandemlog.raft.Configuration;
import io.tandemlog.server.replication.api.ReplicaStatus;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.simulator.runtime.Scheduler;
import io.tandemlog.simulator.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Nodes that replicate lists, with a failure detector and a minimal controller. */
final class TestCluster {
  static final long LIVENESS_TIMEOUT_NANOS = 400 * MILLISECOND;
  private static final long TICK_NANOS = 20 * MILLISECOND;

  final Scheduler scheduler;
  final RandomGenerator random;
  final int groupCount;
  final ReplicationSettings settings = ReplicationSettings.createTiny();
  final List<TestNode> nodes = new ArrayList<>();
  final List<TestNode> damagedExporters = new ArrayList<>();
  final TestNetwork network;
  long syncDelayNanos = MILLISECOND;

  /** Whether every part of a snapshot has the large value, and not only the last. */
  boolean repeatsLargeValue;

  boolean hasOnlyLargePayloads;

  /** The node whose state machines apply nothing, or 0. */
  int blockedNodeId;

  private final List<GroupHistory> histories = new ArrayList<>();
  private final List<int[]> initialVoters = new ArrayList<>();
  private final long[][] lastHeardNanos;

  /** Starts the nodes. Group {@code g} has the replicas that start at node {@code g + 1}. */
  TestCluster(long seed, int nodeCount, int groupCount, int replicaCount) {
    this.scheduler = new Scheduler(seed);
    this.random = scheduler.splitRandom();
    this.groupCount = groupCount;
    this.network = new TestNetwork(scheduler, nodes);
    this.lastHeardNanos = new long[nodeCount + 1][nodeCount + 1];
    scheduler.setMaxEventCount(10_000_000);
    SimulatedNetwork hosts = new SimulatedNetwork(scheduler);
    for (int id = 1; id <= nodeCount; id++) {
      nodes.add(new TestNode(this, id, hosts.addHost("n" + id)));
    }
    for (int groupId = 0; groupId < groupCount; groupId++) {
      int[] voterIds =
          IntStream.range(groupId, groupId + replicaCount).map(i -> i % nodeCount + 1).toArray();
      initialVoters.add(voterIds);
      histories.add(new GroupHistory(Arrays.stream(voterIds).boxed().toList()));
    }
    nodes.forEach(TestNode::start);
    tick();
  }

  TestNode getNode(int id) {
    return nodes.get(id - 1);
  }

  GroupHistory getHistory(int groupId) {
    return histories.get(groupId);
  }

  /** Returns the active leader of the highest term that any leader has had, or null. */
  TestNode findLeader(int groupId) {
    long term = getHistory(groupId).leadersByTerm.keySet().stream().max(Long::compare).orElse(0L);
    TestNode node = term == 0 ? null : getNode(getHistory(groupId).leadersByTerm.get(term));
    ReplicaStatus status = node == null ? null : node.getStatus(groupId);
    return status != null && status.isActiveLeader() && status.term() == term ? node : null;
  }

  TestNode awaitLeader(int groupId) {
    waitUntil("group " + groupId + " has a leader", () -> findLeader(groupId) != null);
    return findLeader(groupId);
  }

  void runOnMachine(TestNode node, int groupId, Consumer<ListMachine> action) {
    node.runOnHost(
        groupId,
        _ -> {
          if (node.machines.containsKey(groupId)) {
            action.accept(node.machines.get(groupId));
          }
        });
  }

  void commitValues(int groupId, int count) {
    int expectedCount = getHistory(groupId).values.size() + count;
    runOnMachine(awaitLeader(groupId), groupId, machine -> machine.proposeValues(count));
    waitUntil(
        count + " values are committed in group " + groupId,
        () -> getHistory(groupId).values.size() >= expectedCount);
  }

  /** Waits until exactly the target nodes hold each group, as voters that have applied it all. */
  void awaitConvergence() {
    waitUntil(
        "all replicas are equal",
        () -> IntStream.range(0, groupCount).allMatch(this::hasConverged));
  }

  void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = scheduler.getNanos() + 30 * SECOND;
    while (!condition.getAsBoolean()) {
      if (scheduler.getNanos() > deadlineNanos) {
        throw new AssertionError("timed out waiting until " + description + describeReplicas());
      }
      scheduler.runFor(MILLISECOND);
    }
  }

  Map<String, Long> sumCounters() {
    Map<String, Long> totals = new TreeMap<>();
    nodes.forEach(node -> node.counters.addTo(totals));
    return totals;
  }

  private boolean hasConverged(int groupId) {
    TestNode leader = findLeader(groupId);
    if (leader == null || leader.machines.get(groupId).hasPendingProposals()) {
      return false;
    }
    GroupHistory history = getHistory(groupId);
    ReplicaStatus expected = leader.getStatus(groupId);
    return Set.copyOf(expected.configuration().voters()).equals(Set.copyOf(history.targetIds))
        && expected.configuration().learners().isEmpty()
        && nodes.stream()
            .allMatch(
                node -> {
                  ReplicaStatus status = node.getStatus(groupId);
                  return history.targetIds.contains(node.id)
                      ? status != null
                          && status.isCaughtUp()
                          && status.appliedIndex() == expected.lastIndex()
                          && node.machines.get(groupId).values.equals(history.values)
                      : status == null;
                });
  }

  private String describeReplicas() {
    StringBuilder text = new StringBuilder();
    for (int groupId = 0; groupId < groupCount; groupId++) {
      text.append("\ngroup ").append(groupId).append(" on ").append(getHistory(groupId).targetIds);
      for (TestNode node : nodes) {
        text.append("\n  ").append(node.id).append(": ").append(node.getStatus(groupId));
      }
    }
    return text.append('\n').append(sumCounters()).toString();
  }

  private void tick() {
    long nowNanos = scheduler.getNanos();
    for (TestNode observer : nodes) {
      for (TestNode peer : nodes) {
        boolean isHeard =
            peer == observer
                ? !peer.isDiskHung
                : peer.isResponsive()
                    && !network.isCut(peer, observer)
                    && !observer.process.isPaused();
        if (isHeard) {
          lastHeardNanos[observer.id][peer.id] = nowNanos;
        }
        if (isHeard || nowNanos - lastHeardNanos[observer.id][peer.id] > LIVENESS_TIMEOUT_NANOS) {
          observer.setPeerAlive(peer.id, isHeard);
        }
      }
    }
    IntStream.range(0, groupCount).forEach(this::reconcileGroup);
    scheduler.schedule(TICK_NANOS, this::tick);
  }

  /** Takes the next step towards the group's target nodes. */
  private void reconcileGroup(int groupId) {
    List<Integer> targetIds = getHistory(groupId).targetIds;
    int[] voterIds = initialVoters.get(groupId);
    for (int nodeId : voterIds) {
      getNode(nodeId).runOnHost(groupId, host -> host.createGroup(groupId, voterIds));
    }
    // As in the product, members have a replica without a leader, for a unanimous election.
    for (TestNode node : nodes) {
      if (targetIds.contains(node.id)
          || (findLeader(groupId) == null && isListedAsMember(groupId, node.id))) {
        node.runOnHost(groupId, host -> host.createLearner(groupId));
      }
    }
    TestNode leader = findLeader(groupId);
    if (leader == null) {
      return;
    }
    ReplicaStatus status = leader.getStatus(groupId);
    Configuration configuration = status.configuration();
    boolean hasAllVoters = configuration.voters().containsAll(targetIds);
    for (TestNode node : nodes) {
      if (targetIds.contains(node.id)) {
        leader.runOnHost(
            groupId,
            host -> {
              if (host.addLearner(groupId, node.id) == ChangeResult.UNCHANGED) {
                host.promoteLearner(groupId, node.id);
              }
            });
      } else if (configuration.isMember(node.id)) {
        if (hasAllVoters || !configuration.isVoter(node.id)) {
          leader.runOnHost(groupId, host -> host.removeMember(groupId, node.id));
        }
      } else if (status.isConfigurationCommitted() && node.isResponsive()) {
        node.runOnHost(groupId, host -> host.removeReplica(groupId));
      }
    }
  }

  private boolean isListedAsMember(int groupId, int nodeId) {
    return nodes.stream()
        .map(node -> node.getStatus(groupId))
        .anyMatch(status -> status != null && status.configuration().isMember(nodeId));
  }
}
