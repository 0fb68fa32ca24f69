package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.RaftMessage;
import io.tandemlog.raft.RaftMessage.Append;
import io.tandemlog.raft.RaftMessage.AppendAccepted;
import io.tandemlog.raft.RaftMessage.AppendRejected;
import io.tandemlog.raft.RaftMessage.Heartbeat;
import io.tandemlog.server.kernel.Decoder;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.log.EntryRecord;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.log.RecordType;

/**
 * A Raft message on the wire.
 *
 * @param entries the entries of an append, each a varint length and an {@link EntryRecord}
 * @param entryGroupId the group that all {@code entries} name, if there are any
 */
public record RaftEnvelope(RaftMessage message, ByteBuf entries, int entryGroupId) {
  public static final MessageType<RaftEnvelope> TYPE =
      MessageType.ofView(
          MessageId.RAFT, Lane.COMMIT, () -> RaftEnvelope::read, RaftEnvelope::write);

  private static final int NO_GROUP = -1;

  /** Sends a message without entries. */
  public static void send(Messenger messenger, int nodeId, int groupId, RaftMessage message) {
    Lane lane =
        switch (message) {
          case Append _, AppendAccepted _, AppendRejected _, RaftMessage.TimeoutNow _ ->
              Lane.COMMIT;
          case Heartbeat heartbeat when heartbeat.round() == 0 -> Lane.COMMIT;
          default -> Lane.CONTROL;
        };
    begin(messenger, nodeId, lane, groupId, message, /* entryBytes= */ 0);
    messenger.end();
  }

  /** Starts a message, and returns the buffer for its entries. The caller ends the message. */
  public static ByteBuf begin(
      Messenger messenger,
      int nodeId,
      Lane lane,
      int groupId,
      RaftMessage message,
      int entryBytes) {
    ByteBuf output = messenger.begin(nodeId, lane, TYPE.getId(), groupId, entryBytes);
    RaftCodec.writeMessage(output, message);
    return output;
  }

  public void checkGroup(int groupId) {
    if (entryGroupId != NO_GROUP && entryGroupId != groupId) {
      throw new MalformedMessageException(
          "an append to group " + groupId + " has entries of group " + entryGroupId);
    }
  }

  private static RaftEnvelope read(ByteBuf input) {
    RaftMessage message = RaftCodec.readMessage(input);
    int entriesIndex = input.readerIndex();
    int groupId = NO_GROUP;
    if (message instanceof Append append) {
      for (long index = append.previousEntry().index() + 1; input.isReadable(); index++) {
        EntryRecord entry = readEntry(input);
        if (entry.index() != index || (groupId != NO_GROUP && entry.groupId() != groupId)) {
          throw new MalformedMessageException(
              "entry "
                  + entry.index()
                  + " of group "
                  + entry.groupId()
                  + " does not continue the append at index "
                  + index);
        }
        groupId = entry.groupId();
      }
    }
    Decoder.checkEnd(input);
    return new RaftEnvelope(message, input.readerIndex(entriesIndex), groupId);
  }

  /** Consumes a length and an entry, and validates every field that replication reads. */
  public static EntryRecord readEntry(ByteBuf input) {
    int length = Wire.readLength(input);
    int entryEndIndex = input.readerIndex() + length;
    int inputEndIndex = input.writerIndex();
    EntryRecord entry = EntryRecord.parse(input.writerIndex(entryEndIndex));
    if (!RecordType.isEntry(entry.type())) {
      throw new MalformedMessageException("record type " + entry.type() + " is not an entry");
    } else if (entry.type() == RecordType.AGE_MARK) {
      entry.readAgeMark();
    } else if (entry.type() != RecordType.COMMAND) {
      entry.readConfiguration();
      entry.readPreviousTerm();
    }
    input.setIndex(entryEndIndex, inputEndIndex);
    return entry;
  }

  private void write(ByteBuf output) {
    RaftCodec.writeMessage(output, message);
    output.writeBytes(entries);
  }
}
