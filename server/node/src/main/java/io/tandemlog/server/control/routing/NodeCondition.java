package io.tandemlog.server.control.routing;

import io.netty.buffer.ByteBuf;

/**
 * What a node says of itself in a heartbeat.
 *
 * @param isWorking whether its replicas are open, its loops run and its log completes syncs
 * @param isDiskStalled whether any disk operation exceeds the timeout, which grows with the peers'
 *     delays. A working node then still counts in quorums, and leads only the groups that no other
 *     node can take.
 */
public record NodeCondition(
    boolean isWorking,
    boolean isStopping,
    boolean isDiskNearlyFull,
    boolean isDiskStalled,
    LeaderReadiness readiness) {
  public static final NodeCondition DOWN =
      new NodeCondition(false, false, false, false, LeaderReadiness.INITIAL);

  public static NodeCondition read(ByteBuf input) {
    return new NodeCondition(
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        input.readBoolean(),
        LeaderReadiness.read(input));
  }

  public void write(ByteBuf output) {
    output.writeBoolean(isWorking).writeBoolean(isStopping);
    readiness.write(output.writeBoolean(isDiskNearlyFull).writeBoolean(isDiskStalled));
  }

  /** Returns whether the node is working, and its disk has not stalled. */
  public boolean isHealthy() {
    return isWorking && !isDiskStalled;
  }

  /** Returns whether clients should use other nodes. */
  public boolean isAvoided() {
    return isStopping || readiness.isSlow();
  }
}
