package io.tandemlog.server.control.status;

import static java.util.Objects.requireNonNull;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * The links between the nodes that answered a status round and accept writes. Any two of them need
 * a path, because each can be a transaction's gateway or one of its leaders.
 */
final class LinkGraph {
  private final Map<Integer, Links> linksByNode = new TreeMap<>();
  private final BitSet relayEnabledIds = new BitSet();

  /** The three sets partition the other nodes of the graph. */
  private record Links(BitSet directIds, BitSet relayedIds, BitSet unreachableIds) {}

  LinkGraph(Map<Integer, NodeReport> reports) {
    BitSet nodeIds = new BitSet();
    reports.forEach((nodeId, report) -> nodeIds.set(nodeId, report.isAcceptingWrites()));
    for (int nodeId : nodeIds.stream().toArray()) {
      LinkReport report = requireNonNull(reports.get(nodeId)).links();
      Links links = new Links((BitSet) nodeIds.clone(), new BitSet(), new BitSet());
      report.relayedIds().intStream().filter(nodeIds::get).forEach(links.relayedIds::set);
      report.unreachableIds().intStream().filter(nodeIds::get).forEach(links.unreachableIds::set);
      links.directIds.clear(nodeId);
      links.directIds.andNot(links.relayedIds);
      links.directIds.andNot(links.unreachableIds);
      linksByNode.put(nodeId, links);
      relayEnabledIds.set(nodeId, report.isRelayEnabled());
    }
  }

  /** Returns the nodes that have a session through a third node. */
  List<Integer> findRelayedNodes() {
    return linksByNode.keySet().stream().filter(id -> !getLinks(id).relayedIds.isEmpty()).toList();
  }

  /**
   * Returns the nodes of the pairs in which neither reaches the other. One side alone may only have
   * started, and not yet have probed every node.
   */
  List<Integer> findDisconnectedNodes() {
    return linksByNode.keySet().stream()
        .filter(
            id ->
                getLinks(id).unreachableIds.stream()
                    .anyMatch(peerId -> getLinks(peerId).unreachableIds.get(id)))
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
