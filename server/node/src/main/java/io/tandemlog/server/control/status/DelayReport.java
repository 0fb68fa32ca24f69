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
  /** About half of the default {@code peer-timeout}, above which peers keep losing the node. */
  private static final int MAX_VOTER_DELAY_MICROS = 400_000;

  /** Only a slow node qualifies, so that an overload of all nodes excludes none. */
  boolean isExcessive() {
    return isSlow && delayMicros > MAX_VOTER_DELAY_MICROS;
  }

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
