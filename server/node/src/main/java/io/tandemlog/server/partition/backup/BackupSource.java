package io.tandemlog.server.partition.backup;

import io.tandemlog.server.partition.commit.CommitDriver;
import io.tandemlog.server.partition.state.PartitionState;
import io.tandemlog.server.replication.api.Replica;
import org.jspecify.annotations.Nullable;

/** A replica of a partition, as backups and restores see it. */
public interface BackupSource {
  Replica getReplica();

  PartitionState getState();

  /** Returns null unless this replica is the serving leader. Each term has another instance. */
  @Nullable CommitDriver findCommits();

  /** Makes this leader's later snapshots include the restored records up to {@code timestamp}. */
  void recordRestoredTimestamp(long timestamp);

  /** Starts a checkpoint soon. {@code observer} gets no call if the replica closes first. */
  void requestCheckpoint(CheckpointObserver observer);

  /** Follows one checkpoint, on the loop. */
  interface CheckpointObserver {
    /** The checkpoint has the entries that are applied now. */
    void onCaptured();

    /** The store has the checkpoint now, and no later one. */
    void onWritten();
  }
}
