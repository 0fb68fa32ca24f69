package io.tandemlog.server.control.disk;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * A durable point in the history of a node's disk.
 *
 * @param startCount how many times the node has started to serve; 0 if nothing is known
 * @param startId the start that issued the stamp
 * @param syncedPosition the position below which its log was durable
 * @param lostStartCount the node knows that it has lost data of its starts up to this one
 */
public record DiskStamp(long startCount, long startId, long syncedPosition, long lostStartCount) {
  static final DiskStamp UNKNOWN = new DiskStamp(0, 0, 0, 0);

  /**
   * Returns whether a disk at {@code other} lacks something that was durable at this stamp, and
   * does not know it.
   */
  boolean isAheadOf(DiskStamp other) {
    return startCount > other.lostStartCount
        && (startCount > other.startCount || syncedPosition > other.syncedPosition);
  }

  public static DiskStamp read(ByteBuf input) {
    return new DiskStamp(
        Wire.readVarint(input), input.readLong(), Wire.readVarint(input), Wire.readVarint(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, startCount);
    output.writeLong(startId);
    Wire.writeVarint(output, syncedPosition);
    Wire.writeVarint(output, lostStartCount);
  }
}
