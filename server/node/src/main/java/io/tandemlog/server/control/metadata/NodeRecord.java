package io.tandemlog.server.control.metadata;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.NodeDescription;

/**
 * A member of the cluster.
 *
 * @param version the metadata version that last changed this record
 * @param assignedState the state that applies whenever the disk is not displaced
 */
public record NodeRecord(
    int id, long version, NodeState assignedState, Presence presence, NodeDescription description) {
  /** One byte holds both ordinals. Release 0.1.0 stored only the state in it. */
  private static final int STATES_PER_PRESENCE = 16;

  /** Returns the state in effect. */
  public NodeState state() {
    return presence == Presence.DISPLACED && assignedState != NodeState.RETIRED
        ? NodeState.DISPLACED
        : assignedState;
  }

  public String getAddress() {
    return description.address();
  }

  public String getZone() {
    return description.zone();
  }

  @SuppressWarnings("EnumOrdinal")
  static NodeRecord read(ByteBuf input) {
    int id = Wire.readVarintAsInt(input);
    long version = Wire.readVarint(input);
    int code = input.readUnsignedByte();
    int stateOrdinal = code % STATES_PER_PRESENCE;
    int presenceOrdinal = code / STATES_PER_PRESENCE;
    if (stateOrdinal >= NodeState.values().length || presenceOrdinal >= Presence.values().length) {
      throw new MalformedFrameException("node " + id + " has the unknown state code " + code);
    }
    return new NodeRecord(
        id,
        version,
        NodeState.values()[stateOrdinal],
        Presence.values()[presenceOrdinal],
        NodeDescription.read(input));
  }

  @SuppressWarnings("EnumOrdinal")
  void write(ByteBuf output) {
    Wire.writeVarint(output, id);
    Wire.writeVarint(output, version);
    output.writeByte(presence.ordinal() * STATES_PER_PRESENCE + assignedState.ordinal());
    description.write(output);
  }
}
