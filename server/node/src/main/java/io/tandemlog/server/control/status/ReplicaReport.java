package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.replication.api.RebuildState;
import io.tandemlog.server.replication.api.ReplicaStatus;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * One replica's part of a status report.
 *
 * @param restartEntry the last entry that a restart from this halted replica would keep, or none
 * @param clockMicros a partition's clock at the replica's last applied entry
 * @param lag on a leader, how many committed entries its slowest member lacks
 * @param laggingIds on a leader, the members that it does not count as caught up
 * @param isCaughtUp on a leader, also that every member is caught up and no change is uncommitted
 */
public record ReplicaReport(
    int groupId,
    boolean isLeader,
    boolean isCaughtUp,
    boolean hasProof,
    boolean lacksEntries,
    RebuildState rebuildState,
    EntryId restartEntry,
    long term,
    Configuration configuration,
    long lag,
    IntList laggingIds,
    int inDoubtCount,
    long publishedCount,
    VoterState voterState,
    long clockMicros) {

  public static ReplicaReport fromStatus(
      ReplicaStatus status, int inDoubtCount, long publishedCount, long clockMicros) {
    boolean isCaughtUp =
        status.isActiveLeader() ? status.isConfigurationCommitted() : status.isCaughtUp();
    IntList laggingIds = new IntArrayList();
    for (ReplicaStatus.Follower follower : status.followers()) {
      if (!follower.isCaughtUp()) {
        laggingIds.add(follower.nodeId());
      }
    }
    return new ReplicaReport(
        status.groupId(),
        status.isActiveLeader(),
        isCaughtUp && laggingIds.isEmpty(),
        status.hasProof(),
        status.lacksEntries(),
        status.rebuildState(),
        status.restartPoint().lastEntry(),
        status.term(),
        status.configuration(),
        status.computeLag(),
        laggingIds,
        inDoubtCount,
        publishedCount,
        status.voterState(),
        Math.max(clockMicros, status.restartPoint().timestamp()));
  }

  public boolean isHalted() {
    return rebuildState == RebuildState.HALTED;
  }

  public EntryId getLastEntry() {
    return voterState.lastEntry();
  }
}
