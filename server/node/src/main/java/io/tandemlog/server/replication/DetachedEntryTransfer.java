package io.tandemlog.server.replication;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryDigest;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Raft;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.raft.Terms;
import io.tandemlog.raft.VoterState;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.state.DetachedEntries;
import io.tandemlog.server.replication.wire.RepairReply;
import io.tandemlog.server.replication.wire.RepairRequest;
import java.util.ArrayDeque;

/**
 * Copies {@link DetachedEntries} to a replica whose log they continue, while the group has no
 * leader. That replica has applied the missing entry but cannot supply it, because it has released
 * or lost its record. With the copies it can get the sender's vote, and then sends it a snapshot.
 * See {@code journal/bugs/storage/detached-entries-behind-released-entry.md}.
 */
final class DetachedEntryTransfer {
  private DetachedEntryTransfer() {}

  /**
   * Sends one batch of the detached entries that follow {@code peerLastEntry}, if there are any.
   */
  static void sendEntries(
      HostServices host, ReplicaGroup group, int peerId, EntryId peerLastEntry) {
    DetachedEntries detached = group.state.detached;
    EntryId lastId = peerLastEntry;
    long batchBytes = 0;
    for (DetachedEntries.Entry entry :
        detached.listChain(detached.getRequiredEntry(), group.state.raftLog).reversed()) {
      if (entry.getPreviousId().equals(lastId)
          && (batchBytes == 0 || batchBytes + entry.length() <= host.settings.chunkBytes())) {
        lastId = entry.id();
        batchBytes += entry.length();
      }
    }
    if (batchBytes > 0) {
      group.repairResponder.onRequest(peerId, new RepairRequest(lastId, peerLastEntry.index() + 1));
    }
  }

  /**
   * Appends those of a {@link RepairReply}'s {@code entries} that continue a complete log without a
   * leader, and returns whether there were any. It replaces and acknowledges nothing.
   */
  static boolean appendEntries(HostServices host, ReplicaGroup group, ByteBuf entries) {
    Raft raft = requireNonNull(group.getMember()).raft;
    VoterState voter = raft.getVoterState();
    if (raft.getLeaderId() != Raft.NO_MEMBER
        || !group.state.detached.isEmpty()
        || !voter.isLogComplete()
        || voter.hasLostEntries()
        || host.log.isReserveLow()) {
      return false;
    }
    ArrayDeque<ByteBuf> records = new ArrayDeque<>();
    for (ByteBuf input = entries.duplicate(); input.isReadable(); ) {
      records.addFirst(input.readSlice(Wire.readLength(input)));
    }
    RaftLog log = group.state.raftLog;
    for (ByteBuf record : records) {
      EntryRecord entry = EntryRecord.parse(record);
      if (entry.index() != log.getLastIndex() + 1
          || !log.containsEntry(
              new EntryDigest(entry.readPreviousTerm(), log.getLastIndex(), entry.previousHash()))
          || entry.term() > voter.term()
          || Terms.isInLaterHistory(voter.term(), entry.term())
          || !group.writer.appendEntry(record, entry)) {
        break;
      }
      log.putEntry(entry.getDigest(), entry.readConfiguration());
      host.counters.increment("replication.detached_entry_received");
    }
    return log.getLastIndex() > voter.lastEntry().index();
  }
}
