package io.tandemlog.server.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/**
 * A member of the cluster.
 *
 * @param version the metadata version that last changed this record
 */
public record NodeRecord(int id, long version, NodeState state, NodeDescription description) {
  public String getAddress() {
    return description.address();
  }

  public String getZone() {
    return description.zone();
  }

  static NodeRecord read(ByteBuf input) {
    return new NodeRecord(
        Wire.readVarintAsInt(input),
        Wire.readVarint(input),
        NodeState.read(input),
        NodeDescription.read(input));
  }

  void write(ByteBuf output) {
    Wire.writeVarint(output, id);
    Wire.writeVarint(output, version);
    state.write(output);
    description.write(output);
  }
}
