package io.tandemlog.server.gateway.connection;

import io.tandemlog.protocol.Names;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.HashRule;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a client with a placement key moves to the leader of that key's partition. See
 * {@code journal/decisions/placement-keys.md}.
 */
final class KeyPlacement {
  /** A move resumes every follow of the client, so it waits until a leader has lasted this long. */
  private static final long STABLE_LEADER_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final ClusterView cluster;
  private final int routingHash;
  private int leaderId;
  private long moveNanos;

  KeyPlacement(ClusterView cluster, byte[] key, long nowNanos) {
    this.cluster = cluster;
    routingHash = Names.getRoutingHash(Names.hashName(key));
    leaderId = getLeader();
    moveNanos = nowNanos + STABLE_LEADER_NANOS;
  }

  /** Returns false in a cluster that ignores placement keys. */
  boolean isEnabled() {
    return cluster.getPartitions().getHashRule() == HashRule.PLACEMENT_KEY;
  }

  boolean isLeaderLocal() {
    return getLeader() == cluster.getLocalNodeId();
  }

  /** Returns the address of the key's leader if that is another node that can take the client. */
  @Nullable String findLeaderAddress() {
    int nodeId = getLeader();
    return nodeId == cluster.getLocalNodeId() || cluster.isPeerSuspect(nodeId)
        ? null
        : cluster.findGatewayAddress(nodeId);
  }

  /**
   * Returns the address for a MOVE that is due and has its turn, or null. The MOVE is repeated,
   * because a client ignores it for a while after a failed move.
   */
  @Nullable String pollMoveAddress(int followCount, long nowNanos) {
    if (getLeader() != leaderId) {
      leaderId = getLeader();
      // The client of a slow or stopping node leaves once its subscriptions have been renewed.
      moveNanos =
          nowNanos
              + (cluster.isNodeAvoided(cluster.getLocalNodeId())
                  ? cluster.getHandoverStepNanos() / 2
                  : STABLE_LEADER_NANOS);
    }
    String address = nowNanos - moveNanos >= 0 ? findLeaderAddress() : null;
    if (address == null || !cluster.tryStartClientMove(followCount)) {
      return null;
    }
    moveNanos = nowNanos + STABLE_LEADER_NANOS;
    return address;
  }

  private int getLeader() {
    return isEnabled()
        ? cluster.getLeader(cluster.getPartitions().getPartitionIdOfHash(routingHash))
        : ClusterView.NO_NODE;
  }
}
