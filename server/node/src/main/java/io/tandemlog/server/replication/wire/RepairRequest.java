package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.log.RaftCodec;

/** Asks any replica for {@code missingEntry} and its predecessors down to {@code lowestIndex}. */
public record RepairRequest(EntryId missingEntry, long lowestIndex) {
  public static final MessageType<RepairRequest> TYPE =
      MessageType.of(
          MessageId.REPAIR_REQUEST, Lane.CONTROL, RepairRequest::read, RepairRequest::write);

  /** The id of a committed entry that its leader cannot read, which the follower then requests. */
  public static final MessageType<EntryId> HINT =
      MessageType.of(
          MessageId.REPAIR_HINT,
          Lane.BULK,
          RaftCodec::readEntryId,
          (id, output) -> RaftCodec.writeEntryId(output, id));

  private static RepairRequest read(ByteBuf input) {
    return new RepairRequest(RaftCodec.readEntryId(input), Wire.readVarint(input));
  }

  public void send(Messenger messenger, int nodeId, int groupId) {
    messenger.send(nodeId, groupId, TYPE, this);
  }

  private void write(ByteBuf output) {
    RaftCodec.writeEntryId(output, missingEntry);
    Wire.writeVarint(output, lowestIndex);
  }
}
