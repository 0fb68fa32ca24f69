package io.tandemlog.server.replication.state;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryRecord;
import java.util.HashMap;
import java.util.Map;

/** Moves a group's entries between its Raft log and its {@link DetachedEntries}. */
public final class EntryLinker {
  private EntryLinker() {}

  /** Adds a replayed entry to the log if its predecessor is there, and otherwise detaches it. */
  static void replayEntry(GroupState state, long position, int length, EntryRecord entry) {
    RaftLog log = state.raftLog;
    long index = entry.index();
    if (index <= state.appliedIndex) {
      return; // Damage hides the record that had emptied this replica.
    }
    long previousTerm = findPreviousTerm(state, entry, state.hasReplayedDamage);
    if (!log.containsEntry(new EntryDigest(previousTerm, index - 1, entry.previousHash()))) {
      addDetachedEntry(state, position, length, entry);
      return;
    }
    // Only a leader's entry replaces the later ones. A copy that repairs damage does not.
    if (index <= log.getLastIndex()
        && (!state.detached.isEmpty() || log.containsEntry(entry.getDigest()))) {
      detachFrom(state, index, index);
    }
    log.putEntry(entry.getDigest(), entry.readConfiguration());
    state.putEntry(position, length, entry);
    state.commitIndex = Math.max(Math.min(state.commitIndex, index - 1), entry.commitIndex());
  }

  /** Adds an entry that is stored at {@code position}, and returns the id of its predecessor. */
  public static EntryId addDetachedEntry(
      GroupState state, long position, int length, EntryRecord entry) {
    DetachedEntries.Entry detached =
        DetachedEntries.Entry.ofRecord(
            entry, findPreviousTerm(state, entry, true), position, length);
    state.detached.addEntry(detached);
    state.detached.raiseRequiredEntry(detached.id(), entry.commitIndex());
    return detached.getPreviousId();
  }

  /** Drops the unapplied entry at {@code index} from the log, and detaches the later ones. */
  public static void removeDamagedEntry(GroupState state, long index) {
    detachFrom(state, index, index + 1);
  }

  /**
   * Moves the detached entries to the log if none is missing, or drops them if a leader has
   * replaced them. Returns whether none is left.
   */
  public static boolean attachEntries(GroupState state) {
    RaftLog log = state.raftLog;
    EntryId requiredEntry = state.detached.getRequiredEntry();
    EntryId base = state.detached.findChainBase(requiredEntry, log);
    boolean isComplete = log.containsEntry(base.index(), base.term());
    boolean conflictsWithCommit = base.index() + (isComplete ? 1 : 0) <= state.commitIndex;
    if (requiredEntry.compareTo(log.getLastEntry()) > 0 && !conflictsWithCommit) {
      if (!isComplete) {
        return false;
      }
      for (DetachedEntries.Entry entry : state.detached.listChain(requiredEntry, log).reversed()) {
        if (!log.containsEntry(entry.getPreviousDigest())) {
          break; // The rest is from a forked log, and a leader has replaced its predecessor.
        }
        log.putEntry(entry.getDigest(), entry.configuration());
        state.entries.putEntry(entry.id().index(), entry.position(), entry.length(), null);
      }
    }
    state.detached.clear();
    return true;
  }

  /**
   * Release 0.1.0 stored no previous term. After damage, that of an uncommitted entry is unknown.
   */
  private static long findPreviousTerm(GroupState state, EntryRecord entry, boolean isAfterDamage) {
    long previousTerm = entry.readPreviousTerm();
    long certainIndex = isAfterDamage ? state.commitIndex : state.raftLog.getLastIndex();
    return previousTerm == EntryRecord.NO_TERM && entry.index() - 1 <= certainIndex
        ? state.raftLog.getTerm(entry.index() - 1)
        : previousTerm;
  }

  private static void detachFrom(GroupState state, long firstRemovedIndex, long firstKeptIndex) {
    RaftLog log = state.raftLog;
    EntryLocations locations = state.entries.locations;
    Map<Long, Configuration> configurations = new HashMap<>();
    log.captureImage()
        .configurations()
        .forEach(entry -> configurations.put(entry.index(), entry.configuration()));
    for (long index = firstKeptIndex; index <= log.getLastIndex(); index++) {
      state.detached.addEntry(
          new DetachedEntries.Entry(
              new EntryId(log.getTerm(index), index),
              log.getDigest(index).hash(),
              log.getDigest(index - 1).hash(),
              log.getTerm(index - 1),
              locations.getPosition(index),
              locations.getLength(index),
              configurations.get(index)));
    }
    state.detached.raiseRequiredEntry(log.getLastEntry(), state.commitIndex);
    log.removeFrom(firstRemovedIndex);
    state.entries.removeFrom(firstRemovedIndex);
    state.commitIndex = Math.min(state.commitIndex, firstRemovedIndex - 1);
  }
}
