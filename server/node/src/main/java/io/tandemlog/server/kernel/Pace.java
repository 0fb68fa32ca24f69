package io.tandemlog.server.kernel;

/** A kind of work that gains from batching. {@link LoadSignal} gives each its interval. */
public enum Pace {
  IMMEDIATE,

  /** One partition's log entries. */
  ENTRY,

  /** The log's syncs. */
  SYNC,

  /** Replication, which uses only the few sessions with replica peers. */
  REPLICATION,

  /** The other messages of a session. */
  SESSION,

  /** A client's output. */
  CLIENT
}
