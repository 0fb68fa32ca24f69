package io.tandemlog.server.session;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.MalformedFrameException;
import io.tandemlog.protocol.Wire;

/** Why a node of the same cluster gets no session. The ordinal is the wire format. */
public enum PeerRefusal {
  NOT_MEMBER("the disk is no longer a member of the cluster"),
  DUPLICATE("another running process has a copy of the same disk"),
  NO_COMMON_VERSION("the two nodes have no message version in common; upgrade the older one");

  private final String description;

  PeerRefusal(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }

  static PeerRefusal read(ByteBuf input) {
    int ordinal = Wire.readUnsignedByte(input);
    if (ordinal >= values().length) {
      throw new MalformedFrameException("unknown peer refusal " + ordinal);
    }
    return values()[ordinal];
  }

  @SuppressWarnings("EnumOrdinal")
  void write(ByteBuf output) {
    output.writeByte(ordinal());
  }
}
