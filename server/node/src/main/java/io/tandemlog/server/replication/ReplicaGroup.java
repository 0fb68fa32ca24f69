package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.raft.RaftMessage.LeaderQuery;
import io.tandemlog.server.replication.api.Replica;
import io.tandemlog.server.replication.api.StateMachine;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.log.RecordType;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.state.SnapshotHeader;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.store.StagedTables;
import io.tandemlog.server.replication.store.TableMirror;
import io.tandemlog.server.replication.wire.SnapshotChunk;
import io.tandemlog.server.replication.wire.SnapshotReply;
import io.tandemlog.storage.SharedLog;
import io.tandemlog.storage.SpaceCharge;
import io.tandemlog.storage.SpaceLedger.Job;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The life cycle of one group on this node. A removal, a reset or a snapshot ends the current
 * {@link GroupMember} and its state machine, and starts a new generation.
 *
 * <p>Discarding a replica takes one log record, which also raises its vote floor. So does replacing
 * it by a snapshot that is complete in the {@link StagedTables}, without the floor. The old tables
 * are deleted only once that record is durable, and a new state machine is loaded only after that.
 * So a crash at any step leaves either the old replica or its successor.
 */
final class ReplicaGroup {
  final GroupState state;
  final GroupWriter writer;
  final EntryRepair repair;
  final PayloadFetcher payloadFetcher;
  final RepairResponder repairResponder;
  private final HostServices host;
  private @Nullable GroupMember member;
  private @Nullable SnapshotReceiver receiver;
  private int generation;

  /** The generation of the node's start, or the one that an {@link AncestorReplay} has built. */
  private int replayedGeneration;

  /** Writes this removed group's tables, from which it becomes the child of a split. */
  private @Nullable TableMirror reservation;

  private boolean isInstallingChild;

  /** The other voters when the log was last discarded. Their leader may still count on that log. */
  private List<Integer> formerPeerIds = List.of();

  ReplicaGroup(HostServices host, GroupState state) {
    this.host = host;
    this.state = state;
    this.writer = new GroupWriter(host, state, this::onCapacityAvailable);
    this.repair = new EntryRepair(host, this);
    this.payloadFetcher = new PayloadFetcher(host, state);
    this.repairResponder = new RepairResponder(host, this);
  }

  /** Returns the running member, or null if the replica was removed. */
  @Nullable GroupMember getMember() {
    return member;
  }

  boolean hasReplica() {
    return member != null || isInstallingChild;
  }

  int getGeneration() {
    return generation;
  }

  /** Returns whether nothing has replaced the replica that the node's own disk has yielded. */
  boolean isFromOwnLog() {
    return generation == replayedGeneration;
  }

  /** Starts the replica from its present state. */
  void open() {
    if (state.isDirty) {
      host.markDirty(state);
    }
    GroupMember opened = state.isRemoved ? null : startMember();
    if (state.raftLog.getLastIndex() > 0) {
      host.node.populatedGroupIds.add(state.groupId);
    }
    repair.start();

    // Imported records stay pinned until the group's own tables refer to them.
    Runnable unpin = host.importPins.pinPosition(state.importPosition);
    Runnable load =
        opened == null
            ? unpin
            : () -> installTables(opened, StagedTables.getStartKey(state.groupId), unpin);
    if (state.hasStaleTables) {
      host.checkpointer.checkpointGroup(this, load);
    } else {
      load.run();
    }
  }

  /** Replaces the replica by an empty one. */
  void reset() {
    discardLog(RecordType.RESET);
    open();
    // An idle leader would not notice that this follower has become empty.
    for (int peerId : formerPeerIds) {
      host.send(peerId, state.groupId, new LeaderQuery(state.hardState.term()));
    }
  }

  void remove() {
    host.counters.increment("replication.replica_removed");
    discardLog(RecordType.REMOVAL);
    open();
  }

  void onMessage(int sourceNodeId, RaftMessage message, ByteBuf entries) {
    repair.notePeer(sourceNodeId);
    requireNonNull(member).onMessage(sourceNodeId, message, entries);
  }

