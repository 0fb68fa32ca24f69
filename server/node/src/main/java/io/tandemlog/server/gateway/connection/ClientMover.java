package io.tandemlog.server.gateway.connection;

import static java.util.Objects.requireNonNull;

import io.tandemlog.server.kernel.BalancerMessages;
import io.tandemlog.server.kernel.LoopContext;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Tells the node's balancer this loop's client load, and moves the clients that it gives away. */
final class ClientMover {
  /** The weight of an idle client, so that idle clients spread too. */
  private static final long BASE_BYTES_PER_SECOND = 16 << 10;

  /** One request moves this part of the difference in load, and at least one client. */
  private static final int STEP_DIVISOR = 32;

  private static final int MAX_MOVES_PER_REQUEST = 32;

  private final LoopContext context;
  private final Collection<ClientConnection> clients;
  private long reportedLoad;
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
