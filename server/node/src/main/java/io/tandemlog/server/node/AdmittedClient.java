package io.tandemlog.server.node;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.kernel.NodeLoop;
import io.tandemlog.server.kernel.security.Access;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** A client's connection, which counts against the node's and the token's limits. Thread-safe. */
final class AdmittedClient {
  private final NodeLoop loop;
  private final Connection connection;
  private final AtomicInteger openCount;
  private final Access access;
  private final AtomicBoolean isCounted = new AtomicBoolean(true);

  AdmittedClient(NodeLoop loop, Connection connection, AtomicInteger openCount, Access access) {
    this.loop = loop;
    this.connection = connection;
    this.openCount = openCount;
    this.access = access;
  }

  /** Stops counting the connection at once, and closes it on its loop. */
  void closeAsReplaced() {
    if (releaseCounts()) {
      access.addReplacedConnections(1);
      loop.execute(connection::close);
    }
  }

  /** Called once, after the gateway has released the connection's follows. */
  void onClosed() {
    if (!releaseCounts()) {
      access.addReplacedConnections(-1);
    }
  }

  private boolean releaseCounts() {
    boolean wasCounted = isCounted.getAndSet(false);
    if (wasCounted) {
      openCount.decrementAndGet();
      access.releaseConnection();
    }
    return wasCounted;
  }
}
