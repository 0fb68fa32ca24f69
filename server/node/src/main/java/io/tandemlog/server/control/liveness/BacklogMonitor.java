package io.tandemlog.server.control.liveness;

import io.netty.buffer.ByteBuf;
import io.tandemlog.protocol.Wire;
import io.tandemlog.server.control.context.ControlContext;
import io.tandemlog.server.control.routing.LinkBacklog;
import io.tandemlog.server.control.routing.LoopViews;
import io.tandemlog.server.kernel.Lane;
import io.tandemlog.server.kernel.MessageId;
import io.tandemlog.server.kernel.MessageType;
import java.util.BitSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Counts this node's links on which commit messages wait, in their lane or in the socket. A link
 * counts at both ends, because neither can tell whose side is slow; the slow node is the one with
 * the most such links. Nothing is sent while no link has a queue. See {@code
 * journal/bugs/sessions/slow-node-link.md}.
 */
public final class BacklogMonitor {
  private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** The backlog after a pause is old too, but a working link sends it within fewer ticks. */
  private static final int MIN_TICK_COUNT = 3;

  /** A slow link looks fast once its node leads nothing, so congestion counts for this long. */
  private static final long CONGESTED_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long QUEUED_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * A busier node is itself the cause of its delays, and its load would only follow its
   * leaderships.
   */
  private static final double MAX_UTILIZATION = 0.5;

  private static final int UTILIZATION_TICK_COUNT = 10;

  private static final long REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ControlContext context;
  private final LoopViews views;
  private final DelayedLinks queuedLinks = new DelayedLinks(QUEUED_NANOS, QUEUED_MEMORY_NANOS);
  private final DelayedLinks congestedLinks =
      new DelayedLinks(CONGESTED_NANOS, CONGESTED_MEMORY_NANOS);
  private final Map<Integer, ReceivedReport> reportsByNode = new TreeMap<>();
  private double meanUtilization;
  private BitSet delayedIds = new BitSet();
  private Map<Integer, LinkBacklog> publishedBacklogs = Map.of();

  /** {@code delayNanos} is the age of the sender's oldest unsent commit message to the receiver. */
  private record Report(long delayNanos, LinkBacklog backlog) {
    static final MessageType<Report> TYPE =
        MessageType.of(MessageId.BACKLOG_REPORT, Lane.CONTROL, Report::read, Report::write);

    private static Report read(ByteBuf input) {
      return new Report(
          input.readLong(),
          new LinkBacklog(Wire.readVarintAsInt(input), Wire.readVarintAsInt(input)));
    }

    private void write(ByteBuf output) {
      Wire.writeVarint(output.writeLong(delayNanos), backlog.queuedCount());
      Wire.writeVarint(output, backlog.congestedCount());
    }
  }

  private record ReceivedReport(Report report, long receivedNanos) {}

  public BacklogMonitor(ControlContext context, LoopViews views) {
    this.context = context;
    this.views = views;
    context
        .messenger()
        .register(
            Report.TYPE,
            (sourceId, _, report) ->
                reportsByNode.put(sourceId, new ReceivedReport(report, context.getNanos())));
  }

  /**
   * Called with each heartbeat to {@code peerIds}.
   *
   * @param delayNanosByNode the age of the oldest unsent commit message of each link that has one
   * @param roundTripNanosByNode the heartbeats' round trips, which show the queues below the lanes
   */
  public void onTick(
      Map<Integer, Long> delayNanosByNode,
      Map<Integer, Long> roundTripNanosByNode,
      BitSet peerIds,
      IntPredicate isConnected) {
    long nowNanos = context.getNanos();
    reportsByNode.values().removeIf(each -> nowNanos - each.receivedNanos > REPORT_LIFETIME_NANOS);

    // The end of a delay is reported too.
    BitSet receiverIds = delayedIds;
    delayedIds = new BitSet();
    delayNanosByNode.forEach((nodeId, nanos) -> delayedIds.set(nodeId, nanos >= QUEUED_NANOS));
    receiverIds.or(delayedIds);
    Map<Integer, LinkBacklog> backlogs = new TreeMap<>();
    Map<Integer, Long> linkNanosByNode = new TreeMap<>(roundTripNanosByNode);
    // Only a node that reports counts, because a paused one would look slow to all its senders.
    reportsByNode.forEach(
        (nodeId, received) -> {
          backlogs.put(nodeId, received.report.backlog);
          long ownDelayNanos = delayNanosByNode.getOrDefault(nodeId, 0L);
          // The peer may have paused since its report.
          long confirmedNanos = ownDelayNanos - (nowNanos - received.receivedNanos);
          linkNanosByNode.merge(
              nodeId, Math.max(received.report.delayNanos, confirmedNanos), Math::max);
          if (received.report.delayNanos >= QUEUED_NANOS) {
            receiverIds.set(nodeId);
          }
        });

    meanUtilization += (context.loop().getUtilization() - meanUtilization) / UTILIZATION_TICK_COUNT;
    Set<Integer> congestedIds =
        congestedLinks.recordDelays(
            meanUtilization > MAX_UTILIZATION ? Map.of() : linkNanosByNode, nowNanos);
    Set<Integer> queuedIds = queuedLinks.recordDelays(linkNanosByNode, nowNanos);
    queuedIds.addAll(congestedIds);
    LinkBacklog backlog = new LinkBacklog(queuedIds.size(), congestedIds.size());
    if (backlog.congestedCount()
        > publishedBacklogs.getOrDefault(context.nodeId(), LinkBacklog.NONE).congestedCount()) {
      context.counters().increment("cluster.link_congested");
    }
    if (!backlog.equals(LinkBacklog.NONE)) {
      backlogs.put(context.nodeId(), backlog);
      receiverIds.or(peerIds);
    }
    for (int nodeId : receiverIds.stream().filter(isConnected).toArray()) {
      context.sendMessage(
          nodeId, Report.TYPE, new Report(delayNanosByNode.getOrDefault(nodeId, 0L), backlog));
    }
    if (!backlogs.equals(publishedBacklogs)) {
      publishedBacklogs = backlogs;
      views.publishUpdate(view -> view.setLinkBacklogs(backlogs));
    }
  }

  /** The links whose delay has stayed above a limit, and until when each of them counts. */
  private static final class DelayedLinks {
    private final long limitNanos;
    private final long memoryNanos;
    private final Map<Integer, Integer> tickCountsByNode = new TreeMap<>();
    private final Map<Integer, Long> lastNanosByNode = new TreeMap<>();

    DelayedLinks(long limitNanos, long memoryNanos) {
      this.limitNanos = limitNanos;
      this.memoryNanos = memoryNanos;
    }

    /** Records one tick's delays, and returns the ids of the nodes whose links count. */
    Set<Integer> recordDelays(Map<Integer, Long> delayNanosByNode, long nowNanos) {
      tickCountsByNode.keySet().removeIf(id -> delayNanosByNode.getOrDefault(id, 0L) < limitNanos);
      delayNanosByNode.forEach(
          (nodeId, nanos) -> {
            if (nanos >= limitNanos
                && tickCountsByNode.merge(nodeId, 1, Integer::sum) >= MIN_TICK_COUNT) {
              lastNanosByNode.put(nodeId, nowNanos);
            }
          });
      lastNanosByNode.values().removeIf(nanos -> nowNanos - nanos > memoryNanos);
      return new TreeSet<>(lastNanosByNode.keySet());
    }
  }
}
