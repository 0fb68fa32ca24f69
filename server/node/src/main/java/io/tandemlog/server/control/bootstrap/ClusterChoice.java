package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.context.NodeServices;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Selects the cluster that may admit an empty node. An old join address can lead to another. */
final class ClusterChoice {
  private static final int MAX_CALL_COUNT = 16;

  private final NodeServices services;
  private final List<String> joinAddresses;

  /** The cluster id of each address that has answered as a member. */
  private final Map<String, Long> clusterIds = new TreeMap<>();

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
      joinAddresses.stream()
          .filter(other -> !other.equals(address))
          .limit(MAX_CALL_COUNT)
          .forEach(this::identifyNode);
    }
  }

  /** Returns the cluster at most join addresses, and then at the lowest, or 0 if none is known. */
  long chooseClusterId() {
    if (pendingCallCount > 0) {
      return 0;
    }
    List<Long> listedIds =
        clusterIds.keySet().stream().filter(joinAddresses::contains).map(clusterIds::get).toList();
    return (listedIds.isEmpty() ? clusterIds.values() : listedIds)
        .stream()
            .max(Comparator.comparingInt(id -> Collections.frequency(listedIds, id)))
            .orElse(0L);
  }

  private void identifyNode(String address) {
    pendingCallCount++;
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        new JsonObject(),
        answer -> {
          pendingCallCount--;
          recordAnswer(address, answer);
        },
        _ -> pendingCallCount--);
  }
}
