package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;

/** Allows the leader of {@code term} to change its group towards one version of the placement. */
record MovePermit(int groupId, long placementVersion, long term) {
  static MovePermit read(ByteBuf input) {
    return new MovePermit(input.readInt(), input.readLong(), input.readLong());
  }

  void write(ByteBuf output) {
    output.writeInt(groupId).writeLong(placementVersion).writeLong(term);
  }
}
