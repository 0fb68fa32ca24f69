package io.tandemlog.server.kernel;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;

/** The messages between a node's gateways and its balancer. */
public final class BalancerMessages {
  /** Tells the balancer the load of one loop's clients. */
  public record ClientLoad(int loopIndex, long load, long lightestMovableWeight) {
    public static final MessageType<ClientLoad> TYPE =
        MessageType.of(MessageId.CLIENT_LOAD, Lane.CONTROL, ClientLoad::read, ClientLoad::write);

    private static ClientLoad read(ByteBuf input) {
      return new ClientLoad(input.readByte(), input.readLong(), input.readLong());
    }

    private void write(ByteBuf output) {
      output.writeByte(loopIndex).writeLong(load).writeLong(lightestMovableWeight);
    }
  }

  /** Has a gateway move a few clients to {@code address}. */
  public record MoveClients(String address, long maxWeight, long maxFollowBytes) {
    public static final MessageType<MoveClients> TYPE =
        MessageType.of(MessageId.MOVE_CLIENTS, Lane.CONTROL, MoveClients::read, MoveClients::write);

    private static MoveClients read(ByteBuf input) {
      return new MoveClients(Wire.readString(input), input.readLong(), input.readLong());
    }

    private void write(ByteBuf output) {
      Wire.writeString(output, address);
      output.writeLong(maxWeight).writeLong(maxFollowBytes);
    }
  }

  private BalancerMessages() {}
}
