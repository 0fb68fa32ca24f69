package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Adds, drains and removes nodes through the administrative commands. Changes of different nodes
 * overlap, as long as enough nodes remain for each to finish.
 */
final class MembershipChanges {
  /** The first nodes are every node's join addresses, so they stay. */
  static final int PERMANENT_NODE_COUNT = 3;

  private static final int MAX_ADDED_NODE_COUNT = 3;
  private static final long POLL_INTERVAL_NANOS = 200 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Administrator administrator;
  private final Map<SimulatedNode, String> pendingChanges = new LinkedHashMap<>();
  private final Set<SimulatedNode> permanentNodes;
  private int addedNodeCount;

  MembershipChanges(SimulatedCluster cluster, RandomGenerator random, Administrator administrator) {
    this.cluster = cluster;
    this.random = random;
    this.administrator = administrator;
    scheduler = cluster.getScheduler();
    permanentNodes = new HashSet<>(cluster.getNodes().subList(0, PERMANENT_NODE_COUNT));
  }

  /** Describes the changes that have not finished, or returns null. */
  @Nullable String getPendingChange() {
    return pendingChanges.isEmpty() ? null : pendingChanges.toString();
  }

  /** Excludes the node from later removals. Returns false if it has a change in progress. */
  boolean tryMakePermanent(SimulatedNode node) {
    permanentNodes.add(node);
    return !pendingChanges.containsKey(node);
  }

  void addNode() {
    if (addedNodeCount++ < MAX_ADDED_NODE_COUNT) {
      cluster.addNode().start();
    }
  }

  /**
   * Drains a node, which is first passed to {@code preparation}. The drain is cancelled at its end
   * or earlier, so that replicas move back.
   */
  void drainNode(Consumer<SimulatedNode> preparation) {
    SimulatedNode node = pickLeavingNode(_ -> true);
    if (node == null) {
      return;
    }
    preparation.accept(node);
    String target = "{\"node\":" + node.getNode().getNodeId();
    long cancelNanos =
        random.nextBoolean() ? Long.MAX_VALUE : scheduler.getNanos() + random.nextLong(SECOND);
    repeatCommand(
        node,
        "drain",
        target + ",\"leaders_only\":" + (random.nextInt(4) == 0) + "}",
        result -> isDone(result) || (result.has("done") && scheduler.getNanos() >= cancelNanos),
        () ->
            repeatCommand(
                node,
                "drain",
                target + ",\"cancel\":true}",
                MembershipChanges::isDone,
                () -> pendingChanges.remove(node)));
  }

  /** Removes a node, which is first passed to {@code preparation}. */
  void removeNode(Consumer<SimulatedNode> preparation) {
    SimulatedNode node = pickLeavingNode(candidate -> !permanentNodes.contains(candidate));
    if (node == null) {
      return;
    }
    preparation.accept(node);
    int diskGeneration = node.getDiskGeneration();
    repeatCommand(
        node,
        "remove",
        "{\"node\":" + node.getNode().getNodeId() + "}",
        MembershipChanges::isDone,
        () -> {
          // With a new disk, the host has become another member.
          if (node.getDiskGeneration() == diskGeneration) {
            cluster.retireNode(node);
          }
          pendingChanges.remove(node);
        });
  }

  private @Nullable SimulatedNode pickLeavingNode(Predicate<SimulatedNode> filter) {
    List<SimulatedNode> stayingNodes =
        cluster.getNodes().stream()
            .filter(node -> node.isServing() && !pendingChanges.containsKey(node))
            .toList();
    List<SimulatedNode> candidates = stayingNodes.stream().filter(filter).toList();
    return stayingNodes.size() <= cluster.getSettings().replicaCount() || candidates.isEmpty()
        ? null
        : candidates.get(random.nextInt(candidates.size()));
  }

  /** A drain also ends when a new disk has replaced the node. */
  private static boolean isDone(JsonNode result) {
    return result.path("done").asBoolean(false)
        || result.path("error").asString("").contains("is no longer a member");
  }

  /** Repeats after an error too: a gateway may not yet know a node that has just joined. */
  private void repeatCommand(
      SimulatedNode node,
      String command,
      String arguments,
      Predicate<JsonNode> isFinal,
      Runnable onFinished) {
    pendingChanges.put(node, command + " " + arguments);
    administrator.execute(
        command,
        arguments,
        result -> {
          if (isFinal.test(result)) {
            onFinished.run();
          } else {
            pendingChanges.put(node, command + " " + arguments + ": " + result);
            scheduler.schedule(
                POLL_INTERVAL_NANOS,
                () -> repeatCommand(node, command, arguments, isFinal, onFinished));
          }
        });
  }
}
