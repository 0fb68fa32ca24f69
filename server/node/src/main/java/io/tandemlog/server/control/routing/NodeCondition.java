package io.tandemlog.server.control.routing;

import io.netty.buffer.ByteBuf;

/**
 * What a node says of itself in a heartbeat.
 *
 * @param isWorking whether its replicas are open and its disk completes syncs
 */
public record NodeCondition(boolean isWorking, boolean isStopping, boolean isDiskNearlyFull) {
  public static final NodeCondition DOWN = new NodeCondition(false, false, false);

  public static NodeCondition read(ByteBuf input) {
    return new NodeCondition(input.readBoolean(), input.readBoolean(), input.readBoolean());
  }

  public void write(ByteBuf output) {
    output.writeBoolean(isWorking).writeBoolean(isStopping).writeBoolean(isDiskNearlyFull);
  }
}
