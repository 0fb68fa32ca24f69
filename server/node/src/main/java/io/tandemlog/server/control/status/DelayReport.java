package io.tandemlog.server.control.status;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * The part of a {@link NodeReport} that explains a node's missing leaderships.
 *
 * @param hasRejoined whether its replicas have voted and led again since its start
 */
public record DelayReport(
    int delayMicros, int cpuWaitPercent, boolean isSlow, boolean hasRejoined) {
  static DelayReport read(ByteBuf input) {
    return new DelayReport(
        Wire.readVarintAsInt(input),
        input.readUnsignedByte(),
        input.readBoolean(),
        input.readBoolean());
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, delayMicros);
    output.writeByte(cpuWaitPercent).writeBoolean(isSlow).writeBoolean(hasRejoined);
  }
}
