package io.tandemlog.server.control.bootstrap;

import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.command.JsonObject;
import io.tandemlog.server.control.command.Problem;
import io.tandemlog.server.control.context.NodeServices;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Selects the cluster that may admit an empty node. An old join address can lead to another. See
 * {@code journal/bugs/membership/new-node-joins-other-cluster.md}.
 */
final class ClusterChoice {
  private static final int MAX_CALL_COUNT = 16;

  /** Stands for the cluster of a member that sends no id. Real ids are positive. */
  private static final long OLDER_RELEASE_CLUSTER_ID = -1;

  private final NodeServices services;

  /** The join list without this node's own address. */
  private final List<String> joinAddresses;

  /**
   * The last answer of each address that is a member's. An address that falls silent stays, or a
   * restart of this node's own cluster would leave the other as the only choice.
   */
  private final Map<String, MemberAnswer> answers = new TreeMap<>();

  private boolean hasCalledJoinAddresses;
  private int pendingCallCount;

  private record MemberAnswer(long clusterId, Set<String> joinList, boolean hasMemberAtCaller) {}

  ClusterChoice(NodeServices services, List<String> joinAddresses) {
    this.services = services;
    this.joinAddresses = joinAddresses;
  }

  /**
   * Records the {@code answer} to a request that contained this node's description. Then throws a
   * {@link CommandException} if it is from a member of an older release, which cannot be joined.
   */
  void recordAnswer(String address, JsonObject answer) {
    if (!answer.getBoolean(JoinProtocol.IS_MEMBER)) {
      answers.remove(address);
      return;
    }
    boolean isOlderRelease = answer.get(JoinProtocol.CLUSTER_ID) == null;
    answers.put(
        address,
        new MemberAnswer(
            isOlderRelease ? OLDER_RELEASE_CLUSTER_ID : answer.getLong(JoinProtocol.CLUSTER_ID),
            answer.get(JoinProtocol.JOIN_ADDRESSES) == null
                ? Set.of()
                : Set.copyOf(answer.getStrings(JoinProtocol.JOIN_ADDRESSES)),
            answer.getBoolean(JoinProtocol.HAS_MEMBER_AT_CALLER)));
    if (isOlderRelease) {
      throw CommandException.ofInvalid("that member runs an older release");
    }
    if (!hasCalledJoinAddresses) {
      hasCalledJoinAddresses = true;
      joinAddresses.stream().limit(MAX_CALL_COUNT).forEach(this::identifyNode);
    }
  }

  /** Returns the only cluster that has answered or that the join list identifies, or else 0. */
  long chooseClusterId() {
    Map<Long, List<String>> addresses = groupAddressesByCluster();
    List<Long> candidateIds =
        addresses.entrySet().stream()
            .filter(
                entry ->
                    addresses.size() == 1
                        || coversJoinList(entry.getValue())
                        || ownsJoinList(entry.getKey(), entry.getValue()))
            .map(Map.Entry::getKey)
            .toList();
    return pendingCallCount == 0 && candidateIds.size() == 1 ? candidateIds.getFirst() : 0;
  }

  /** Returns why only an operator can choose the cluster, or null. */
  @Nullable Problem findProblem() {
    if (pendingCallCount > 0 || answers.isEmpty() || chooseClusterId() != 0) {
      return null;
    }
    Map<Long, List<String>> addresses = groupAddressesByCluster();
    return Problem.ofUnavailable(
        "this node has an empty disk, and has found several clusters, at "
            + addresses.values().stream().map(List::toString).collect(Collectors.joining(" and "))
            + ", with the ids "
            + addresses.keySet().stream()
                .map(
                    id ->
                        id == OLDER_RELEASE_CLUSTER_ID
                            ? "unknown (an older release)"
                            : HexFormat.of().toHexDigits(id))
                .collect(Collectors.joining(" and ")),
        "restart it with only running members of its own cluster in --join");
  }

  private Map<Long, List<String>> groupAddressesByCluster() {
    return answers.entrySet().stream()
        .collect(
            Collectors.groupingBy(
                entry -> entry.getValue().clusterId(),
                LinkedHashMap::new,
                Collectors.mapping(Map.Entry::getKey, Collectors.toList())));
  }

  private boolean coversJoinList(List<String> clusterAddresses) {
    return !joinAddresses.isEmpty() && clusterAddresses.containsAll(joinAddresses);
  }

  /**
   * Returns whether a member of {@code clusterId} has this node's join list, and nothing points to
   * another cluster: a join address among {@code clusterAddresses}, or a member at this node's
   * address.
   */
  private boolean ownsJoinList(long clusterId, List<String> clusterAddresses) {
    return answers.values().stream()
            .anyMatch(answer -> answer.clusterId() == clusterId && hasSameJoinList(answer))
        && answers.values().stream()
            .filter(answer -> answer.clusterId() != clusterId)
            .noneMatch(
                answer ->
                    !Collections.disjoint(answer.joinList(), clusterAddresses)
                        || answer.hasMemberAtCaller());
  }

  private boolean hasSameJoinList(MemberAnswer answer) {
    return answer.joinList().equals(Set.copyOf(services.joinAddresses()));
  }

  private void identifyNode(String address) {
    pendingCallCount++;
    AdminCall.startCall(
        services,
        address,
        JoinProtocol.IDENTIFY,
        JoinProtocol.encodeNode(services.self()),
        answer -> {
          recordAnswer(address, answer);
          // A malformed answer throws above, and then counts as an error.
          pendingCallCount--;
        },
        _ -> pendingCallCount--);
  }
}
