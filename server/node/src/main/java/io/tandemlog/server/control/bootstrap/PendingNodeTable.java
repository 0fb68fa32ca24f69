package io.tandemlog.server.control.bootstrap;

import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.context.NodeDescription;
import io.tandemlog.server.kernel.NodeLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The nodes without a cluster that have registered here recently. */
final class PendingNodeTable {
  static final int MAX_NODE_COUNT = 4096;

  private final NodeLoop loop;
  private final NodeDescription self;
  private final Map<String, Registration> registrations = new TreeMap<>();

  private record Registration(
      NodeDescription node, List<String> memberAddresses, long expiryNanos) {}

  PendingNodeTable(NodeLoop loop, NodeDescription self) {
    this.loop = loop;
    this.self = self;
  }

  /** Returns the interval between registrations, which keeps them under 125 a second here. */
  long getRetryMillis() {
    return 100 + 8L * registrations.size();
  }

  /** {@code memberAddresses} are those at which {@code node} has seen members of a cluster. */
  void addNode(NodeDescription node, List<String> memberAddresses) {
    if (node.diskId() == self.diskId()) {
      return;
    } else if (node.address().equals(self.address())) {
      throw CommandException.ofInvalid("another node already advertises " + node.address());
    } else if (registrations.size() >= MAX_NODE_COUNT && getNodes().size() > MAX_NODE_COUNT) {
      throw new CommandException(
          ErrorCode.LIMIT_EXCEEDED, MAX_NODE_COUNT + " nodes are already waiting for init");
    }
    // A node that restarted at another address must not be counted twice.
    registrations.values().removeIf(other -> other.node().diskId() == node.diskId());
    // The lifetime allows for a registrant that backs off because the answers are slow.
    long lifetimeNanos = TimeUnit.MILLISECONDS.toNanos(3000 + 12 * (getRetryMillis() - 100));
    registrations.put(
        node.address(), new Registration(node, memberAddresses, loop.getNanos() + lifetimeNanos));
  }

  /** Returns the nodes and this one, sorted so that numbers in addresses of one form ascend. */
  List<NodeDescription> getNodes() {
    removeExpiredNodes();
    List<NodeDescription> nodes = new ArrayList<>(List.of(self));
    registrations.values().forEach(entry -> nodes.add(entry.node()));
    nodes.sort(
        Comparator.<NodeDescription>comparingInt(node -> node.address().length())
            .thenComparing(NodeDescription::address));
    return nodes;
  }

  /** Returns the addresses at which the registered nodes have seen members of a cluster. */
  List<String> getMemberAddresses() {
    removeExpiredNodes();
    return registrations.values().stream()
        .flatMap(entry -> entry.memberAddresses().stream())
        .toList();
  }

  private void removeExpiredNodes() {
    registrations.values().removeIf(entry -> loop.getNanos() - entry.expiryNanos() > 0);
  }
}
