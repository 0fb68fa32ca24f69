package io.tandemlog.server.control.placement;

import java.util.Map;

/** The controller leader's knowledge of which nodes answer, and which groups have a leader. */
public interface NodeHealth {
  /** Returns whether the node answers, serves, and has no stalled disk. */
  boolean isUp(int nodeId);

  default boolean isDiskNearlyFull(int nodeId) {
    return false;
  }

  /** Returns the size of each replica of a nearly full node, by partition id, if it is known. */
  default Map<Integer, Long> getReplicaSizes(int nodeId) {
    return Map.of();
  }

  /** Returns whether the node has been down for so long that its replicas are rebuilt elsewhere. */
  boolean isLost(int nodeId);

  /** Returns false if the group is known to have no leader, so that it cannot change members. */
  default boolean hasLeader(int groupId) {
    return true;
  }

  /** Returns whether the partition's split has been pending for longer than most splits take. */
  default boolean isSplitSlow(int parentId) {
    return false;
  }
}
