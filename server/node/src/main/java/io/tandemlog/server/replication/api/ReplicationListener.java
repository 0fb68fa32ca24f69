package io.tandemlog.server.replication.api;

import io.tandemlog.raft.Configuration;

/** Receives the events of one loop's replicas, on that loop. It may call the host. */
public interface ReplicationListener {
  /** The replica is the active leader. Follows {@link StateMachine#onLeaderStart}. */
  default void onLeaderStart(int groupId, long term) {}

  /** Follows {@link StateMachine#onLeaderStop}. */
  default void onLeaderStop(int groupId, long term) {}

  /**
   * The replica was opened with a configuration, or its latest configuration changed or committed.
   * Elections need the liveness of all members, whether {@code isCommitted} or not.
   */
  default void onConfigurationChanged(
      int groupId, Configuration configuration, boolean isCommitted) {}
}
