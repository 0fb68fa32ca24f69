package io.tandemlog.server.replication.wire;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import io.tandemlog.server.kernel.Messenger;

/**
 * The receiver's answer to the chunks of a snapshot.
 *
 * @param isEnd whether the receiver needs no more of this transfer: it has the snapshot's state, or
 *     has lost the earlier chunks. The leader's next probe shows which.
 * @param resendSequence the first chunk that the receiver has discarded and now has room for, or
 *     {@link #NO_SEQUENCE}
 */
public record SnapshotReply(long transferId, int importedCount, boolean isEnd, int resendSequence) {
  public static final int NO_SEQUENCE = -1;

  public static final MessageType<SnapshotReply> TYPE =
      MessageType.of(
          MessageId.SNAPSHOT_REPLY, Lane.COMMIT, SnapshotReply::read, SnapshotReply::write);

  public static SnapshotReply ofEnd(long transferId) {
    return new SnapshotReply(transferId, 0, true, NO_SEQUENCE);
  }

  private static SnapshotReply read(ByteBuf input) {
    return new SnapshotReply(
        input.readLong(), input.readInt(), input.readBoolean(), input.readInt());
  }

  public void send(Messenger messenger, int nodeId, int groupId) {
    messenger.send(nodeId, groupId, TYPE, this);
  }

  private void write(ByteBuf output) {
    output
        .writeLong(transferId)
        .writeInt(importedCount)
        .writeBoolean(isEnd)
        .writeInt(resendSequence);
  }
}
