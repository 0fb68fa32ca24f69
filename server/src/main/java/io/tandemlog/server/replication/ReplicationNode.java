package io.tandemlog.server.replication;

import io.tandemlog.server.core.LoopContext;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import java.util.function.IntFunction;

/** The node-wide part of replication: recovery and checkpoint rounds. */
@SuppressWarnings("UnusedVariable")
public final class ReplicationNode {
  private ReplicationNode() {}

  /** Calls {@link SharedLog#recover} and rebuilds every replica's Raft state. Blocks. */
  public static ReplicationNode recover(
      SharedLog log, KeyValueStore store, int loopCount, ReplicationSettings settings) {
    throw new UnsupportedOperationException("not implemented");
  }

  /** Opens the loop's recovered replicas. Called once on each loop. */
  public ReplicationHost startHost(
      LoopContext context,
      IntFunction<StateMachine.Factory> factories,
      ReplicationListener listener) {
    throw new UnsupportedOperationException("not implemented");
  }

  /** Returns the lowest log position that recovery reads. Thread-safe. */
  public long getRecoveryPosition() {
    return 0;
  }

  /** Returns the lowest position that recovery or a snapshot transfer needs. Thread-safe. */
  public long getLowestNeededPosition() {
    return 0;
  }
}
