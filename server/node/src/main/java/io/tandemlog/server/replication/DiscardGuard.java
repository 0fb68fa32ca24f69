package io.tandemlog.server.replication;

import io.tandemlog.raft.EntryId;
import io.tandemlog.server.replication.api.DiscardCheck;
import io.tandemlog.server.replication.store.StagedTables;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@link DiscardCheck} of one generation of a replica. The check outlives an import, so a
 * repeated transfer keeps its progress and its timeout.
 */
final class DiscardGuard implements DiscardCheck.Subject {
  private final HostServices host;
  private final GroupMember member;
  private DiscardCheck check = DiscardCheck.NONE;

  /** The replica's last entry when {@link #check} was created. */
  private @Nullable EntryId checkedEntry;

  private boolean hasCompleteSnapshot;
  private int endedImportCount;

  DiscardGuard(HostServices host, GroupMember member) {
    this.host = host;
    this.member = member;
  }

  /** See {@link DiscardCheck#allowsDiscard}. The tables of a halted replica may be inconsistent. */
  boolean allowsDiscard(DiscardCheck.Urgency urgency) {
    EntryId lastEntry = member.group.state.raftLog.getLastEntry();
    if (lastEntry.index() == 0 || member.integrity.isHalted()) {
      return true;
    } else if (!lastEntry.equals(checkedEntry)) {
      check.close();
      check = host.factories.apply(getGroupId()).createDiscardCheck(this);
      checkedEntry = lastEntry;
    }
    return check.allowsDiscard(urgency);
  }

  void onSnapshotComplete() {
    hasCompleteSnapshot = true;
  }

  void onImportEnded() {
    hasCompleteSnapshot = false;
    endedImportCount++;
  }

  void close() {
    check.close();
  }

  @Override
  public int getGroupId() {
    return member.group.state.groupId;
  }

  @Override
  public boolean isApplied() {
    return new ReplicaRecords(host).findAppliedReplica(getGroupId()) != null;
  }

  @Override
  public void writeCheckpoint(Runnable onWritten) {
    host.checkpointer.checkpointGroup(member.group, onWritten);
  }

  @Override
  public int getSnapshotTablesId() {
    return hasCompleteSnapshot ? StagedTables.getStagedId(getGroupId()) : NO_TABLES;
  }

  @Override
  public int getEndedImportCount() {
    return endedImportCount;
  }
}
