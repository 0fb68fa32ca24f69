package io.tandemlog.server.control.liveness;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The result of a node's {@link DelayMonitor}.
 *
 * @param utilizationPercent that of its busiest loop, less the part that only shortens its cycle
 * @param cpuWaitPercent the part of its demand for processors that has recently had to wait
 * @param isAvailable whether it has rejoined, has a responsive peer, and is neither slow nor
 *     stopping
 */
public record NodeDelay(
    int delayMicros, int utilizationPercent, int cpuWaitPercent, boolean isAvailable) {
  public static final NodeDelay NONE = new NodeDelay(0, 0, 0, false);

  static NodeDelay read(ByteBuf input) {
    return new NodeDelay(
        Wire.readVarintAsInt(input),
        input.readUnsignedByte(),
        input.readUnsignedByte(),
        input.readBoolean());
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, delayMicros);
    output.writeByte(utilizationPercent).writeByte(cpuWaitPercent).writeBoolean(isAvailable);
  }
}