  /** Loads the last checkpoint again. That discards the staged tables, so an import ends too. */
  void reloadStateMachine() {
    closeReceiver();
    loadStateMachine(requireNonNull(member));
  }

  void abandonImport() {
    host.counters.increment("replication.import_abandoned");
    discardImport();
  }

  /**
   * Until the state machine has loaded or halted, the staged tables belong to the previous
   * snapshot.
   */
  boolean areStagedTablesFree() {
    return requireNonNull(member).replica.isLoaded() || member.integrity.isHalted();
  }

  void discardImport() {
    closeReceiver();
    if (areStagedTablesFree()) {
      HostServices.runMaintenance(
          host.loop, () -> StagedTables.discardImport(host.store, state.groupId), () -> {});
    }
  }

  void onSnapshotChunk(int sourceNodeId, SnapshotChunk chunk) {
    boolean isRequested = requireNonNull(member).integrity.isAwaitingSnapshot();
    if (!member.acceptLeader(sourceNodeId, chunk.term())
        || (member.integrity.isHalted() && !isRequested)) {
      return;
    }
    EntryDigest lastEntry = chunk.header().getLastEntry();
    if (!isRequested
        && (lastEntry.index() <= state.commitIndex || state.raftLog.containsEntry(lastEntry))) {
      SnapshotReply.ofEnd(chunk.transferId()).send(host.messenger, sourceNodeId, state.groupId);
    } else if (receiver != null && receiver.getTransferId() == chunk.transferId()) {
      receiver.onChunk(chunk);
    } else if (chunk.sequence() > 0) {
      SnapshotReply.ofEnd(chunk.transferId()).send(host.messenger, sourceNodeId, state.groupId);
    } else {
      if (receiver != null) {
        abandonImport();
      }
      receiver = new SnapshotReceiver(host, requireNonNull(member), sourceNodeId, chunk);
      receiver.onChunk(chunk);
    }
  }

  /** Replaces the replica by the staged, flushed snapshot. Returns false if the log is full. */
  boolean installSnapshot(SnapshotHeader header, long importPosition) {
    if (requireNonNull(member).integrity.isHalted()) {
      // The snapshot can end before entries that the halted replica has acknowledged.
      member.withdrawProof();
      state.hardState = state.hardState.withDiscardedLog(state.getLastKnownEntry());
      writer.writeHardState(RecordType.VOTE);
    }
    ByteBuf record = Unpooled.buffer();
    RaftCodec.writeFields(record, RecordType.SNAPSHOT, state.groupId, importPosition);
    header.write(record);
    if (writer.append(record) == SharedLog.BUFFER_FULL) {
      return false;
    }
    // The receiver's pin ends before that of open() starts, and another thread reads the pins.
    Runnable unpin = host.importPins.pinPosition(importPosition);
    closeGeneration();
    state.installSnapshot(importPosition, header);
    open();
    unpin.run();
    return true;
  }

  /**
   * Empties the tables for {@code mirror} and runs {@code onEmpty}, or cancels it if there is a
   * replica that must stay.
   */
  void reserveTables(TableMirror mirror, boolean replacesEmptyReplica, Runnable onEmpty) {
    boolean isReplaceable = replacesEmptyReplica && state.raftLog.getLastIndex() == 0;
    if ((hasReplica() && !isReplaceable) || mirror.isCancelled()) {
      mirror.cancel();
      return;
    }
    discardLog(RecordType.REMOVAL);
    reservation = mirror;
    host.checkpointer.checkpointGroup(this, onEmpty);
  }

  /** Deletes what {@code mirror} has written, unless the group has another use by now. */
  void releaseReservation(TableMirror mirror) {
    if (mirror.equals(reservation)) {
      discardLog(RecordType.REMOVAL);
      open();
    }
  }

