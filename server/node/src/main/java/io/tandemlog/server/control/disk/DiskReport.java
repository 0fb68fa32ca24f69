package io.tandemlog.server.control.disk;

import io.netty.buffer.ByteBuf;

/**
 * What a node knows about the continuity of its disk.
 *
 * @param isOld whether the disk is an unconfirmed copy or has lost synced data, and some replica
 *     has not caught up since
 * @param hasContinuityMemory whether a restart of the process would keep the proofs
 * @param isMemoryFull whether a new replica waits, because that memory cannot be extended
 */
public record DiskReport(
    long startId, boolean isOld, boolean hasContinuityMemory, boolean isMemoryFull) {
  public static DiskReport read(ByteBuf input) {
    return new DiskReport(
        input.readLong(), input.readBoolean(), input.readBoolean(), input.readBoolean());
  }

  /** Returns the value of {@code continuity} in {@code status}. */
  public String getLabel() {
    return isOld ? "old_disk" : hasContinuityMemory ? "ok" : "unusable";
  }

  public void write(ByteBuf output) {
    output.writeLong(startId).writeBoolean(isOld).writeBoolean(hasContinuityMemory);
    output.writeBoolean(isMemoryFull);
  }
}
