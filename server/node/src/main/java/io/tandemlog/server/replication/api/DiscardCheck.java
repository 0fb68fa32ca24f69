package io.tandemlog.server.replication.api;

/**
 * Decides whether a replica may be replaced or removed, although it can have data that the other
 * replicas have given up. Called on the group's loop.
 */
public interface DiscardCheck {
  /** The check of a replica that has no such data. */
  DiscardCheck NONE = _ -> true;

  /**
   * Returns whether the replica may be discarded, and otherwise continues the check. The caller
   * repeats the call. A check without progress times out, and sooner if {@code isUrgent}.
   */
  boolean allowsDiscard(boolean isUrgent);

  /** Ends the background work. No call follows. */
  default void close() {}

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
