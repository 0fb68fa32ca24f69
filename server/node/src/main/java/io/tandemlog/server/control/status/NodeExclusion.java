package io.tandemlog.server.control.status;

import java.util.EnumSet;
import java.util.Set;

/**
 * The conditions under which none of a node's replicas counts towards a majority. Each fails that
 * node's {@code /rejoined}, the cluster's {@code healthy}, and the {@code safe-to-stop} of a node
 * that depends on it.
 */
public enum NodeExclusion {
  UNVERIFIED_STORE("an unverified store"),
  STALLED_DISK("a stalled disk"),
  EXCESSIVE_DELAY("a node that is too slow for elections"),
  REFUSED_WRITES("a node that is starting, stopping or cut off");

  final String description;

  NodeExclusion(String description) {
    this.description = description;
  }

  public static Set<NodeExclusion> findExclusions(
      boolean isStoreUnverified,
      boolean isDiskStalled,
      DelayReport delay,
      boolean isAcceptingWrites) {
    Set<NodeExclusion> exclusions = EnumSet.noneOf(NodeExclusion.class);
    if (isStoreUnverified) {
      exclusions.add(UNVERIFIED_STORE);
    }
    if (isDiskStalled) {
      exclusions.add(STALLED_DISK);
    }
    if (delay.isExcessive()) {
      exclusions.add(EXCESSIVE_DELAY);
    }
    if (!isAcceptingWrites) {
      exclusions.add(REFUSED_WRITES);
    }
    return exclusions;
  }
}
