package io.tandemlog.bench.fault;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tandemlog.protocol.Names;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Assigns placement keys to clients, so that a client can run on the machine of its leader. */
final class PlacementKeyOrder {
  private PlacementKeyOrder() {}

  /**
   * Returns {@code keys} in an order in which each index has a key of the node at that index in
   * {@code status}. The other keys fill the indexes that have no such key.
   */
  static List<String> sortByLeader(List<String> keys, JsonNode status) {
    List<JsonNode> nodeIds = status.path("nodes").valueStream().map(n -> n.path("id")).toList();
    NavigableMap<Long, Integer> leaderIndexesByHashStart = new TreeMap<>();
    for (JsonNode partition : status.path("partitions")) {
      leaderIndexesByHashStart.put(
          partition.required("hash_start").asLong(), nodeIds.indexOf(partition.path("leader")));
    }
    Map<Integer, String> keysByIndex = new HashMap<>();
    Queue<String> otherKeys = new ArrayDeque<>();
    for (String key : keys) {
      long hash =
          Integer.toUnsignedLong(Names.getRoutingHash(Names.hashPlacement(key.getBytes(UTF_8))));
      int index = requireNonNull(leaderIndexesByHashStart.floorEntry(hash)).getValue();
      if (index < 0 || index >= keys.size() || keysByIndex.putIfAbsent(index, key) != null) {
        otherKeys.add(key);
      }
    }
    return IntStream.range(0, keys.size())
        .mapToObj(index -> keysByIndex.computeIfAbsent(index, _ -> otherKeys.remove()))
        .toList();
  }
}
