package io.tandemlog.server.control.routing;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The figures by which replica peers compare a node with themselves as a leader.
 *
 * @param recordsPerSecond the sum over the partitions that the node leads
 * @param delayMicros the delay to expect from a slow or delayed node, and 0 for any other
 * @param acceptsLoad whether a busier peer may hand it a partition that does not prefer it
 */
public record LeaderLoad(int recordsPerSecond, int delayMicros, boolean acceptsLoad) {
  public static final LeaderLoad NONE = new LeaderLoad(0, 0, false);

  static LeaderLoad read(ByteBuf input) {
    return new LeaderLoad(
        Wire.readVarintAsInt(input), Wire.readVarintAsInt(input), input.readBoolean());
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, recordsPerSecond);
    Wire.writeVarint(output, delayMicros);
    output.writeBoolean(acceptsLoad);
  }
}
