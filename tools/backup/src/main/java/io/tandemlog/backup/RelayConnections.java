package io.tandemlog.backup;

import io.tandemlog.client.TandemClient;
import java.util.Comparator;
import java.util.List;

/**
 * The connections through which objects pass. A gateway's loop copies each object several times, so
 * one connection would limit the rate, and would make its node slower than the others.
 */
public final class RelayConnections {
  /** How many connections a command should have. */
  public static final int CONNECTION_COUNT = 8;

  private static final int TRANSFERS_PER_CONNECTION = 2;

  static final int TRANSFER_COUNT = TRANSFERS_PER_CONNECTION * CONNECTION_COUNT;

  private final List<Connection> connections;

  /** Only the command's loop uses it. */
  static final class Connection {
    final TandemClient client;
    int transferCount;

    private Connection(TandemClient client) {
      this.client = client;
    }
  }

  /** The first of {@code clients} also carries the requests without an object. */
  public RelayConnections(List<TandemClient> clients) {
    connections = clients.stream().map(Connection::new).toList();
  }

  TandemClient getMainClient() {
    return connections.getFirst().client;
  }

  /** Returns the least busy of those that are connected, which a token's limit may prevent. */
  Connection selectConnection() {
    return connections.stream()
        .filter(connection -> connection.client.getGatewayAddress() != null)
        .min(Comparator.comparingInt(connection -> connection.transferCount))
        .orElse(connections.getFirst());
  }
}
