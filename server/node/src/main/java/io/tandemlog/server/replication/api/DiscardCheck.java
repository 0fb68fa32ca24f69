package io.tandemlog.server.replication.api;

/**
 * Decides whether a replica may be replaced or removed, although it can have data that the other
 * replicas have given up. Called on the group's loop.
 */
public interface DiscardCheck {
  /** The check of a replica that has no such data. */
  DiscardCheck NONE = _ -> true;

  /** The longest time for which commits wait for the check of a complete snapshot. */
  long MAX_QUORUM_WAIT_NANOS = 3_000_000_000L;

  /**
   * Returns whether the replica may be discarded, and otherwise continues the check. The caller
   * repeats the call. A check without progress times out, and {@code urgency} selects how soon.
   */
  boolean allowsDiscard(Urgency urgency);

  /** Ends the background work. No call follows. */
  default void close() {}

  /** What waits for the discard. */
  enum Urgency {
    NOTHING,
    /** A catch-up, an erasure or a nearly full disk. */
    NODE,
    /** The commits of the group, which needs this replica for its quorum. */
    QUORUM
  }

  /** The replica that is checked. */
  interface Subject {
    /** The value of {@link #getSnapshotTablesId} without a complete snapshot. */
    int NO_TABLES = -1;

    int getGroupId();

    /** Returns whether it has applied all the committed entries that it can. */
    boolean isApplied();

    /** Runs {@code onWritten} once the store has the applied entries. */
    void writeCheckpoint(Runnable onWritten);

    /** Returns the id under which the store has the complete snapshot that will replace it. */
    int getSnapshotTablesId();

    /** Returns a count that rises before the tables of a snapshot are deleted. */
    int getEndedImportCount();
  }
}
