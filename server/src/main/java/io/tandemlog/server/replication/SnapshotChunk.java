package io.tandemlog.server.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tandemlog.raft.RaftLog;
import io.tandemlog.server.core.Lane;

/**
 * One message of a snapshot transfer.
 *
 * @param transferId a random number that tells this transfer from earlier ones
 * @param sequence counts the transfer's chunks from 0
 * @param image the snapshot's last entry and configuration, as a log with no entries
 * @param data the state machine's bytes, which may be none
 */
record SnapshotChunk(
    long term, long transferId, int sequence, boolean isLast, RaftLog.Image image, ByteBuf data) {

  /** Reads a chunk, with a copy of its data. */
  static SnapshotChunk read(ByteBuf input) {
    return new SnapshotChunk(
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readBoolean(),
        RaftCodec.readLogImage(input),
        Unpooled.wrappedBuffer(ByteBufUtil.getBytes(input)));
  }

  void send(HostServices host, int nodeId, int groupId) {
    ByteBuf output =
        host.messenger.begin(nodeId, Lane.BULK, HostServices.SNAPSHOT_CHUNK_MESSAGE, groupId);
    output.writeLong(term).writeLong(transferId).writeInt(sequence).writeBoolean(isLast);
    RaftCodec.writeLogImage(output, image);
    output.writeBytes(data, data.readerIndex(), data.readableBytes());
    host.messenger.end();
  }
}
