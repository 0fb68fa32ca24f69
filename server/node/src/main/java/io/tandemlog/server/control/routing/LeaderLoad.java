package io.tandemlog.server.control.routing;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.kernel.ClusterView;

/**
 * The figures by which replica peers compare a node with themselves as a leader.
 *
 * @param recordsPerSecond the sum over the partitions that the node leads
 * @param delayMicros the delay to expect from a slow or delayed node, and 0 for any other
 * @param donorId the one peer that may hand it a partition because of the load, or no node
 */
public record LeaderLoad(int recordsPerSecond, int delayMicros, int donorId) {
  public static final LeaderLoad NONE = new LeaderLoad(0, 0, ClusterView.NO_NODE);

  static LeaderLoad read(ByteBuf input) {
    return new LeaderLoad(
        Wire.readVarintAsInt(input), Wire.readVarintAsInt(input), Wire.readVarintAsInt(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, recordsPerSecond);
    Wire.writeVarint(output, delayMicros);
    Wire.writeVarint(output, donorId);
  }
}
