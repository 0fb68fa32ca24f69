package io.tandemlog.server.control.metadata;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.server.kernel.schema.NodeStateProto;

/** A member's state in the metadata. {@link NodeStateProto} has the same names. */
public enum NodeState {
  /** It has an id but has not started yet, so it gets no replica and counts in no majority. */
  JOINING,
  ACTIVE,
  /** It keeps its replicas but leads none that another node can lead. */
  DRAINING_LEADERS,
  /** Its replicas move to other nodes. */
  DRAINING,
  /** Its replicas move to other nodes, and then its record is deleted. */
  REMOVING,
  /** It was declared lost, and never counts again. It is deleted once no placement names it. */
  RETIRED,
  /**
   * Another disk has its address. It may return until no placement names it, and is then deleted.
   */
  DISPLACED;

  /** Returns whether the node's replicas must move to other nodes. */
  public boolean mustMoveReplicas() {
    return this == DRAINING || this == REMOVING || isDiskLost();
  }

  /** Returns whether a new disk at the node's address takes over its replicas. */
  public boolean isDiskLost() {
    return this == RETIRED || this == DISPLACED;
  }

  public boolean acceptsReplicas() {
    return this == ACTIVE || this == DRAINING_LEADERS;
  }

  /** Returns whether the node is expected to be running. */
  public boolean isExpectedUp() {
    return this != JOINING && !isDiskLost();
  }

  public static NodeState fromProto(NodeStateProto proto) {
    return valueOf(proto.name());
  }

  public NodeStateProto toProto() {
    return NodeStateProto.valueOf(name());
  }

  public static NodeState read(ByteBuf input) {
    int ordinal = input.readUnsignedByte();
    if (ordinal >= values().length) {
      throw new MalformedFrameException("unknown node state " + ordinal);
    }
    return values()[ordinal];
  }

  @SuppressWarnings("EnumOrdinal")
  public void write(ByteBuf output) {
    output.writeByte(ordinal());
  }
}
