package io.tandemlog.server.gateway.connection;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.BalancerMessages;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells the node's balancer this loop's client load, and moves the clients that it gives away. */
final class ClientMover {
  /** The weight of an idle client, so that idle clients spread too. */
  private static final long BASE_BYTES_PER_SECOND = 16 << 10;

  /** One request moves this part of the difference in load, and at least one client. */
  private static final int STEP_DIVISOR = 32;

  private static final int MAX_MOVES_PER_REQUEST = 32;

  /** Keeps all clients of a slow node from opening their follows at once. */
  private static final long MIN_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LoopContext context;
  private final Collection<ClientConnection> clients;
  private long reportedLoad;

  /** The most clients that the current shedding has had to move, or 0 outside of one. */
  private int shedCount;

  private long nextShedNanos;
  private long reportedLightestWeight = Long.MAX_VALUE;

  /** {@code clients} is a live view of the loop's connections. */
  ClientMover(LoopContext context, Collection<ClientConnection> clients) {
    this.context = context;
    this.clients = clients;

    context
        .messenger()
        .register(
            BalancerMessages.MoveClients.TYPE,
            (_, _, move) -> moveClients(move.address(), move.maxWeight(), move.maxFollowBytes()));
  }

  void reportChanges() {
    long load = 0;
    long lightestWeight = Long.MAX_VALUE;
    for (ClientConnection client : clients) {
      load += client.isCountedForBalancing() ? getWeight(client) : 0;
      if (client.isMovable()) {
        lightestWeight = Math.min(lightestWeight, getWeight(client));
      }
    }
    if (load != reportedLoad || lightestWeight != reportedLightestWeight) {
      reportedLoad = load;
      reportedLightestWeight = lightestWeight;
      context
          .messenger()
          .send(
              context.cluster().getLocalNodeId(),
              MessageTargets.CONTROL_LOOP,
              BalancerMessages.ClientLoad.TYPE,
              new BalancerMessages.ClientLoad(context.loop().getIndex(), load, lightestWeight));
    }
  }

  /** Moves clients at an even pace while this node is slow or stopping. Called once per tick. */
  void shedClients() {
    long nowNanos = context.loop().getNanos();
    if (!hasClientsToShed()) {
      shedCount = 0;
      return;
    }
    List<ClientConnection> movable = clients.stream().filter(ClientConnection::isMovable).toList();
    nextShedNanos = shedCount == 0 ? nowNanos : nextShedNanos;
    shedCount = Math.max(shedCount, movable.size());
    long stepNanos = Math.max(MIN_STEP_NANOS, context.cluster().getHandoverStepNanos());
    for (int index = 0; index < movable.size() && nowNanos - nextShedNanos >= 0; index++) {
      ClientConnection client = movable.get(index);
      if (!context.cluster().tryStartClientMove(requireNonNull(client.follows).getFollowCount())) {
        return;
      }
      nextShedNanos += ClusterView.HANDOVER_STEP_COUNT * stepNanos / shedCount;
      context.counters().increment("connection.shed");
      client.sendMove(context.cluster().assignGateway().getFirst());
    }
  }

  boolean hasClientsToShed() {
    ClusterView cluster = context.cluster();
    return cluster.isNodeAvoided(cluster.getLocalNodeId())
        && !cluster.getNodeAddresses().gateways().isEmpty()
        && clients.stream().anyMatch(client -> client.isMovable() || client.awaitsMoveToKey());
  }

  private static long getWeight(ClientConnection client) {
    return BASE_BYTES_PER_SECOND + client.traffic.getBytesPerSecond();
  }

  /** A move delays a client in proportion to its follows, so those with the fewest go first. */
  private void moveClients(String address, long maxWeight, long maxFollowBytes) {
    List<ClientConnection> candidates =
        clients.stream()
            .filter(client -> client.isMovable() && getWeight(client) <= maxWeight)
            .sorted(
                Comparator.comparingInt(client -> requireNonNull(client.follows).getFollowCount()))
            .limit(MAX_MOVES_PER_REQUEST)
            .toList();
    long movedWeight = 0;
    long movedFollowBytes = 0;
    for (ClientConnection client : candidates) {
      movedFollowBytes += requireNonNull(client.follows).getMemoryBytes();
      if (movedFollowBytes > maxFollowBytes) {
        return;
      }
      if (movedWeight == 0 || movedWeight + getWeight(client) <= maxWeight / STEP_DIVISOR) {
        movedWeight += getWeight(client);
        context.counters().increment("connection.moved");
        client.sendMove(address);
      }
    }
  }
}
