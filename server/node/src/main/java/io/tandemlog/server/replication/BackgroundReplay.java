package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.Raft;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.RecoveryNumbers;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.DetachedEntries;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.state.ScanStart;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.storage.LogRange;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Searches the node's own log for the entries that one loop's replicas still lack after the start:
 * those of {@link LostReplicas} that did not fit into the heap, and those that an earlier start
 * could not read. It adds them in parts, and has each part applied and checkpointed. A replica that
 * has a leader gets its entries from there instead. See {@code
 * journal/bugs/storage/rebuild-stops-at-entry-limit.md}.
 */
final class BackgroundReplay {
  private static final long LEADER_POLL_NANOS = 1_000_000_000;
  private static final long APPLY_POLL_NANOS = 10_000_000;

  private final HostServices host;
  private final List<GroupMember> members = new ArrayList<>();
  private final long maxEntryCount;

  /** Whether the groups were emptied after their last entries, which the replay should undo. */
  private boolean ignoresFinalResets;

  /** The entries that were added since the last checkpoints. The start has added the maximum. */
  private long entryCount;

  /** The start of the first damage that a scan has met. */
  private long damagePosition = Long.MAX_VALUE;

  /** One replica's part of a pass. It belongs to a worker while that reads the log. */
  private static final class Target {
    final GroupMember member;
    final GroupState state;
    final long checkpointIndex;
    final List<FoundEntry> entries = new ArrayList<>();

    /** The lowest index of each recovery number, which replaces even committed entries. */
    final NavigableMap<Integer, Long> firstIndexes = new TreeMap<>();

    /**
     * The position of the last record that has emptied the replica, or of a gap that may hide one.
     */
    long resetPosition;

    /** The position of such a record that counts only once an entry or a snapshot follows it. */
    long deferredResetPosition;

    final boolean defersResets;
    boolean hasSkippedEntries;

    Target(GroupMember member, long startPosition, boolean defersResets) {
      resetPosition = startPosition - 1;
      deferredResetPosition = resetPosition;
      this.defersResets = defersResets;
      this.member = member;
      state = member.group.state;
      checkpointIndex = state.checkpointIndex;
    }

    void inspectRecord(long position, ByteBuf record) {
      int type = record.getUnsignedByte(record.readerIndex());
      if (position <= resetPosition) {
        return;
      }
      boolean isReset = type == RecordType.RESET || type == RecordType.REMOVAL;
      deferredResetPosition = isReset ? position : deferredResetPosition;
      if (deferredResetPosition > resetPosition
          && (!defersResets || RecordType.isEntry(type) || type == RecordType.SNAPSHOT)) {
        resetPosition = deferredResetPosition;
        firstIndexes.clear();
      }
      if (RecordType.isEntry(type)) {
        EntryRecord entry = EntryRecord.parse(record);
        firstIndexes.merge(RecoveryNumbers.getNumber(entry.term()), entry.index(), Math::min);
        // An uncommitted start of a recovery can be overwritten too.
        firstIndexes
            .tailMap(RecoveryNumbers.getNumber(entry.term()), false)
            .values()
            .removeIf(index -> index <= entry.index());
      }
    }

    void collectEntry(long position, ByteBuf record) {
      if (position > resetPosition
          && RecordType.isEntry(record.getUnsignedByte(record.readerIndex()))) {
        EntryRecord entry = EntryRecord.parse(record);
        if (firstIndexes.tailMap(RecoveryNumbers.getNumber(entry.term()), false).values().stream()
            .allMatch(index -> entry.index() < index)) {
          entries.add(
              new FoundEntry(
                  DetachedEntries.Entry.ofRecord(
                      entry, entry.readPreviousTerm(), position, record.readableBytes()),
                  entry.commitIndex()));
        }
      }
    }
  }

  private record FoundEntry(DetachedEntries.Entry entry, long commitIndex) {}

  private interface RecordHandler {
    void handleRecord(Target target, long position, ByteBuf record);
  }

  BackgroundReplay(HostServices host, List<ReplicaGroup> groups, long maxEntryCount) {
    this.host = host;
    this.maxEntryCount = maxEntryCount;
    entryCount = maxEntryCount;
    groups.forEach(group -> members.add(requireNonNull(group.getMember())));
    members.forEach(member -> member.integrity.setReplayingLog(true));
  }

  /**
   * Replays the whole log into a group of an {@link AncestorReplay}, although its replica was
   * removed or emptied after its last entry.
   */
  static void replayDiscardedEntries(HostServices host, ReplicaGroup group) {
    BackgroundReplay replay =
        new BackgroundReplay(host, List.of(group), host.node.lostReplicas.getLoopEntryLimit(host));
    replay.ignoresFinalResets = true;
    replay.startPass();
  }

