package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.HardState;
import io.tandemlog.raft.RaftLog;
import java.util.ArrayDeque;

/**
 * Replays one group's records without a checkpoint. It keeps the entries that are contiguous from
 * the group's first one, and raises the vote floor to the last entry that is known to be committed.
 * A floor at an uncommitted entry could block every election that needs this replica's vote.
 */
final class LostReplicaReplay {
  final GroupState state;

  /** The latest entries, kept or not, above the highest commit index that a record has shown. */
  private final ArrayDeque<EntryId> uncommitted = new ArrayDeque<>();

  /** Only its vote floor is used. */
  private HardState floor;

  /** Whether a record that was not replayed may have replaced entries of the log. */
  private boolean mayHaveStaleEntries;

  LostReplicaReplay(GroupState emptyState, GroupCheckpoint checkpoint) {
    state = emptyState;
    state.isRemoved = checkpoint.isRemoved();
    state.hardState = checkpoint.hardState();
    long index = checkpoint.commitIndex();
    floor =
        checkpoint
            .hardState()
            .withDiscardedLog(
                new EntryId(new RaftLog(checkpoint.logImage()).getTerm(index), index));
  }

  /** Returns whether the record is an entry that was added to the log. */
  boolean replayRecord(long position, ByteBuf record, boolean hasRoomForEntry) {
    long endPosition = position + record.readableBytes();
    int type = record.getUnsignedByte(record.readerIndex());
    boolean isReplayed = type != RecordType.SNAPSHOT;
    if (RecordType.isEntry(type)) {
      EntryRecord entry = EntryRecord.parse(record.slice());
      raiseFloor(entry);
      isReplayed = hasRoomForEntry && continuesLog(entry);
      // A repaired copy of an entry that the log already has says nothing about later entries.
      mayHaveStaleEntries &= state.raftLog.containsEntry(entry.index(), entry.term());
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
    uncommitted.clear();
  }

  GroupCheckpoint finishReplay() {
    state.hardState = state.hardState.withDiscardedLog(floor.voteFloor());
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

  private void raiseFloor(EntryRecord entry) {
    while (!uncommitted.isEmpty() && uncommitted.getLast().index() != entry.index() - 1) {
      uncommitted.removeLast();
    }
    uncommitted.add(new EntryId(entry.term(), entry.index()));
    while (!uncommitted.isEmpty() && uncommitted.getFirst().index() <= entry.commitIndex()) {
      floor = floor.withDiscardedLog(uncommitted.removeFirst());
    }
  }
}
