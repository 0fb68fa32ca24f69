package io.tandemlog.server.control.status;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The links between the nodes that answered a status round and accept writes. Any two of them need
 * a path, because each can be a transaction's gateway or one of its leaders.
 */
final class LinkGraph {
  private final Map<Integer, Links> linksByNode = new TreeMap<>();
  private final BitSet relayEnabledIds = new BitSet();

  /**
   * The three sets partition the other nodes of the graph.
   *
   * @param totalRelayedCount also counts the relayed sessions to nodes outside the graph
   */
  private record Links(
      BitSet directIds, BitSet relayedIds, BitSet unreachableIds, int totalRelayedCount) {}

  LinkGraph(Map<Integer, NodeReport> reports) {
    BitSet nodeIds = new BitSet();
    reports.forEach((nodeId, report) -> nodeIds.set(nodeId, report.isAcceptingWrites()));
    for (int nodeId : nodeIds.stream().toArray()) {
      LinkReport report = requireNonNull(reports.get(nodeId)).links();
      Links links =
          new Links(
              (BitSet) nodeIds.clone(), new BitSet(), new BitSet(), report.relayedIds().size());
      report.relayedIds().intStream().filter(nodeIds::get).forEach(links.relayedIds::set);
      report.unreachableIds().intStream().filter(nodeIds::get).forEach(links.unreachableIds::set);
      links.directIds.clear(nodeId);
      links.directIds.andNot(links.relayedIds);
      links.directIds.andNot(links.unreachableIds);
      linksByNode.put(nodeId, links);
      relayEnabledIds.set(nodeId, report.isRelayEnabled());
    }
  }

  /** Returns the likely causes of the sessions that pass through a third node. */
  List<Integer> findRelayedNodes() {
    return findCauses(nodeId -> getLinks(nodeId).relayedIds);
  }

  /** Returns the likely causes of the pairs in which neither node reaches the other. */
  List<Integer> findDisconnectedNodes() {
    return findCauses(this::findDisconnectedPeers);
  }

  /** Returns the number of nodes to which {@code nodeId} has a relayed session or no path. */
  int countBrokenLinks(int nodeId) {
    return linksByNode.containsKey(nodeId)
        ? getLinks(nodeId).relayedIds.cardinality() + findDisconnectedPeers(nodeId).cardinality()
        : 0;
  }

  /** One side alone may only have started, and not yet have probed every node. */
  private BitSet findDisconnectedPeers(int nodeId) {
    BitSet peerIds = new BitSet();
    getLinks(nodeId).unreachableIds.stream()
        .filter(peerId -> getLinks(peerId).unreachableIds.get(nodeId))
        .forEach(peerIds::set);
    return peerIds;
  }

  /**
   * Attributes each link from a node to one of {@code peerFinder}'s results to the end that has
   * more broken links, or to both. The nodes with the most come first.
   */
  private List<Integer> findCauses(IntFunction<BitSet> peerFinder) {
    Int2IntOpenHashMap counts = new Int2IntOpenHashMap();
    linksByNode.keySet().forEach(id -> counts.put(id.intValue(), countBrokenLinks(id)));
    TreeSet<Integer> causeIds = new TreeSet<>();
    for (int nodeId : linksByNode.keySet()) {
      for (int peerId : peerFinder.apply(nodeId).stream().toArray()) {
        int maxCount = Math.max(counts.get(nodeId), counts.get(peerId));
        IntStream.of(nodeId, peerId)
            .filter(id -> counts.get(id) == maxCount)
            .forEach(causeIds::add);
      }
    }
    return causeIds.stream()
        .sorted(Comparator.comparingInt(id -> -counts.get(id.intValue())))
        .toList();
  }

  /** Returns the nodes of the pairs that may have no path once {@code stoppedId} has stopped. */
  List<Integer> findDisconnectedNodesWithout(int stoppedId) {
    TreeSet<Integer> nodeIds = new TreeSet<>();
    linksByNode.forEach(
        (nodeId, links) -> {
          BitSet peerIds = (BitSet) links.unreachableIds.clone();
          if (!links.relayedIds.isEmpty()) {
            BitSet cutIds = (BitSet) links.relayedIds.clone();
            cutIds.andNot(findReachableNodes(links, stoppedId));
            peerIds.or(cutIds);
          }
          peerIds.clear(stoppedId);
          if (nodeId != stoppedId && !peerIds.isEmpty()) {
            nodeIds.add(nodeId);
            peerIds.stream().forEach(nodeIds::add);
          }
        });
    return List.copyOf(nodeIds);
  }

  /** Returns the nodes for which {@link #dependsOnOneRelay} holds. */
  List<Integer> findNodesDependingOnOneRelay() {
    return linksByNode.keySet().stream().filter(this::dependsOnOneRelay).toList();
  }

  /**
   * Returns whether the stop of one relay would end a session that is attributed to {@code nodeId}.
   * Only one end of each session counts, so that a load balancer keeps the other one.
   */
  boolean dependsOnOneRelay(int nodeId) {
    Links links = linksByNode.get(nodeId);
    if (links == null) {
      return false;
    }
    BitSet peerIds = new BitSet();
    BitSet candidateIds = new BitSet();
    for (int peerId : links.relayedIds.stream().toArray()) {
      if (isAttributedTo(nodeId, peerId)) {
        peerIds.set(peerId);
        candidateIds.or(findPossibleOnlyRelays(links, getLinks(peerId)));
      }
    }
    return candidateIds.stream()
        .anyMatch(
            relayId -> {
              BitSet reachedIds = findReachableNodes(links, relayId);
              return peerIds.stream().anyMatch(id -> id != relayId && !reachedIds.get(id));
            });
  }

  /** A relayed session is attributed to the end that has more of them, or else the higher id. */
  private boolean isAttributedTo(int nodeId, int peerId) {
    int difference = getLinks(nodeId).totalRelayedCount - getLinks(peerId).totalRelayedCount;
    return difference > 0 || (difference == 0 && nodeId > peerId);
  }

  /** Returns the relays that can be on every path between two nodes without a direct link. */
  private BitSet findPossibleOnlyRelays(Links first, Links second) {
    BitSet commonIds = (BitSet) relayEnabledIds.clone();
    commonIds.and(first.directIds);
    commonIds.and(second.directIds);
    return switch (commonIds.cardinality()) {
      case 0 -> relayEnabledIds;
      case 1 -> commonIds;
      default -> new BitSet();
    };
  }

  /**
   * Returns the nodes that {@code origin} reaches through any relays other than {@code excludedId}.
   */
  private BitSet findReachableNodes(Links origin, int excludedId) {
    BitSet reachedIds = (BitSet) origin.directIds.clone();
    BitSet unusedRelayIds = (BitSet) relayEnabledIds.clone();
    unusedRelayIds.clear(excludedId);
    while (unusedRelayIds.intersects(reachedIds)) {
      for (int relayId : unusedRelayIds.stream().filter(reachedIds::get).toArray()) {
        unusedRelayIds.clear(relayId);
        reachedIds.or(getLinks(relayId).directIds);
      }
    }
    return reachedIds;
  }

  private Links getLinks(int nodeId) {
    return requireNonNull(linksByNode.get(nodeId));
  }
}