  /** Reads the log twice: for the entries that later records have replaced, and for the others. */
  void startPass() {
    members.forEach(
        member ->
            member.integrity.setReplayingLog(
                member.integrity.isReplayingLog() && isIncomplete(member)));
    members.removeIf(member -> !member.integrity.isReplayingLog());
    Map<Integer, Target> targets = new TreeMap<>();
    members.stream()
        .filter(BackgroundReplay::acceptsEntries)
        .forEach(
            member ->
                targets.put(
                    member.group.state.groupId,
                    new Target(
                        member,
                        ignoresFinalResets ? 0 : findRangeStart(member.group.state),
                        ignoresFinalResets)));
    if (!targets.isEmpty()) {
      Runnable unpin = host.recoveredLogPins.pinPosition(0);
      host.loop.runBlocking(
          Priority.COMMIT,
          () -> targets.values().stream().mapToLong(this::findStartPosition).min().orElseThrow(),
          start ->
              scanLog(
                  targets,
                  start,
                  Target::inspectRecord,
                  () ->
                      scanLog(
                          targets, start, Target::collectEntry, () -> finishPass(targets, unpin))));
    } else if (!members.isEmpty()) {
      host.loop.schedule(LEADER_POLL_NANOS, this::startPass);
    }
  }

  /** Returns the position from which no gap in the log can hide a record that the search needs. */
  private long findRangeStart(GroupState state) {
    if (state.hasLostTables) {
      return ScanStart.findCurrent(host.log, state).position();
    }
    long position = Math.min(state.checkpointPosition, state.endPosition - 1);
    return host.log.listStoredRanges().stream()
        .filter(range -> position < range.end())
        .map(LogRange::start)
        .findFirst()
        .orElse(host.log.getStartPosition());
  }

  /** Returns the position of the last checkpointed entry, or an earlier one. Blocks. */
  private long findStartPosition(Target target) {
    long index = target.checkpointIndex;
    EntryLocations stored =
        ReplicationTables.readLocations(host.store, target.state.groupId, index);
    return Math.max(
        target.resetPosition + 1, index < stored.getEndIndex() ? stored.getPosition(index) : 0);
  }

  /** Only a checkpoint shows the cleaner the entries that the pass has found. */
  private void finishPass(Map<Integer, Target> targets, Runnable unpin) {
    checkpointTargets(targets.values(), unpin);
    targets
        .values()
        .forEach(target -> target.member.integrity.setReplayingLog(target.hasSkippedEntries));
    startPass();
  }

  private void scanLog(
      Map<Integer, Target> targets, long startPosition, RecordHandler handler, Runnable onDone) {
    SharedLog.RecordVisitor visitor =
        new SharedLog.RecordVisitor() {
          @Override
          public void visitRecord(long position, ByteBuf record) {
            Target target = LostReplicas.findByGroup(targets, record);
            if (target != null) {
              handler.handleRecord(target, position, record);
            }
          }

          @Override
          public void visitDamage(long start, long end) {
            damagePosition = Math.min(damagePosition, start);
          }
        };
    scanNextPart(List.copyOf(targets.values()), host.log.openScan(startPosition, visitor), onDone);
  }

  private void scanNextPart(List<Target> targets, Verifier scan, Runnable onDone) {
    targets.forEach(this::addEntries);
    List<Target> active = targets.stream().filter(target -> !target.hasSkippedEntries).toList();
    Runnable next = () -> scanNextPart(targets, scan, onDone);
    if (active.isEmpty() || scan.getRemainingBytes() == 0) {
      onDone.run();
    } else if (entryCount < maxEntryCount) {
      host.loop.runBlocking(Priority.COMMIT, scan::verifyNextPart, _ -> next.run());
    } else if (active.stream().anyMatch(each -> each.state.appliedIndex < each.state.commitIndex)) {
      host.loop.schedule(APPLY_POLL_NANOS, next);
    } else {
      entryCount = 0;
      host.counters.increment("replication.replay_continued");
      checkpointTargets(active, next);
    }
  }

  private void checkpointTargets(Collection<Target> targets, Runnable onWritten) {
    host.checkpointer.checkpointGroups(
        targets.stream().map(target -> target.member.group).toList(), onWritten);
  }

  private void addEntries(Target target) {
    GroupState state = target.state;
    RaftLog log = state.raftLog;
    target.hasSkippedEntries |= !acceptsEntries(target.member);
    long earlierCount = entryCount;
    for (FoundEntry found : target.entries) {
      DetachedEntries.Entry entry = found.entry;
      long index = entry.id().index();
      if (!target.hasSkippedEntries
          && index > state.commitIndex
          && !log.containsEntry(entry.getDigest())
          && continuesLog(log, entry)) {
        log.putEntry(entry.getDigest(), entry.configuration());
        state.entries.putEntry(index, entry.position(), entry.length(), null);
        state.commitIndex = Math.max(state.commitIndex, found.commitIndex);
        entryCount++;
      }
    }
    target.entries.clear();
    if (entryCount > earlierCount) {
      target.member.group.repair.onLogRewritten();
    }
  }

  /** Release 0.1.0 stored no previous term, so the order of an undamaged log has to show it. */
  private boolean continuesLog(RaftLog log, DetachedEntries.Entry entry) {
    return entry.previousTerm() == EntryRecord.NO_TERM
        ? entry.id().index() == 1
            || (entry.position() < damagePosition && entry.id().index() <= log.getLastIndex() + 1)
        : log.containsEntry(entry.getPreviousDigest());
  }

  private static boolean isIncomplete(GroupMember member) {
    return !member.isClosed()
        && !member.integrity.isHalted()
        && !member.raft.getVoterState().isLogComplete();
  }

  private static boolean acceptsEntries(GroupMember member) {
    return isIncomplete(member) && member.raft.getLeaderId() == Raft.NO_MEMBER;
  }
}
