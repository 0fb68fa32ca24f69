package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.RaftLog.ConfigurationEntry;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.state.GroupState;

/**
 * The answer to a {@link RepairRequest}.
 *
 * @param lastKnownEntry see {@link GroupState#getLastKnownEntry}
 * @param proof the sender's. Without one, it may have had entries beyond {@code lastKnownEntry}.
 * @param configuration the sender's latest, because damage may hide it from the receiver
 * @param entries the readable entries in descending order, each a varint length and a record
 */
public record RepairReply(
    EntryId missingEntry,
    EntryId lastKnownEntry,
    EntryId proof,
    boolean hasLeader,
    ConfigurationEntry configuration,
    ByteBuf entries) {
  public static final MessageType<RepairReply> TYPE =
      MessageType.ofView(
          MessageId.REPAIR_REPLY, Lane.BULK, () -> RepairReply::read, RepairReply::write);

  /** Returns the reply of a node that has no replica of the group. */
  public static RepairReply ofNoReplica(EntryId missingEntry) {
    return new RepairReply(
        missingEntry,
        EntryId.NONE,
        EntryId.NONE,
        false,
        new ConfigurationEntry(0, Configuration.EMPTY),
        Unpooled.EMPTY_BUFFER);
  }

  /** The result's {@code entries} is the rest of {@code input}. */
  private static RepairReply read(ByteBuf input) {
    return new RepairReply(
        RaftCodec.readEntryId(input),
        RaftCodec.readEntryId(input),
        RaftCodec.readEntryId(input),
        input.readBoolean(),
        new ConfigurationEntry(Wire.readVarint(input), RaftCodec.readConfiguration(input)),
        checkEntries(input));
  }

  private static ByteBuf checkEntries(ByteBuf input) {
    int startIndex = input.readerIndex();
    while (input.isReadable()) {
      RaftEnvelope.readEntry(input);
    }
    return input.readerIndex(startIndex);
  }

  public void send(Messenger messenger, int nodeId, int groupId) {
    messenger.send(nodeId, groupId, TYPE, this);
  }

  private void write(ByteBuf output) {
    RaftCodec.writeEntryId(output, missingEntry);
    RaftCodec.writeEntryId(output, lastKnownEntry);
    RaftCodec.writeEntryId(output, proof);
    Wire.writeVarint(output.writeBoolean(hasLeader), configuration.index());
    RaftCodec.writeConfiguration(output, configuration.configuration());
    output.writeBytes(entries);
  }
}
