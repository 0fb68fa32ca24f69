package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;

/**
 * What a node knows about the continuity of its disk.
 *
 * @param isOld whether the disk has lost synced data, and some replica has not caught up since
 * @param hasContinuityMemory whether a restart of the process would keep the proofs
 */
record DiskReport(long startId, boolean isOld, boolean hasContinuityMemory) {
  static DiskReport read(ByteBuf input) {
    return new DiskReport(input.readLong(), input.readBoolean(), input.readBoolean());
  }

  /** Returns the value of {@code continuity} in {@code status}. */
  String getLabel() {
    return isOld ? "old_disk" : hasContinuityMemory ? "ok" : "unusable";
  }

  void write(ByteBuf output) {
    output.writeLong(startId).writeBoolean(isOld).writeBoolean(hasContinuityMemory);
  }
}
