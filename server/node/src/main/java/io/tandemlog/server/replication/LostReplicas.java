package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.Budget;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.MessageTargets;
import io.tandemlog.server.replication.api.ReplicationSettings;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.DetachedEntries;
import io.tandemlog.server.replication.state.GroupCheckpoint;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.state.ScanStart;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.store.StoreSalvage;
import io.tandemlog.storage.KeyValueStore;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge.Exemption;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds, during a node's recovery, the replicas whose tables a {@link StoreSalvage} has lost, as
 * far as the node's own log and its heap allow. A {@link BackgroundReplay} or their leaders add the
 * rest.
 */
final class LostReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostReplicas.class);
  private static final long PROOF_POLL_NANOS = 1_000_000_000;

  /** The heap that the location of one unapplied entry takes, with its copy in a checkpoint. */
  private static final int ENTRY_HEAP_BYTES = 40;

  private final Map<Integer, LostReplicaReplay> replays = new TreeMap<>();
  private final List<Integer> markedGroupIds = new ArrayList<>();

  /** The groups that already lacked entries at their checkpoint. */
  private final List<Integer> damagedGroupIds = new ArrayList<>();

  /** The marked groups whose mark is still needed. All loops use it. */
  private final Set<Integer> unrestoredIds = new ConcurrentSkipListSet<>();

  private final long maxEntryCount;
  private long remainingEntryCount;

  /** Checkpoints or tables refer to all later records of the marked groups. */
  private long highestLossPosition;

  private final AtomicInteger pinCount = new AtomicInteger();

  LostReplicas(ReplicationSettings settings) {
    maxEntryCount = Math.ceilDiv(settings.operationsBytes(), ENTRY_HEAP_BYTES);
    remainingEntryCount = maxEntryCount;
  }

  /** Returns the state in {@code checkpoint}, or an empty one if the group has lost its tables. */
  GroupState createState(
      KeyValueStore store, int groupId, Budget budget, GroupCheckpoint checkpoint) {
    byte mark = ReplicationTables.readLossMark(store, groupId);
    if (mark != ReplicationTables.NO_MARK) {
      markedGroupIds.add(groupId);
    }
    if (!checkpoint.detached().equals(DetachedEntries.Image.EMPTY)) {
      damagedGroupIds.add(groupId);
    }
    if (mark != ReplicationTables.NEEDS_REPLAY) {
      return new GroupState(groupId, budget, checkpoint);
    }
    LostReplicaReplay replay = new LostReplicaReplay(new GroupState(groupId, budget), checkpoint);
    replays.put(groupId, replay);
    return replay.state;
  }

  /** Returns the groups that have lost their tables, and have not been restored since. */
  List<Integer> getGroupIds() {
    return markedGroupIds;
  }

  /** Thread-safe. */
  Set<Integer> getUnrestoredIds() {
    return unrestoredIds;
  }

  /** Returns how many entries a {@link BackgroundReplay} may add before its next checkpoint. */
  long getLoopEntryLimit(HostServices host) {
    return Math.ceilDiv(maxEntryCount, host.node.getLoopCount());
  }

  /** Returns the position up to which lost replicas need the whole log, or 0. Thread-safe. */
  long getPinnedEndPosition() {
    return pinCount.get() > 0 ? highestLossPosition : 0;
  }

  /** Returns where recovery starts to read. A replica can be rebuilt only from its first entry. */
  long getScanPosition(SharedLog log, long replayPosition) {
    return replays.isEmpty() || log.hasReleasedRecords() ? replayPosition : 0;
  }

  /** Returns a visitor that passes on only other groups' records, from {@code replayPosition}. */
  SharedLog.RecordVisitor filterRecords(long replayPosition, SharedLog.RecordVisitor others) {
    return replays.isEmpty()
        ? others
        : new SharedLog.RecordVisitor() {
          @Override
          public void visitRecord(long position, ByteBuf record) {
            if (!replayRecord(position, record) && position >= replayPosition) {
              others.visitRecord(position, record);
            }
          }

          @Override
          public void visitDamage(long start, long end) {
            replays.values().forEach(LostReplicaReplay::onMissingRecords);
            if (end > replayPosition) {
              others.visitDamage(Math.max(start, replayPosition), end);
            }
          }

          @Override
          public void visitSealedTail(long start) {
            others.visitSealedTail(start);
          }
        };
  }

  /** Stores the replayed replicas durably, so that later starts recover them as usual. Blocks. */
  void storeReplicas(KeyValueStore store, SharedLog log, IntFunction<GroupState> states) {
    for (LostReplicaReplay replay : replays.values()) {
      GroupState state = replay.state;
      GroupCheckpoint checkpoint = replay.finishReplay();
      store.write(
          Exemption.RECOVERY,
          batch -> {
            ReplicationTables.putCheckpoint(batch, state.groupId, checkpoint);
            ReplicationTables.putLossMark(batch, state.groupId, ReplicationTables.NEEDS_PROOF);
          });
      if (!state.isRemoved) {
        LOGGER.warn(
            "Group {} has lost its tables. The log restores it up to entry {}, of at least {}",
            state.groupId,
            state.raftLog.getLastIndex(),
            state.hardState.voteFloor().index());
      }
    }
    for (int groupId : markedGroupIds) {
      GroupState state = states.apply(groupId);
      state.scanStart = ReplicationTables.readScanStart(store, groupId);
      long lossPosition =
          state.scanStart == null
              ? log.getEndPosition()
              : ReplicationTables.readLossPosition(store, groupId);
      highestLossPosition = Math.max(highestLossPosition, lossPosition);
      ScanStart start = ScanStart.findCurrent(log, state);
      state.scanStart = start;
      store.write(
          Exemption.RECOVERY,
          batch -> ReplicationTables.putScanStart(batch, groupId, start, lossPosition));
    }
    if (!markedGroupIds.isEmpty()) {
      store.flush();
    }
  }

  /**
   * No index refers to the records of a replica that has lost its tables, and they may be the last
   * copies. So this pins the log until a leader has restored or replaced the replica. A disk that
   * is short of space needs that log's room for the leader's copy, so it keeps the pin only while
   * no other node leads the group.
   */
  void awaitRestoration(HostServices host, ReplicaGroup group) {
    if (replays.containsKey(group.state.groupId) && !group.state.isRemoved) {
      host.counters.increment("replication.tables_lost");
    }
    unrestoredIds.add(group.state.groupId);
    pollRestoration(host, group, pinLog(host, group));
  }

  /** Goes on with those of one loop's groups for which the log may have more entries. */
  void continueReplay(HostServices host) {
    List<ReplicaGroup> unfinished =
        host.groups.values().stream()
            .filter(group -> mayHaveMoreEntries(host.log, group.state))
            .toList();
    new BackgroundReplay(host, unfinished, getLoopEntryLimit(host)).startPass();
  }

  /** Returns the value for the group that has written {@code record}, if any. */
  static <T> @Nullable T findByGroup(Map<Integer, T> valuesByGroup, ByteBuf record) {
    ByteBuf header = record.slice();
    return RecordType.hasGroup(header.readUnsignedByte())
        ? valuesByGroup.get(Wire.readVarintAsInt(header))
        : null;
  }

  private boolean mayHaveMoreEntries(SharedLog log, GroupState state) {
    if (state.isRemoved) {
      return false;
    } else if (replays.containsKey(state.groupId)) {
      return remainingEntryCount <= 0;
    }
    return damagedGroupIds.contains(state.groupId)
        || (markedGroupIds.contains(state.groupId) && hasFirstEntry(log, state));
  }

  /** Returns whether the record belongs to a lost replica. */
  private boolean replayRecord(long position, ByteBuf record) {
    LostReplicaReplay replay = findByGroup(replays, record);
    if (replay != null && replay.replayRecord(position, record, remainingEntryCount > 0)) {
      remainingEntryCount--;
    }
    return replay != null;
  }

  private void pollRestoration(HostServices host, ReplicaGroup group, Runnable unpin) {
    int groupId = group.state.groupId;
    boolean isReplaced = group.state.isRemoved || !group.isFromOwnLog();
    boolean hasProof =
        !group.state.isRemoved && host.continuity.getReplicaProof(groupId).hasProof();
    group.state.hasLostTables = !isReplaced && !hasProof;
    // A replica that has lost its checkpoint counts as removed, although it may have been needed.
    if (hasProof || (isReplaced && hasOtherCopy(host.cluster, groupId))) {
      unrestoredIds.remove(groupId);
      HostServices.runMaintenance(
          host.loop,
          () ->
              host.store.write(
                  Exemption.FIXED_SIZE, batch -> ReplicationTables.deleteLossMark(batch, groupId)),
          unpin);
    } else {
      boolean needsPin = host.log.getSpacePressure() == 0 || !hasRemoteLeader(host, group);
      Runnable nextUnpin = needsPin ? pinLog(host, group) : () -> {};
      unpin.run();
      host.loop.schedule(PROOF_POLL_NANOS, () -> pollRestoration(host, group, nextUnpin));
    }
  }

  /** Returns whether each partition that has a part of the group's range has a leader. */
  private static boolean hasOtherCopy(ClusterView cluster, int groupId) {
    IntList ownerIds =
        groupId == MessageTargets.CONTROLLER_GROUP
            ? IntList.of(groupId)
            : cluster.getPartitions().listOwnerIds(groupId);
    return ownerIds.intStream().allMatch(id -> cluster.getLeader(id) != ClusterView.NO_NODE);
  }

  /** A running replay needs the whole log. Otherwise the replica needs it up to its loss. */
  private Runnable pinLog(HostServices host, ReplicaGroup group) {
    GroupMember member = group.getMember();
    boolean mayReplay =
        member != null
            && member.integrity.isReplayingLog()
            && !member.raft.getVoterState().isLogComplete()
            && hasFirstEntry(host.log, group.state);
    pinCount.incrementAndGet();
    Runnable unpinLaterLog = host.importPins.pinPosition(mayReplay ? 0 : Long.MAX_VALUE);
    return () -> {
      pinCount.decrementAndGet();
      unpinLaterLog.run();
    };
  }

  /** Returns false if the log has released the beginning of a lost replica's history. */
  private static boolean hasFirstEntry(SharedLog log, GroupState state) {
    return state.raftLog.getLastIndex() > 0 || ScanStart.findCurrent(log, state).position() == 0;
  }

  private static boolean hasRemoteLeader(HostServices host, ReplicaGroup group) {
    GroupMember member = group.getMember();
    int leaderId = member == null ? Raft.NO_MEMBER : member.raft.getLeaderId();
    return leaderId != Raft.NO_MEMBER
        && leaderId != host.cluster.getLocalNodeId()
        && host.cluster.isPeerAlive(leaderId);
  }
}
