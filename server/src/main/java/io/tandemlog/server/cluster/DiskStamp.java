package io.tandemlog.server.cluster;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * A durable point in the history of a node's disk.
 *
 * @param startCount how many times the node has started to serve; 0 if nothing is known
 * @param runId a random number that identifies the process that issued the stamp
 * @param syncedPosition the position below which its log was durable
 */
public record DiskStamp(long startCount, long runId, long syncedPosition) {
  static final DiskStamp UNKNOWN = new DiskStamp(0, 0, 0);

  /** Returns whether a disk at {@code other} lacks something that was durable at this stamp. */
  boolean isAheadOf(DiskStamp other) {
    return startCount > other.startCount || syncedPosition > other.syncedPosition;
  }

  static DiskStamp read(ByteBuf input) {
    return new DiskStamp(Wire.readVarint(input), input.readLong(), Wire.readVarint(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, startCount);
    output.writeLong(runId);
    Wire.writeVarint(output, syncedPosition);
  }
}
