package io.tandemlog.server.control.context;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * What a node states about itself.
 *
 * @param diskId a random number that is written to an empty disk before anything else
 * @param zone the failure domain, or empty
 */
public record NodeDescription(long diskId, String address, String zone) {
  public static NodeDescription read(ByteBuf input) {
    return new NodeDescription(input.readLong(), Wire.readString(input), Wire.readString(input));
  }

  public void write(ByteBuf output) {
    output.writeLong(diskId);
    Wire.writeString(output, address);
    Wire.writeString(output, zone);
  }
}
