package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeServices;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Selects the cluster that may admit an empty node. An old join address can lead to another. */
final class ClusterChoice {
  private static final int MAX_CALL_COUNT = 16;

  private final NodeServices services;
  private final List<String> joinAddresses;

  /** The cluster id of each address that has answered as a member. */
  private final Map<String, Long> clusterIds = new TreeMap<>();

  /** By cluster id, which of this node's own and join addresses its metadata gives to members. */
  private final Map<Long, Set<String>> memberAddresses = new HashMap<>();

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
    clusterIds.put(address, answer.getLong(JoinProtocol.CLUSTER_ID));
    if (!hasCalledJoinAddresses) {
      hasCalledJoinAddresses = true;
      joinAddresses.stream().limit(MAX_CALL_COUNT).forEach(this::identifyNode);
    }
  }

  /**
   * Returns the cluster that answers at most join addresses, then the one with most members at the
   * remaining ones and at this node's own, and then that at the lowest. Returns 0 if none is known.
   */
  long chooseClusterId() {
    if (pendingCallCount > 0) {
      return 0;
    }
    List<Long> listedIds =
        clusterIds.keySet().stream().filter(joinAddresses::contains).map(clusterIds::get).toList();
    return (listedIds.isEmpty() ? clusterIds.values() : listedIds)
        .stream()
            .max(
                Comparator.comparingInt((Long id) -> Collections.frequency(listedIds, id))
                    .thenComparingLong(this::countSilentMembers))
            .orElse(0L);
  }

  private long countSilentMembers(long clusterId) {
    return memberAddresses.getOrDefault(clusterId, Set.of()).stream()
        .filter(address -> !clusterIds.containsKey(address))
        .count();
  }

  private void identifyNode(String address) {
    List<String> addresses = new ArrayList<>(joinAddresses);
    addresses.add(services.self().address());
    pendingCallCount++;
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        new JsonObject().put(JoinProtocol.MEMBER_ADDRESSES, addresses),
        answer -> {
          recordAnswer(address, answer);
          if (clusterIds.containsKey(address)) {
            memberAddresses
                .computeIfAbsent(clusterIds.get(address), _ -> new HashSet<>())
                .addAll(answer.getStrings(JoinProtocol.MEMBER_ADDRESSES));
          }
          // A malformed answer throws above, and then counts as an error.
          pendingCallCount--;
        },
        _ -> pendingCallCount--);
  }
}
