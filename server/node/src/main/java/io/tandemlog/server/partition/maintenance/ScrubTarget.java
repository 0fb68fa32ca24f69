package io.tandemlog.server.partition.maintenance;

import io.tandemlog.server.messages.StreamName;
import io.tandemlog.server.partition.index.RecordLocation;

/** What the scrub needs from the node that it verifies. Called on loop 0. */
public interface ScrubTarget {
  /** Returns the lowest log position that a restart reads. */
  long getRecoveryPosition();

  /** Starts a checkpoint of every group, which raises that position. */
  void checkpointNode(Runnable onDurable);

  /**
   * Returns the lowest position of the records that a snapshot or a rebuild has not indexed yet.
   */
  long getLowestImportPosition();

  /**
   * Makes one attempt to replace a record by another replica's copy, and then runs {@code
   * onFinished} on loop 0.
   */
  void repairRecord(int partitionId, StreamName name, RecordLocation location, Runnable onFinished);
}
