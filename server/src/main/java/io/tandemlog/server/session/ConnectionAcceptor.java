package io.tandemlog.server.session;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.core.Counters;
import io.tandemlog.server.core.NodeLoop;
import java.util.List;

/** Validates the first frame of accepted connections. */
@SuppressWarnings("UnusedVariable")
public final class ConnectionAcceptor {
  public ConnectionAcceptor(
      List<? extends NodeLoop> loops,
      List<Counters> counters,
      SessionSettings settings,
      Authenticator authenticator,
      ClientHandler clientHandler) {}

  public void attachSessions(SessionLayer sessions) {}

  public ConnectionHandler createHandler(int loopIndex) {
    throw new UnsupportedOperationException("not implemented");
  }

  /** Takes over a client's connection, on the loop that owns it. */
  public interface ClientHandler {
    void acceptClient(int loopIndex, Connection connection, byte[] identity);
  }
}
