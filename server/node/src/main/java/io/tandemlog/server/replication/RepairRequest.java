package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.raft.EntryId;
import io.tandemlog.server.kernel.Lane;

/** Asks any replica for {@code missingEntry} and its predecessors down to {@code lowestIndex}. */
record RepairRequest(EntryId missingEntry, long lowestIndex) {
  static RepairRequest read(ByteBuf input) {
    return new RepairRequest(RaftCodec.readEntryId(input), Wire.readVarint(input));
  }

  void send(HostServices host, int nodeId, int groupId) {
    ByteBuf output =
        host.messenger.begin(nodeId, Lane.CONTROL, HostServices.REPAIR_REQUEST_MESSAGE, groupId);
    RaftCodec.writeEntryId(output, missingEntry);
    Wire.writeVarint(output, lowestIndex);
    host.messenger.end();
  }
}