  /** Starts a replica at {@code header} from the complete tables of {@code mirror}. */
  void installChild(TableMirror mirror, int parentId, SnapshotHeader header, boolean isReplayed) {
    if (!mirror.equals(reservation)) {
      return;
    }
    reservation = null;
    isInstallingChild = true;
    generation++;
    state.installChild(header);
    if (isReplayed) {
      replayedGeneration = generation;
      state.hasLostTables = host.node.lostReplicas.getUnrestoredIds().contains(state.groupId);
    }
    host.continuity.inheritProof(state.groupId, parentId, state.raftLog.getLastEntry());
    host.markDirty(state);
    // No log record shows this state, so it must be durable before the replica votes.
    host.checkpointer.checkpointGroup(
        this,
        () ->
            HostServices.runMaintenance(
                host.loop,
                host.store::flush,
                () -> {
                  isInstallingChild = false;
                  host.counters.increment("replication.child_installed");
                  open();
                }));
  }

  private GroupMember startMember() {
    member = new GroupMember(host, this);
    member.scheduleUpdate();
    return member;
  }

  private List<Integer> listPeerVoters() {
    int localId = host.cluster.getLocalNodeId();
    return state.raftLog.getConfiguration().voters().stream().filter(id -> id != localId).toList();
  }

  private void discardLog(int recordType) {
    List<Integer> peerIds = listPeerVoters();
    formerPeerIds = peerIds.isEmpty() ? formerPeerIds : peerIds;
    closeGeneration();
    state.hardState = state.hardState.withDiscardedLog(state.getLastKnownEntry());
    state.discardLog(recordType == RecordType.REMOVAL);
    writer.writeHardState(recordType);
  }

  private void closeGeneration() {
    generation++;
    host.node.populatedGroupIds.remove(state.groupId);
    if (reservation != null) {
      reservation.cancel();
      reservation = null;
    }
    if (member != null) {
      member.close();
      member = null;
    }
    closeReceiver();
  }

  /** Ends an import, and with it its pin on the log. */
  private void closeReceiver() {
    if (receiver != null) {
      receiver.close();
      receiver = null;
    }
  }

  /** Moves an installed snapshot's tables from {@code startKey} on, if any, and then loads. */
  private void installTables(GroupMember target, byte @Nullable [] startKey, Runnable unpin) {
    if (target.isClosed()) {
      // A crash would undo the record that has replaced the snapshot.
      writer.runWhenDurable(unpin);
    } else if (startKey == null || state.importPosition == GroupState.NO_IMPORT) {
      state.importPosition = GroupState.NO_IMPORT;
      unpin.run();
      loadStateMachine(target);
    } else {
      SpaceCharge charge = host.log.getSpaceLedger().getAccount(Job.SNAPSHOT_INSTALLATION);
      host.writePage(
          () -> StagedTables.installPage(host.store, charge, state.groupId, startKey),
          nextKey -> installTables(target, nextKey, unpin),
          () -> installTables(target, startKey, unpin));
    }
  }

  /** Loads on the store worker, so that no deletion or import can overlap the reads. */
  private void loadStateMachine(GroupMember target) {
    StateMachine.Factory factory = host.factories.apply(state.groupId);
    host.loop.runInStoreOrder(
        () -> {
          StagedTables.discardImport(host.store, state.groupId);
          target.failureHandler.snapshotIndex =
              ReplicationTables.readSnapshotIndex(host.store, state.groupId);
          return readStateMachine(factory);
        },
        constructor -> {
          if (!target.isClosed()) {
            target.replica.attachStateMachine(constructor);
            advanceImport();
          }
        });
  }

  /** Returns the constructor, which throws if the stored state is inconsistent. Blocks. */
  private Function<Replica, StateMachine> readStateMachine(StateMachine.Factory factory) {
    try {
      return factory.load(state.groupId, host.store);
    } catch (RuntimeException e) {
      MachineFailureHandler.rethrowStorageFailure(e);
      return _ -> {
        throw e;
      };
    }
  }

  private void onCapacityAvailable() {
    if (member != null) {
      member.raft.onStorageReady();
      member.scheduleUpdate();
    }
    advanceImport();
  }

  private void advanceImport() {
    if (receiver != null) {
      receiver.advanceImport();
    }
  }
}
