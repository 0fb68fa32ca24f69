package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.Priority;
import io.tandemlog.server.replication.log.EntryLocations;
import io.tandemlog.server.replication.state.DetachedEntries;
import io.tandemlog.server.replication.state.GroupState;
import io.tandemlog.server.replication.store.ReplicationTables;
import io.tandemlog.server.replication.transfer.TransferBudget;
import io.tandemlog.server.replication.transfer.TransferReader;
import io.tandemlog.server.replication.wire.RaftEnvelope;
import io.tandemlog.server.replication.wire.RepairReply;
import io.tandemlog.server.replication.wire.RepairRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Answers one group's {@link RepairRequest}s, from its log or its detached entries. */
final class RepairResponder {
  private final HostServices host;
  private final ReplicaGroup group;
  private final GroupState state;
  private final Set<Integer> pendingNodeIds = new HashSet<>();

  RepairResponder(HostServices host, ReplicaGroup group) {
    this.host = host;
    this.group = group;
    this.state = group.state;
  }

  /** Drops the request while an earlier reply is pending. The sender repeats it. */
  void onRequest(int nodeId, RepairRequest request) {
    if (host.messenger.isCongested(nodeId, Lane.BULK) || !pendingNodeIds.add(nodeId)) {
      return;
    }
    readEntries(
        nodeId,
        request,
        Priority.COMMIT,
        entries -> {
          pendingNodeIds.remove(nodeId);
          sendReply(nodeId, request.missingEntry(), entries);
        });
  }

  /** See {@link ReplicationHost#readCommittedHash}. */
  void readCommittedHash(long index, LongConsumer consumer) {
    if (index <= state.raftLog.getBaseIndex() || index > state.commitIndex) {
      consumer.accept(EntryDigest.UNKNOWN_HASH);
      return;
    }
    readEntries(
        host.cluster.getLocalNodeId(),
        new RepairRequest(new EntryId(state.raftLog.getTerm(index), index), index),
        Priority.CATCH_UP,
        entries ->
            consumer.accept(
                entries.isReadable()
                    ? RaftEnvelope.readEntry(entries).hash()
                    : EntryDigest.UNKNOWN_HASH));
  }

  /** Reads within the share of {@code nodeId} in the {@link TransferBudget}. */
  private void readEntries(
      int nodeId, RepairRequest request, Priority priority, Consumer<ByteBuf> consumer) {
    Consumer<TransferReader.Batch> onProgress =
        batch -> {
          if (batch.entries != null) {
            consumer.accept(batch.entries);
            batch.markSent();
          }
        };
    host.loop.runBlocking(
        priority,
        locateEntries(request),
        locations ->
            host.transferReader.readBatch(nodeId, state.groupId, locations, priority, onProgress));
  }

  /** The result may block. It lists the locations from the highest index down. */
  Supplier<EntryLocations> locateEntries(RepairRequest request) {
    EntryId id = request.missingEntry();
    EntryLocations known = state.entries.locations;
    if (!state.raftLog.containsEntry(id.index(), id.term())) {
      var chain = state.detached.listChain(id, state.raftLog);
      known = new EntryLocations(id.index() + 1 - chain.size());
      for (DetachedEntries.Entry entry : chain.reversed()) {
        known.add(entry.position(), entry.length());
      }
    } else if (id.index() < known.getFirstIndex()) {
      return () ->
          selectBatch(
              request, ReplicationTables.readLocations(host.store, state.groupId, id.index()));
    }
    EntryLocations batch = selectBatch(request, known);
    return () -> batch;
  }

  private EntryLocations selectBatch(RepairRequest request, EntryLocations known) {
    EntryLocations batch = new EntryLocations(0);
    long lowestIndex = Math.max(request.lowestIndex(), known.getFirstIndex());
    for (long index = Math.min(request.missingEntry().index(), known.getEndIndex() - 1);
        index >= lowestIndex;
        index--) {
      long batchBytes = batch.sumLengths();
      if (batchBytes > 0 && batchBytes + known.getLength(index) > host.settings.chunkBytes()) {
        break;
      }
      batch.add(known.getPosition(index), known.getLength(index));
    }
    return batch;
  }

  private void sendReply(int nodeId, EntryId missingEntry, ByteBuf entries) {
    GroupMember member = group.getMember();
    if (member != null) {
      boolean hasLeader = member.raft.getLeaderId() != Raft.NO_MEMBER;
      new RepairReply(
              missingEntry,
              state.getLastKnownEntry(),
              member.getReplicaProof().proof(),
              hasLeader,
              state.getLatestConfiguration(),
              entries)
          .send(host.messenger, nodeId, state.groupId);
    }
  }
}
