package io.tandemlog.server.session;

import io.tandemlog.server.core.Counters;
import io.tandemlog.server.core.Messenger;
import io.tandemlog.server.core.NodeLoop;
import java.util.List;

/** The node-pair sessions of one node. */
@SuppressWarnings("UnusedVariable")
public final class SessionLayer {
  /** {@code counters} has one element for each loop. May be called on any thread. */
  public SessionLayer(
      List<? extends NodeLoop> loops,
      List<Counters> counters,
      NodeIdentity identity,
      SessionSettings settings,
      Authenticator authenticator) {}

  public Messenger getMessenger(int loopIndex) {
    throw new UnsupportedOperationException("not implemented");
  }

  public void setAddress(int nodeId, String address) {}

  public void addLinkListener(LinkListener listener) {}

  public boolean isConnected(int nodeId) {
    return false;
  }

  public long getLastHeardNanos(int nodeId) {
    return Long.MIN_VALUE;
  }

  public void closeSession(int nodeId, String reason) {}

  public void forgetNode(int nodeId) {}

  public void close() {}
}
