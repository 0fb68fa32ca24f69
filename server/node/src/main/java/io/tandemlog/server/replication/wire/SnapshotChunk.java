package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MalformedMessageException;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;
import io.tandemlog.server.replication.api.SnapshotPart;
import io.tandemlog.server.replication.log.RaftCodec;
import io.tandemlog.server.replication.state.SnapshotHeader;

/**
 * One message of a snapshot transfer.
 *
 * @param transferId a random number that tells this transfer from earlier ones
 * @param sequence counts the transfer's chunks from 0
 * @param isNeededForQuorum false if a majority without the receiver keeps up with the leader
 */
public record SnapshotChunk(
    long term,
    long transferId,
    int sequence,
    boolean isNeededForQuorum,
    SnapshotHeader header,
    Fragment fragment) {
  public static final MessageType<SnapshotChunk> TYPE =
      MessageType.of(
          MessageId.SNAPSHOT_CHUNK, Lane.BULK, SnapshotChunk::read, SnapshotChunk::write);

  /**
   * A bounded range of the bytes of one {@link SnapshotPart}. An empty one only requests a reply.
   */
  public record Fragment(boolean endsPart, boolean endsSnapshot, ByteBuf data) {}

  /** Reads a chunk, with a copy of its data. */
  private static SnapshotChunk read(ByteBuf input) {
    return new SnapshotChunk(
        input.readLong(),
        input.readLong(),
        input.readInt(),
        input.readBoolean(),
        SnapshotHeader.read(input),
        new Fragment(input.readBoolean(), input.readBoolean(), readData(input)));
  }

  /** The data can be parsed only with the part's other fragments, so a checksum validates it. */
  private static ByteBuf readData(ByteBuf input) {
    int checksum = input.readInt();
    ByteBuf data = Unpooled.wrappedBuffer(Wire.readBytes(input));
    if (checksum != RaftCodec.computeChecksum(data)) {
      throw new MalformedMessageException(
          "a snapshot fragment of " + data.readableBytes() + " bytes fails its checksum");
    }
    return data;
  }

  public void send(Messenger messenger, int nodeId, int groupId) {
    messenger.send(nodeId, groupId, TYPE, this);
  }

  private void write(ByteBuf output) {
    output.writeLong(term).writeLong(transferId).writeInt(sequence).writeBoolean(isNeededForQuorum);
    header.write(output);
    output.writeBoolean(fragment.endsPart).writeBoolean(fragment.endsSnapshot);
    Wire.writeVarint(
        output.writeInt(RaftCodec.computeChecksum(fragment.data)), fragment.data.readableBytes());
    output.writeBytes(fragment.data, fragment.data.readerIndex(), fragment.data.readableBytes());
  }
}
