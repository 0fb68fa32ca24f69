package io.tandemlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * Where a gateway sends the request of a BACKUP frame.
 *
 * @param nodeId {@link #LEADER}, {@link #GATEWAY}, or a node with a replica of the partition
 */
public record BackupRoute(int partitionId, int nodeId) {
  public static final int LEADER = 0;

  /** With this node, {@code partitionId} only selects a loop, and need not exist. */
  public static final int GATEWAY = Integer.MAX_VALUE;

  public static BackupRoute read(ByteBuf input) {
    return new BackupRoute(Wire.readVarintAsInt(input), Wire.readVarintAsInt(input));
  }

  public void write(ByteBuf output) {
    Wire.writeVarint(output, partitionId);
    Wire.writeVarint(output, nodeId);
  }
}
