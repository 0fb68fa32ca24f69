package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.kernel.PartitionSplit;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.kernel.SplitTable;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.Verifier;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One loop's part in rebuilding the child of a split that has lost its tables and has no leader.
 * The child's first entries are those of its retired ancestors, whose replicas have been removed.
 * So the oldest ancestor gets its entries from the node's log again, applies its split, and builds
 * its child, which continues in the same way. Each keeps its vote floor, and gains no proof. Every
 * step follows from the replicas, so a restart continues the work.
 */
final class AncestorReplay {
  private final HostServices host;
  private final ReplicaSplits splits;

  /** The groups that this start has replayed, or is replaying. */
  private final Set<Integer> replayedIds = new HashSet<>();

  /** For each group with entries in the log, the entry before its lowest. Null until the scan. */
  private @Nullable Map<Integer, EntryId> startEntries;

  private boolean isScanStarted;

  AncestorReplay(HostServices host) {
    this.host = host;
    splits = new ReplicaSplits(host);
  }

  boolean isReplaying(int groupId) {
    GroupMember member = splits.findMember(groupId);
    return member != null && member.integrity.isReplayingLog() && replayedIds.contains(groupId);
  }

  void advanceReplay(SplitTable history, IntList lostIds) {
    if (host.log.hasReleasedRecords()) {
      return;
    }
    for (int lostId : lostIds) {
      if (splits.hasEntries(lostId)) {
        replayEntries(lostId);
      } else {
        advanceAncestor(history, lostId);
      }
    }
  }

  /** Works on the nearest ancestor that has a replica, or else on the oldest. */
  private void advanceAncestor(SplitTable history, int groupId) {
    PartitionSplit split = requireNonNull(history.findOrigin(groupId));
    int parentId = split.parentId();
    if (history.findOrigin(parentId) != null && !splits.hasEntries(parentId)) {
      advanceAncestor(history, parentId);
    } else if (isOwnGroup(parentId) && startEntries == null) {
      startScan();
    } else if (isOwnGroup(parentId)) {
      advanceParent(split, groupId, requireNonNull(startEntries));
    }
  }

  private void advanceParent(PartitionSplit split, int childId, Map<Integer, EntryId> starts) {
    int parentId = split.parentId();
    GroupMember parent = splits.findMember(parentId);
    if (parent == null) {
      if (!replayedIds.contains(parentId)
          && EntryId.NONE.equals(starts.get(parentId))
          && host.continuity.reserveSlot(parentId)) {
        host.counters.increment("split.ancestor_replayed");
        host.getOrAddGroup(parentId).reset();
        replayEntries(parentId);
      }
    } else if (!splits.isSealed(parentId)) {
      replayEntries(parentId);
      split.listChildIds().forEach(id -> commitSplit(parent, starts.get(id)));
    } else if (splits.findParent(split) != null) {
      splits.buildChild(
          parent,
          new ChildBuilder.Target(
              childId, split.getChildRange(childId), ChildBuilder.Cause.REPLAY));
    }
  }

  private void replayEntries(int groupId) {
    GroupMember member = splits.findMember(groupId);
    if (member != null && !member.integrity.isReplayingLog() && replayedIds.add(groupId)) {
      BackgroundReplay.replayDiscardedEntries(host, member.group);
    }
  }

  /** No entry of the parent may show the commit of its split, but a child's first entry does. */
  private static void commitSplit(GroupMember parent, @Nullable EntryId splitEntry) {
    GroupState state = parent.group.state;
    if (splitEntry != null
        && splitEntry.index() > state.commitIndex
        && !parent.integrity.isReplayingLog()
        && parent.raft.getLeaderId() == Raft.NO_MEMBER
        && state.raftLog.containsEntry(splitEntry.index(), splitEntry.term())) {
      state.commitIndex = splitEntry.index();
      parent.group.repair.onLogRewritten();
    }
  }

  private boolean isOwnGroup(int groupId) {
    return MessageTargets.getLoopIndex(groupId, host.node.getLoopCount()) == host.loop.getIndex();
  }

  private void startScan() {
    if (isScanStarted) {
      return;
    }
    isScanStarted = true;
    Map<Integer, EntryId> found = new HashMap<>();
    SharedLog.RecordVisitor visitor =
        new SharedLog.RecordVisitor() {
          @Override
          public void visitRecord(long position, ByteBuf record) {
            if (RecordType.isEntry(record.getUnsignedByte(record.readerIndex()))) {
              EntryRecord entry = EntryRecord.parse(record);
              found.merge(
                  entry.groupId(),
                  entry.index() == 1
                      ? EntryId.NONE
                      : new EntryId(entry.readPreviousTerm(), entry.index() - 1),
                  (old, next) -> old.index() < next.index() ? old : next);
            }
          }

          @Override
          public void visitDamage(long start, long end) {
            // The vote floors keep a replica without those entries from being elected.
          }
        };
    Runnable unpin = host.recoveredLogPins.pinPosition(0);
    scanNextPart(
        host.log.openScan(0, visitor),
        () -> {
          startEntries = found;
          unpin.run();
        });
  }

  private void scanNextPart(Verifier scan, Runnable onDone) {
    if (scan.getRemainingBytes() == 0) {
      onDone.run();
    } else {
      host.loop.runBlocking(Priority.COMMIT, scan::verifyNextPart, _ -> scanNextPart(scan, onDone));
    }
  }
}
