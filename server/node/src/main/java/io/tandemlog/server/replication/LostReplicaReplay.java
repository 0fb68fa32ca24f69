package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupCheckpoint;
import io.tandemlog.server.replication.state.GroupState;

/**
 * Replays one group's records without a checkpoint. It keeps the entries that are contiguous from
 * the group's first one, and raises the vote floor to the last entry that the replica has had. That
 * entry may be committed even if no record says so.
 */
final class LostReplicaReplay {
  final GroupState state;

  /** The highest entry that the checkpoint or a record shows, kept or not. */
  private EntryId lastKnownEntry;

  /** Whether a record that was not replayed may have replaced entries of the log. */
  private boolean mayHaveStaleEntries;

  LostReplicaReplay(GroupState emptyState, GroupCheckpoint checkpoint) {
    state = emptyState;
    state.isRemoved = checkpoint.isRemoved();
    state.hardState = checkpoint.hardState();
    lastKnownEntry =
        state.hardState.getLastKnownEntry(
            new RaftLog(checkpoint.logImage()), checkpoint.detached().requiredEntry());
  }

  /** Returns whether the record is an entry that was added to the log. */
  boolean replayRecord(long position, ByteBuf record, boolean hasCapacityForEntry) {
    long endPosition = position + record.readableBytes();
    int type = record.getUnsignedByte(record.readerIndex());
    boolean isReplayed = type != RecordType.SNAPSHOT;
    if (RecordType.isEntry(type)) {
      EntryRecord entry = EntryRecord.parse(record.slice());
      raiseLastKnownEntry(entry.getId());
      if (type == RecordType.AGE_MARK) {
        state.recoverClusterTime(entry.readAgeMark());
      }
      // The first entry shows a later start that the log has the beginning of the history.
      isReplayed = (hasCapacityForEntry || entry.index() == 1) && continuesLog(entry);
      // A repaired copy of an entry that the log already has says nothing about later entries.
      mayHaveStaleEntries &= state.raftLog.containsEntry(entry.getDigest());
    } else if (type == RecordType.SNAPSHOT) {
      GroupState installed =
          new GroupState(state.groupId, Budget.createRoot(0, /* reserveBytes= */ 0));
      installed.replayRecord(position, record.slice());
      raiseLastKnownEntry(installed.getLastKnownEntry());
    }
    state.isRemoved = false;
    if (isReplayed) {
      state.replayRecord(position, record);
      state.commitIndex = Math.min(state.commitIndex, state.raftLog.getLastIndex());
    } else {
      mayHaveStaleEntries = true;
      state.endPosition = endPosition;
    }
    return isReplayed && RecordType.isEntry(type);
  }

  void onMissingRecords() {
    mayHaveStaleEntries = true;
  }

  GroupCheckpoint finishReplay() {
    state.hardState = state.hardState.withDiscardedLog(lastKnownEntry);
    state.hasStaleTables = false;
    GroupCheckpoint checkpoint = state.captureCheckpoint();
    state.checkpointPosition = checkpoint.getLowestNeededPosition();
    return checkpoint;
  }

  /** Two adjacent entries of one term are from one leader's log, whatever is missing between. */
  private boolean continuesLog(EntryRecord entry) {
    RaftLog log = state.raftLog;
    return entry.index() == 1
        || (entry.index() <= log.getLastIndex() + 1
            && (!mayHaveStaleEntries || log.getTerm(entry.index() - 1) == entry.term()));
  }

  private void raiseLastKnownEntry(EntryId id) {
    if (id.compareTo(lastKnownEntry) > 0) {
      lastKnownEntry = id;
    }
  }
}
