package io.tandemlog.server.kernel;

/** The priority classes of a node-pair session. Messages are ordered only within a lane. */
public enum Lane {
  /** Heartbeats, elections and routing. */
  CONTROL,
  /** Prepares, votes, results and replication. */
  COMMIT,
  /** Subscriptions and live records. */
  DELIVERY,
  /** Catch-up reads and snapshots. */
  BULK
}
