package io.tandemlog.server.control.liveness;

import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.metadata.MetadataService;
import io.tandemlog.server.control.metadata.Placement;
import io.tandemlog.server.kernel.FormatLevel;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Decides how long a disk operation may take before this node gives up its leaderships. That helps
 * only a group whose other members have faster disks, so the timeout grows with their delays.
 */
public final class DiskTimeout {
  /** The body is the age of the sender's oldest disk operation, in nanoseconds. */
  private static final MessageType<Long> DISK_DELAY =
      MessageType.ofLong(MessageId.DISK_DELAY, Lane.CONTROL);

  /** The timeout is this multiple of the peers' delay, because the operations of one disk vary. */
  private static final int PEER_DELAY_FACTOR = 4;

  /** An operation that exceeds this multiple of the base timeout hangs, whatever the peers do. */
  private static final int MAX_TIMEOUT_FACTOR = 30;

  /** A peer's delay counts for one to two windows, which spans the start of its next operation. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ControlContext context;
  private final MetadataService metadata;
  private final PeerMonitor peers;
  private final long baseTimeoutNanos;

  /** By node id, the highest delay in the current window. */
  private Int2LongMap peakDelays = new Int2LongOpenHashMap();

  private Int2LongMap previousPeakDelays = new Int2LongOpenHashMap();
  private long windowStartNanos;

  public DiskTimeout(
      ControlContext context, MetadataService metadata, PeerMonitor peers, Duration baseTimeout) {
    this.context = context;
    this.metadata = metadata;
    this.peers = peers;
    baseTimeoutNanos = baseTimeout.toNanos();
    context
        .messenger()
        .register(
            DISK_DELAY,
            (sourceId, _, nanos) ->
                peakDelays.put(sourceId, Math.max(nanos, peakDelays.get(sourceId))));
    windowStartNanos = context.getNanos();
  }

  long getBaseTimeoutNanos() {
    return baseTimeoutNanos;
  }

  /** Sends {@code delayNanos} to the peers if it can extend their timeouts. Called at each tick. */
  void publishDelay(long delayNanos) {
    if (context.getNanos() - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = context.getNanos();
      previousPeakDelays = peakDelays;
      peakDelays = new Int2LongOpenHashMap();
    }
    if (delayNanos > baseTimeoutNanos / PEER_DELAY_FACTOR
        && metadata.getMetadata().formatLevel() >= FormatLevel.RELEASE_0_3_1) {
      peers.getPeerIds().forEach(nodeId -> context.sendMessage(nodeId, DISK_DELAY, delayNanos));
    }
  }

  /** Returns whether {@code delayNanos} exceeds the timeout of any group of this node. */
  boolean isExceeded(long delayNanos) {
    if (delayNanos < baseTimeoutNanos || delayNanos >= MAX_TIMEOUT_FACTOR * baseTimeoutNanos) {
      return delayNanos >= baseTimeoutNanos;
    }
    return delayNanos / PEER_DELAY_FACTOR
        >= metadata.getMetadata().placements().stream()
            .filter(placement -> placement.isHostedBy(context.nodeId()))
            .mapToLong(this::getQuorumDelayNanos)
            .min()
            .orElse(0);
  }

  /**
   * Returns the delay of the group's fastest majority without this node. Members that do not answer
   * are left out, and a group without another member has no such majority.
   */
  private long getQuorumDelayNanos(Placement placement) {
    if (placement.streamHosts().allMatch(nodeId -> nodeId == context.nodeId())) {
      return Long.MAX_VALUE;
    }
    return placement
        .streamHosts()
        .filter(peers::isResponsive)
        .mapToLong(this::getPeakDelayNanos)
        .sorted()
        .limit(placement.target().size() / 2 + 1)
        .max()
        .orElse(0);
  }

  private long getPeakDelayNanos(int nodeId) {
    return Math.max(peakDelays.get(nodeId), previousPeakDelays.get(nodeId));
  }
}
