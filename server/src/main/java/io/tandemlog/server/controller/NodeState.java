package io.tandemlog.server.controller;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;

/** A member's state in the metadata. The ordinal is the wire and disk format. */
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
  /** Another disk has its address. The record is deleted once no placement names it. */
  REPLACED;

  /** Returns whether the node's replicas must move to other nodes. */
  public boolean isVacating() {
    return this == DRAINING || this == REMOVING || this == REPLACED;
  }

  public boolean acceptsReplicas() {
    return this == ACTIVE || this == DRAINING_LEADERS;
  }

  /** Returns whether the node is expected to be running. */
  public boolean isExpectedUp() {
    return this != JOINING && this != REPLACED;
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
