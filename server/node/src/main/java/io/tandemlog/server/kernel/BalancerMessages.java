package io.tandemlog.server.kernel;

/** The types of the messages between a node's gateways and its balancer, with their bodies. */
public final class BalancerMessages {
  /** To this node's balancer: {@code loop:u8 load:i64 lightest_movable_weight:i64}. */
  public static final int CLIENT_LOAD = 99;

  /**
   * To a gateway of this node, which moves a few clients: {@code address:string max_weight:i64}.
   */
  public static final int MOVE_CLIENTS = 100;

  private BalancerMessages() {}
}
