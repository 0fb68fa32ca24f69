package io.tandemlog.server.node;

import io.tandemlog.protocol.transport.ConnectionHandler;
import io.tandemlog.server.core.AdminService;
import io.tandemlog.server.core.Counters;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.data.DataPlane;
import io.tandemlog.server.replication.ReplicaStatus;
import io.tandemlog.storage.CorruptionException;
import io.tandemlog.storage.NodeStorage;
import java.util.List;

/** One node: its storage, sessions, replicas, data planes and control plane. */
@SuppressWarnings("UnusedVariable")
public final class Node {
  public Node(List<? extends NodeLoop> loops, NodeStorage storage, NodeSettings settings) {}

  /**
   * Returns whether {@code failure}, which stopped a node, means that its data is unusable. The
   * host then calls {@link NodeStorage#quarantine} and starts a new node on new loops.
   */
  public static boolean requiresQuarantine(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof CorruptionException) {
        return true;
      }
    }
    return false;
  }

  public void start() {}

  public void stop(Runnable onStopped) {
    onStopped.run();
  }

  public ConnectionHandler createConnectionHandler(int loopIndex) {
    throw new UnsupportedOperationException("not implemented");
  }

  public int getNodeId() {
    return 0;
  }

  public boolean isServing() {
    return false;
  }

  public AdminService getAdminService() {
    throw new UnsupportedOperationException("not implemented");
  }

  public Counters getCounters(int loopIndex) {
    throw new UnsupportedOperationException("not implemented");
  }

  public DataPlane getDataPlane(int loopIndex) {
    throw new UnsupportedOperationException("not implemented");
  }

  public List<ReplicaStatus> getReplicaStatuses(int loopIndex) {
    return List.of();
  }
}
