package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.NodeServices;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Selects the cluster that may admit an empty node. An old join address can lead to another. */
final class ClusterChoice {
  private static final int MAX_CALL_COUNT = 16;

  private final NodeServices services;
  private final List<String> joinAddresses;

  /** The cluster id of each address that has answered as a member. */
  private final Map<String, Long> clusterIds = new TreeMap<>();

  /** By cluster id, the addresses in the join lists of the members that have answered. */
  private final Map<Long, Set<String>> memberJoinAddresses = new HashMap<>();

  private boolean hasCalledJoinAddresses;
  private int pendingCallCount;

  ClusterChoice(NodeServices services, List<String> joinAddresses) {
    this.services = services;
    this.joinAddresses = joinAddresses;
  }

  void recordAnswer(String address, JsonObject answer) {
    if (!answer.getBoolean(JoinProtocol.IS_MEMBER)) {
      clusterIds.remove(address);
      return;
    }
    long clusterId = answer.getLong(JoinProtocol.CLUSTER_ID);
    if (answer.get(JoinProtocol.JOIN_ADDRESSES) != null) {
      memberJoinAddresses
          .computeIfAbsent(clusterId, _ -> new HashSet<>())
          .addAll(answer.getStrings(JoinProtocol.JOIN_ADDRESSES));
    }
    clusterIds.put(address, clusterId);
    if (!hasCalledJoinAddresses) {
      hasCalledJoinAddresses = true;
      joinAddresses.stream().limit(MAX_CALL_COUNT).forEach(this::identifyNode);
    }
  }

  /**
   * Returns the only cluster that has answered or, of several, the only one whose members also have
   * the others' addresses in their join lists. Returns 0 if there is none.
   */
  long chooseClusterId() {
    Map<Long, List<String>> addresses = groupAddressesByCluster();
    List<Long> candidateIds =
        addresses.keySet().stream().filter(id -> listsOtherClusters(id, addresses)).toList();
    return pendingCallCount == 0 && candidateIds.size() == 1 ? candidateIds.getFirst() : 0;
  }

  /** Returns why only an operator can choose the cluster, or null. */
  @Nullable Problem findProblem() {
    if (pendingCallCount > 0 || clusterIds.isEmpty() || chooseClusterId() != 0) {
      return null;
    }
    return Problem.ofUnavailable(
        "this node has an empty disk, and has found several clusters, at "
            + groupAddressesByCluster().values().stream()
                .map(List::toString)
                .collect(Collectors.joining(" and ")),
        "restart it with only the addresses of its own cluster in --join");
  }

  /** Other addresses count only while no join address has answered as a member. */
  private Map<Long, List<String>> groupAddressesByCluster() {
    List<String> listed = clusterIds.keySet().stream().filter(joinAddresses::contains).toList();
    return (listed.isEmpty() ? clusterIds.keySet() : listed)
        .stream()
            .collect(
                Collectors.groupingBy(clusterIds::get, LinkedHashMap::new, Collectors.toList()));
  }

  private boolean listsOtherClusters(long clusterId, Map<Long, List<String>> addresses) {
    Set<String> listed = memberJoinAddresses.getOrDefault(clusterId, Set.of());
    return addresses.entrySet().stream()
        .allMatch(entry -> entry.getKey() == clusterId || listed.containsAll(entry.getValue()));
  }

  private void identifyNode(String address) {
    pendingCallCount++;
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        new JsonObject(),
        answer -> {
          recordAnswer(address, answer);
          // A malformed answer throws above, and then counts as an error.
          pendingCallCount--;
        },
        _ -> pendingCallCount--);
  }
}
