package io.tandemlog.server.kernel;

/** A message's address inside a node: a Raft group, or the node itself. */
public final class MessageTargets {
  /** The controller's group id. A partition's group id is its index. */
  public static final int CONTROLLER_GROUP = 1 << 20;

  /** The target of a message for no group, such as one for the gateway or the control plane. */
  public static final int NODE = -1;

  private MessageTargets() {}
}
