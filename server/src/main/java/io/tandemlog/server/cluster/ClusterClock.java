package io.tandemlog.server.cluster;

import io.tandemlog.server.core.NodeLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * The median of this node's wall clock and its replica peers'. Samples are offsets from this node's
 * monotonic clock, so they stay valid while a peer is down or this node's wall clock jumps.
 */
final class ClusterClock {
  /** Smaller changes are not published, so that idle loops are not woken. */
  private static final long RESOLUTION_MICROS = 2000;

  private final NodeLoop loop;
  private final LongConsumer publisher;
  private final Map<Integer, Long> peerOffsets = new TreeMap<>();
  private long publishedOffsetMicros;

  /** {@code publisher} receives cluster time minus monotonic time, now and after each change. */
  ClusterClock(NodeLoop loop, LongConsumer publisher) {
    this.loop = loop;
    this.publisher = publisher;
    publishedOffsetMicros = toOffset(loop.getWallMicros());
    publisher.accept(publishedOffsetMicros);
  }

  void recordSample(int nodeId, long wallMicros) {
    if (peerOffsets.put(nodeId, toOffset(wallMicros)) == null) {
      updateMedian();
    }
  }

  void removePeer(int nodeId) {
    peerOffsets.remove(nodeId);
  }

  void updateMedian() {
    LongArrayList offsets = new LongArrayList(peerOffsets.values());
    offsets.add(toOffset(loop.getWallMicros()));
    offsets.sort(null);
    // Of two middle values the lower is safer: only a clock that is ahead expires data.
    long median = offsets.getLong((offsets.size() - 1) / 2);
    if (Math.abs(median - publishedOffsetMicros) > RESOLUTION_MICROS) {
      publishedOffsetMicros = median;
      publisher.accept(median);
    }
  }

  private long toOffset(long wallMicros) {
    return wallMicros - loop.getNanos() / 1000;
  }
}
