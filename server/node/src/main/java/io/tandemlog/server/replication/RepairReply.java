package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog.ConfigurationEntry;
import io.tandemlog.server.kernel.Lane;

/**
 * The answer to a {@link RepairRequest}.
 *
 * @param lastKnownEntry see {@link GroupState#getLastKnownEntry}
 * @param configuration the sender's latest, because damage may hide it from the receiver
 * @param entries the readable entries in descending order, each a varint length and a record
 */
record RepairReply(
    EntryId missingEntry,
    EntryId lastKnownEntry,
    boolean hasLeader,
    ConfigurationEntry configuration,
    ByteBuf entries) {
  /** Returns the reply of a node that has no replica of the group. */
  static RepairReply ofNoReplica(EntryId missingEntry) {
    return new RepairReply(
        missingEntry,
        EntryId.NONE,
        false,
        new ConfigurationEntry(0, Configuration.EMPTY),
        Unpooled.EMPTY_BUFFER);
  }

  /** The result's {@code entries} is the rest of {@code input}. */
  static RepairReply read(ByteBuf input) {
    return new RepairReply(
        RaftCodec.readEntryId(input),
        RaftCodec.readEntryId(input),
        input.readBoolean(),
        new ConfigurationEntry(Wire.readVarint(input), RaftCodec.readConfiguration(input)),
        input);
  }

  void send(HostServices host, int nodeId, int groupId) {
    ByteBuf output =
        host.messenger.begin(nodeId, Lane.BULK, HostServices.REPAIR_REPLY_MESSAGE, groupId);
    RaftCodec.writeEntryId(output, missingEntry);
    RaftCodec.writeEntryId(output, lastKnownEntry);
    Wire.writeVarint(output.writeBoolean(hasLeader), configuration.index());
    RaftCodec.writeConfiguration(output, configuration.configuration());
    output.writeBytes(entries);
    host.messenger.end();
  }
}
