package io.tandemlog.server.data;

import io.tandemlog.protocol.transport.Connection;
import io.tandemlog.server.core.AdminService;
import io.tandemlog.server.core.LoopContext;
import io.tandemlog.server.core.NodeLoop;
import io.tandemlog.server.replication.StateMachine;

/** The partitions and the gateway of one loop. Every method is called on that loop. */
@SuppressWarnings("UnusedVariable")
public final class DataPlane {
  public DataPlane(NodeLoop loop, int loopCount, AdminService admin, DataSettings settings) {}

  /**
   * Starts to serve data, once the node belongs to a cluster and before any replica is opened.
   * Returns the factory for the state machines of this loop's partitions.
   */
  public StateMachine.Factory start(LoopContext context) {
    throw new UnsupportedOperationException("not implemented");
  }

  /** Takes over a client's connection after its HELLO was validated, and sends WELCOME. */
  public void acceptClient(Connection connection, byte[] identity) {
    throw new UnsupportedOperationException("not implemented");
  }

  /** Sends GOAWAY to every client. */
  public void dismissClients(String reason) {}

  /** Returns the number of undecided transactions in a partition that has a replica here. */
  public int getInDoubtCount(int partitionId) {
    return 0;
  }

  /** Returns how many records a partition has published since its replica here was opened. */
  public long getPublishedCount(int partitionId) {
    return 0;
  }

  /** Returns a hash of a partition's replicated state, equal on replicas at one applied index. */
  public long computeStateHash(int partitionId) {
    return 0;
  }
}
