package io.tandemlog.server.control.status;

import io.tandemlog.server.control.context.ControlContext;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Decides the part of {@code /rejoined} that concerns links, by {@link
 * LinkGraph#dependsOnOneRelay}. It polls only while this node has a relayed session. Runs on loop
 * 0.
 */
public final class RelayCheck {
  private static final long MIN_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A node that has lost all its direct links but one then gets 100 requests a second at most. */
  private static final long POLL_INTERVAL_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(10);

  /** Of the relayed peers, and of the direct ones. A node that is not polled is no relay. */
  private static final int MAX_SAMPLE_SIZE = 16;

  private final ControlContext context;
  private final StatusCollector collector;
  private final Supplier<LinkReport> linkReporter;
  private long nextPollNanos;
  private boolean isPolling;

  /** The links at the start of the last finished poll. Its result is valid only for those. */
  private IntList polledRelayedIds = IntList.of();

  private boolean dependsOnOneRelay;

  public RelayCheck(
      ControlContext context, StatusCollector collector, Supplier<LinkReport> linkReporter) {
    this.context = context;
    this.collector = collector;
    this.linkReporter = linkReporter;
  }

  public boolean isPassing() {
    IntList relayedIds = linkReporter.get().relayedIds();
    return !dependsOnOneRelay && (relayedIds.isEmpty() || relayedIds.equals(polledRelayedIds));
  }

  /**
   * Starts a poll if one is due.
   *
   * @param peerIds the other members of this node's groups, among which every zone has relays
   */
  public void onTick(Collection<Integer> memberIds, BitSet peerIds) {
    if (isPolling) {
      return;
    }
    LinkReport links = linkReporter.get();
    // The loss of the only relay ends the relayed sessions too, so only a poll clears that state.
    if (links.relayedIds().isEmpty() && !dependsOnOneRelay) {
      polledRelayedIds = IntList.of();
    } else if (!links.relayedIds().equals(polledRelayedIds)
        || context.getNanos() - nextPollNanos >= 0) {
      pollPeers(memberIds, peerIds, links);
    }
  }

  private void pollPeers(Collection<Integer> memberIds, BitSet peerIds, LinkReport links) {
    Set<Integer> directIds = new TreeSet<>(memberIds);
    links.relayedIds().forEach(directIds::remove);
    links.unreachableIds().forEach(directIds::remove);
    Set<Integer> nodeIds = new TreeSet<>(Set.of(context.nodeId()));
    peerIds.stream().filter(directIds::contains).forEach(nodeIds::add);
    directIds.stream().limit(MAX_SAMPLE_SIZE).forEach(nodeIds::add);
    links.relayedIds().intStream().limit(MAX_SAMPLE_SIZE).forEach(nodeIds::add);
    long intervalNanos =
        Math.max(MIN_POLL_INTERVAL_NANOS, memberIds.size() * POLL_INTERVAL_NANOS_PER_MEMBER);
    isPolling = true;
    collector.collectPartialStatus(
        nodeIds,
        status -> {
          isPolling = false;
          nextPollNanos = context.getNanos() + intervalNanos;
          polledRelayedIds = links.relayedIds();
          dependsOnOneRelay = status.createLinkGraph().dependsOnOneRelay(context.nodeId());
        });
  }
}
