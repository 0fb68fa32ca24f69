package io.tandemlog.server.cluster;

import io.tandemlog.server.controller.ClusterMetadata;
import io.tandemlog.server.core.NodeLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The median of this node's wall clock and its replica peers'. A node with few peers adds the nodes
 * that last answered a probe, so that its own clock alone never decides.
 *
 * <p>Samples are offsets from this node's monotonic clock, so they stay valid while their node is
 * down or this node's wall clock jumps.
 */
final class ClusterClock {
  /** Smaller changes are not published, so that idle loops are not woken. */
  private static final long RESOLUTION_MICROS = 2000;

  /** With this node's clock that makes five, of which two may be wrong. */
  private static final int MIN_SAMPLE_COUNT = 4;

  /** If the two middle clocks differ by more, one of them is wrong, and it may be the lower. */
  private static final long MAX_CONFIRMED_SPREAD_MICROS = 3_600_000_000L;

  private final NodeLoop loop;
  private final LoopViews views;
  private final Map<Integer, Long> peerOffsets = new TreeMap<>();
  private final SequencedMap<Integer, Long> otherOffsets = new LinkedHashMap<>();
  private long publishedOffsetMicros;
  private boolean isConfirmed;

  /** Publishes cluster time to {@code views}, now and after each change. */
  ClusterClock(NodeLoop loop, LoopViews views) {
    this.loop = loop;
    this.views = views;
    publishedOffsetMicros = toOffset(loop.getWallMicros());
    publishTime();
  }

  void recordPeerSample(int nodeId, long wallMicros) {
    otherOffsets.remove(nodeId);
    if (peerOffsets.put(nodeId, toOffset(wallMicros)) == null) {
      updateMedian();
    }
  }

  void recordProbeSample(int nodeId, long wallMicros) {
    if (peerOffsets.size() < MIN_SAMPLE_COUNT && !peerOffsets.containsKey(nodeId)) {
      otherOffsets.putLast(nodeId, toOffset(wallMicros));
      updateMedian();
    }
  }

  void removePeer(int nodeId) {
    Long offsetMicros = peerOffsets.remove(nodeId);
    if (offsetMicros != null) {
      otherOffsets.putFirst(nodeId, offsetMicros);
    }
  }

  /** A host with a new disk has a new id, and its clock must not count twice. */
  void onMetadataChanged(ClusterMetadata metadata) {
    peerOffsets.keySet().removeIf(metadata::isRetired);
    otherOffsets.keySet().removeIf(metadata::isRetired);
  }

  void updateMedian() {
    while (!otherOffsets.isEmpty() && peerOffsets.size() + otherOffsets.size() > MIN_SAMPLE_COUNT) {
      otherOffsets.pollFirstEntry();
    }
    List<Long> offsets = new ArrayList<>(peerOffsets.values());
    offsets.addAll(otherOffsets.values());
    offsets.add(toOffset(loop.getWallMicros()));
    offsets.sort(null);
    // Of two middle values the lower is safer: only a clock that is ahead expires data.
    long median = offsets.get((offsets.size() - 1) / 2);
    boolean wasConfirmed = isConfirmed;
    isConfirmed =
        offsets.size() > 1
            && offsets.get(offsets.size() / 2) - median <= MAX_CONFIRMED_SPREAD_MICROS;
    if (Math.abs(median - publishedOffsetMicros) > RESOLUTION_MICROS
        || isConfirmed != wasConfirmed) {
      publishedOffsetMicros = median;
      publishTime();
    }
  }

  private void publishTime() {
    long offsetMicros = publishedOffsetMicros;
    boolean isTimeConfirmed = isConfirmed;
    views.publishUpdate(view -> view.setClock(offsetMicros, isTimeConfirmed));
  }

  private long toOffset(long wallMicros) {
    return wallMicros - loop.getNanos() / 1000;
  }
}
