package io.tandemlog.simulator.run;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;

import io.tandemlog.simulator.cluster.SimulatedCluster;
import io.tandemlog.simulator.cluster.SimulatedNode;
import io.tandemlog.simulator.runtime.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Adds, drains and removes nodes through the administrative commands, one change at a time. */
final class MembershipChanges {
  /** The first nodes are every node's join addresses, so they stay. */
  static final int PERMANENT_NODE_COUNT = 3;

  private static final int MAX_ADDED_NODE_COUNT = 3;
  private static final long POLL_INTERVAL_NANOS = 200 * MILLISECOND;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Administrator administrator;
  private int addedNodeCount;
  private @Nullable String pendingChange;

  MembershipChanges(SimulatedCluster cluster, RandomGenerator random, Administrator administrator) {
    this.cluster = cluster;
    this.random = random;
    this.administrator = administrator;
    scheduler = cluster.getScheduler();
  }

  /** Describes the change that has not finished, or returns null. */
  @Nullable String getPendingChange() {
    return pendingChange;
  }

  void addNode() {
    if (addedNodeCount++ < MAX_ADDED_NODE_COUNT) {
      cluster.addNode().start();
    }
  }

  void drainNode() {
    SimulatedNode node = pickLeavingNode();
    if (node != null) {
      String target = "{\"node\":\"" + node.getAddress() + "\"";
      repeatUntilDone(
          "drain",
          target + ",\"leaders_only\":" + random.nextBoolean() + "}",
          () -> repeatUntilDone("drain", target + ",\"cancel\":true}", () -> pendingChange = null));
    }
  }

  /** Removes a node, which is first passed to {@code preparation}. */
  void removeNode(Consumer<SimulatedNode> preparation) {
    SimulatedNode node = pickLeavingNode();
    if (node != null) {
      preparation.accept(node);
      int diskGeneration = node.getDiskGeneration();
      repeatUntilDone(
          "remove",
          "{\"node\":" + node.getNode().getNodeId() + "}",
          () -> {
            // With a new disk, the host has become another member.
            if (node.getDiskGeneration() == diskGeneration) {
              cluster.retireNode(node);
            }
            pendingChange = null;
          });
    }
  }

  private @Nullable SimulatedNode pickLeavingNode() {
    List<SimulatedNode> nodes = cluster.getNodes();
    if (pendingChange != null
        || nodes.stream().filter(SimulatedNode::isServing).count()
            <= cluster.getSettings().replicaCount()) {
      return null;
    }
    SimulatedNode node = nodes.get(random.nextInt(PERMANENT_NODE_COUNT, nodes.size()));
    return node.isServing() ? node : null;
  }

  /** Repeats after an error too: a gateway may not yet know a node that has just joined. */
  private void repeatUntilDone(String command, String arguments, Runnable onDone) {
    pendingChange = command + " " + arguments;
    administrator.execute(
        command,
        arguments,
        result -> {
          if (result.path("done").asBoolean(false)) {
            onDone.run();
          } else {
            pendingChange = command + " " + arguments + ": " + result;
            scheduler.schedule(
                POLL_INTERVAL_NANOS, () -> repeatUntilDone(command, arguments, onDone));
          }
        });
  }
}
