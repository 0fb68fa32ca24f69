package io.tandemlog.server.controller;

/** The controller leader's knowledge of which nodes answer. */
public interface NodeHealth {
  boolean isUp(int nodeId);

  /** Returns whether the node has been down for so long that its replicas are rebuilt elsewhere. */
  boolean isLost(int nodeId);
}
