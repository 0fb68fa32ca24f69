package io.tandemlog.server.control.admin;

import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.Terms;
import io.tandemlog.server.control.command.CommandException;
import io.tandemlog.server.control.status.Electability;
import io.tandemlog.server.control.status.ReplicaReport;
import io.tandemlog.server.kernel.MessageTargets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A replica from which {@link GroupRecovery} can restart a group.
 *
 * @param recoveredId the replica's own group, or a descendant of it that has no replica
 */
record Survivor(int nodeId, ReplicaReport replica, int recoveredId) {
  /** Compares logs as an election does, so the highest has all that the others have committed. */
  private static final Comparator<Survivor> LOG_ORDER =
      Comparator.comparing(Survivor::getLastKeptEntry)
          .thenComparing(survivor -> survivor.replica.getLastEntry())
          .thenComparingInt(Survivor::nodeId);

  /**
   * The result of {@link #chooseSurvivor}.
   *
   * @param alternative the running replica whose side is as large as that of the halted {@code
   *     best}
   */
  record Choice(@Nullable Survivor best, @Nullable Survivor alternative) {
    /** Nothing shows which of two equal sides is inconsistent, and either can lack many records. */
    void checkUnambiguous() {
      if (best != null && alternative != null) {
        throw CommandException.ofInvalid(
            "in group %d, node %d has halted at an entry that node %d runs with, and either may be the inconsistent one; name one with --keep"
                .formatted(best.getGroupId(), best.nodeId, alternative.nodeId));
      }
    }
  }

  /**
   * Chooses between the running replica with the most recent log and the halted one with the
   * highest applied entry. The side with a node of {@code keptIds} wins, and otherwise the larger
   * one: the replicas that have halted at one entry, or those that run with that entry.
   */
  static Choice chooseSurvivor(Map<Integer, ReplicaReport> replicas, Collection<Integer> keptIds) {
    List<Survivor> candidates = listCandidates(replicas);
    Survivor running =
        candidates.stream().filter(each -> !each.replica.isHalted()).max(LOG_ORDER).orElse(null);
    Survivor halted =
        candidates.stream()
            .filter(each -> each.replica.isHalted() && !each.isSupersededBy(running))
            .max(
                Comparator.comparing((Survivor each) -> keptIds.contains(each.nodeId))
                    .thenComparing(LOG_ORDER))
            .orElse(null);
    if (halted == null || keptIds.contains(halted.nodeId)) {
      return new Choice(halted == null ? running : halted, null);
    }
    List<Survivor> opponents = halted.listOpponents(replicas);
    long supporterCount =
        candidates.stream()
            .filter(each -> each.replica.restartEntry().equals(halted.getLastKeptEntry()))
            .count();
    if (supporterCount < opponents.size()
        || opponents.stream().anyMatch(each -> keptIds.contains(each.nodeId))) {
      return new Choice(running, null);
    }
    return new Choice(halted, supporterCount == opponents.size() ? running : null);
  }

  Survivor(int nodeId, ReplicaReport replica) {
    this(nodeId, replica, replica.groupId());
  }

  Survivor withRecoveredId(int groupId) {
    return new Survivor(nodeId, replica, groupId);
  }

  boolean isAncestor() {
    return recoveredId != getGroupId();
  }

  /** Returns whether the replica elects itself, as it does after a restart. */
  boolean canLeadAlone() {
    return replica.configuration().getMembers().equals(List.of(nodeId))
        && Electability.canElectLeader(Map.of(nodeId, replica));
  }

  int getGroupId() {
    return replica.groupId();
  }

  /** Returns the last entry that a restart from this replica keeps. */
  EntryId getLastKeptEntry() {
    return replica.isHalted() ? replica.restartEntry() : replica.getLastEntry();
  }

  /** Returns the running replicas with entries that a restart from this one drops. */
  List<Survivor> listOpponents(Map<Integer, ReplicaReport> replicas) {
    return listCandidates(replicas).stream()
        .filter(each -> !each.replica.isHalted())
        .filter(each -> each.getLastKeptEntry().compareTo(getLastKeptEntry()) > 0)
        .toList();
  }

  /**
   * Returns whether the group has restarted from {@code running} since this replica's last entry.
   */
  private boolean isSupersededBy(@Nullable Survivor running) {
    return running != null
        && !running.replica.configuration().isVoter(nodeId)
        && Terms.isInLaterHistory(running.getLastKeptEntry().term(), replica.getLastEntry().term());
  }

  /** Every node has the metadata, so the controller can restart from an empty replica. */
  private static List<Survivor> listCandidates(Map<Integer, ReplicaReport> replicas) {
    return replicas.entrySet().stream()
        .map(entry -> new Survivor(entry.getKey(), entry.getValue()))
        .filter(
            each ->
                each.getLastKeptEntry().index() > 0
                    || (each.getGroupId() == MessageTargets.CONTROLLER_GROUP
                        && !each.replica.isHalted()))
        .toList();
  }
}
