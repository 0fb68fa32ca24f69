package io.tandemlog.server.control.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;

/** Allows the leader of {@code term} to change its group towards one version of the placement. */
public record MovePermit(int groupId, long placementVersion, long term) {
  public static final MessageType<MovePermit> TYPE =
      MessageType.of(MessageId.MOVE_PERMIT, Lane.CONTROL, MovePermit::read, MovePermit::write);

  static MovePermit read(ByteBuf input) {
    return new MovePermit(input.readInt(), input.readLong(), input.readLong());
  }

  void write(ByteBuf output) {
    output.writeInt(groupId).writeLong(placementVersion).writeLong(term);
  }
}
