package io.tandemlog.server.gateway;

import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.Wire;
import io.tandemlog.server.core.DataMessages;
import io.tandemlog.server.core.Lane;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.Messenger;
import io.tandemlog.server.core.Targets;
import java.util.Collection;
import java.util.Comparator;

/** Tells the node's balancer how many clients this loop has, and moves those that it gives away. */
final class ClientMover {
  private final LoopContext context;
  private final Collection<ClientConnection> clients;
  private int reportedCount;
  private int reportedMovableCount;

  /** {@code clients} is a live view of the loop's connections. */
  ClientMover(LoopContext context, Collection<ClientConnection> clients) {
    this.context = context;
    this.clients = clients;
    context
        .messenger()
        .register(DataMessages.MOVE_CLIENT, (_, _, body) -> moveClient(Wire.readString(body)));
  }

  void reportChanges() {
    int count = 0;
    int movableCount = 0;
    for (ClientConnection client : clients) {
      count += client.isLoad() ? 1 : 0;
      movableCount += client.isMovable() ? 1 : 0;
    }
    if (count != reportedCount || movableCount != reportedMovableCount) {
      reportedCount = count;
      reportedMovableCount = movableCount;
      Messenger messenger = context.messenger();
      int nodeId = context.cluster().getLocalNodeId();
      messenger
          .begin(nodeId, Lane.CONTROL, DataMessages.CLIENT_COUNT, Targets.CONTROL_LOOP)
          .writeByte(context.loop().getIndex())
          .writeInt(count)
          .writeInt(movableCount);
      messenger.end();
    }
  }

  /** A move delays a client in proportion to its follows, so the one with the fewest goes. */
  private void moveClient(String address) {
    // The balancer has lowered its counts, whether or not a client moves.
    reportedCount = -1;
    clients.stream()
        .filter(ClientConnection::isMovable)
        .min(Comparator.comparingInt(client -> requireNonNull(client.follows).getFollowCount()))
        .ifPresent(
            client -> {
              context.counters().increment("connection.moved");
              client.sendMove(address);
            });
  }
}
