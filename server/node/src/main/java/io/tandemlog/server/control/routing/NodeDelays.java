package io.tandemlog.server.control.routing;

import io.tandemlog.server.kernel.ClusterView;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One loop's copy of the delays of this node and of its replica peers. */
public final class NodeDelays {
  /** A node gives work to one that is faster by this factor. */
  static final double SHEDDING_FACTOR = 2;

  /** A node takes work unless it is slower by this factor. The gap keeps work from moving back. */
  static final double REFUSAL_FACTOR = 1.4;

  /** A smaller difference, per unit of the factor, is not worth the pause that a move causes. */
  private static final long MARGIN_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A slow node looks fast once it has no work, so it is not given any for this long. */
  static final long REFUSAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final int localNodeId;
  private final Int2LongOpenHashMap delayNanosByNode = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap lastSlowNanosByNode = new Int2LongOpenHashMap();

  NodeDelays(int localNodeId) {
    this.localNodeId = localNodeId;
  }

  static boolean isSlower(long delayNanos, long otherDelayNanos, double factor) {
    return delayNanos > factor * (otherDelayNanos + MARGIN_NANOS);
  }

  public void recordDelay(int nodeId, long delayNanos, long nowNanos) {
    delayNanosByNode.put(nodeId, delayNanos);
    if (isSlower(delayNanos, delayNanosByNode.get(localNodeId), REFUSAL_FACTOR)) {
      lastSlowNanosByNode.put(nodeId, nowNanos);
    }
  }

  /** Returns whether the peer has recently been slower than this node. */
  public boolean wasRecentlySlow(int nodeId, long nowNanos) {
    return lastSlowNanosByNode.containsKey(nodeId)
        && nowNanos - lastSlowNanosByNode.get(nodeId) < REFUSAL_NANOS;
  }

  /**
   * Returns the fastest of {@code peerIds} if it should take over a partition, or {@code NO_NODE}.
   *
   * @param relativeLoad the partition's rate over the mean rate. A busy partition would make its
   *     next leader slow too, so it moves only for a larger difference.
   */
  public int selectFasterLeader(List<Integer> peerIds, double relativeLoad, long nowNanos) {
    long ownDelayNanos = delayNanosByNode.get(localNodeId);
    double factor = SHEDDING_FACTOR * Math.max(1, relativeLoad);
    return peerIds.stream()
        .filter(id -> delayNanosByNode.containsKey(id.intValue()) && !wasRecentlySlow(id, nowNanos))
        .min(Comparator.comparingLong(id -> delayNanosByNode.get(id.intValue())))
        .filter(id -> isSlower(ownDelayNanos, delayNanosByNode.get(id.intValue()), factor))
        .orElse(ClusterView.NO_NODE);
  }
}
