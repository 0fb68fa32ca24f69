package io.tandemlog.server.control.admin;

import io.tandemlog.raft.Terms;
import io.tandemlog.server.control.status.ClusterStatus;
import io.tandemlog.server.control.status.Electability;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.kernel.ClusterView;
import io.tandemlog.server.kernel.PartitionMap;
import io.tandemlog.server.kernel.PartitionSplit;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Finds the replicas from a split that {@code trust-disk} has given up. The operator has vouched
 * for disks from before that split, the parent has served again, and a returning node has then made
 * the cluster retire it. See {@code journal/bugs/recovery/recovery-ignores-silent-split.md}.
 */
final class SupersededReplicas {
  private SupersededReplicas() {}

  /**
   * Omits the descendants of a parent if one of them can serve, or is on a node of {@code keptIds}.
   */
  static Set<Survivor> findReplicas(
      ClusterStatus status, IntPredicate isLost, List<Integer> keptIds) {
    PartitionMap partitions = status.getMetadata().partitions();
    Set<Survivor> superseded = new LinkedHashSet<>();
    for (PartitionSplit split : partitions.getSplits().listSplits()) {
      int parentId = split.parentId();
      ReplicaReport parent =
          listReplicas(status, parentId, isLost).stream()
              .map(Survivor::replica)
              .max(Comparator.comparing(ReplicaReport::getLastEntry))
              .orElse(null);
      if (parent == null
          || partitions.containsId(parentId)
          || partitions.listOwnerIds(parentId).intStream().anyMatch(id -> canServe(status, id))) {
        continue;
      }
      List<Survivor> descendants =
          partitions
              .getSplits()
              .listOverlappingIds(parentId)
              .intStream()
              .filter(id -> id > parentId)
              .mapToObj(id -> listReplicas(status, id, isLost))
              .flatMap(List::stream)
              .toList();
      if (descendants.stream()
          .allMatch(
              each -> !keptIds.contains(each.nodeId()) && hasServedSince(parent, each.replica()))) {
        superseded.addAll(descendants);
      }
    }
    return superseded;
  }

  /**
   * A parent that {@code recover} has restarted to rebuild a lost child is in a later history too,
   * but it has one voter. Its other replicas can adopt that history's term, but not its clock.
   */
  private static boolean hasServedSince(ReplicaReport parent, ReplicaReport descendant) {
    return !parent.isHalted()
        && !descendant.isHalted()
        && Terms.isInLaterHistory(parent.getLastEntry().term(), descendant.getLastEntry().term())
        && parent.configuration().voters().size() > 1
        && parent.clockMicros() > descendant.clockMicros();
  }

  private static boolean canServe(ClusterStatus status, int groupId) {
    return status.getLeader(groupId) != ClusterView.NO_NODE
        || status.isReplayingLog(groupId)
        || Electability.canElectLeader(status.getReplicas(groupId));
  }

  /** Returns the group's surviving replicas that are not empty. */
  private static List<Survivor> listReplicas(
      ClusterStatus status, int groupId, IntPredicate isLost) {
    return status.getReplicas(groupId).entrySet().stream()
        .filter(entry -> !isLost.test(entry.getKey()) && status.hasEntries(groupId, entry.getKey()))
        .map(entry -> new Survivor(entry.getKey(), entry.getValue()))
        .toList();
  }
}
