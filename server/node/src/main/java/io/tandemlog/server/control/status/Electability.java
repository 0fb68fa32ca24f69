package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.EntryLoss;
import io.tandemlog.raft.VoterState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/** Predicts a group's elections from the reports of its replicas, which are keyed by node id. */
public final class Electability {
  private Electability() {}

  /**
   * Returns whether some replica would win an election among {@code replicas}. A majority may
   * survive and elect no one, because a replica lacks proof, or has discarded a longer log.
   */
  public static boolean canElectLeader(Map<Integer, ReplicaReport> replicas) {
    return canElectLeader(replicas, ReplicaReport::voterState);
  }

  /**
   * Returns the nodes on each side of a fork that keeps the group from electing a leader, or
   * nothing. The two sides, and the nodes of each, are ordered from the most recent log down.
   */
  public static List<List<Integer>> findForkBranches(Map<Integer, ReplicaReport> replicas) {
    if (!needsNewHistory(replicas)) {
      return List.of();
    }
    List<Map.Entry<Integer, ReplicaReport>> ranked = new ArrayList<>(replicas.entrySet());
    ranked.sort(
        Map.Entry.comparingByValue(Comparator.comparing(ReplicaReport::getLastEntry).reversed()));
    // Every replica answers the most recent log with a grant, so that one has compared them all.
    List<Integer> forkedIds = ranked.getFirst().getValue().voterState().forkedMemberIds();
    List<Integer> first = new ArrayList<>();
    List<Integer> second = new ArrayList<>();
    ranked.forEach(
        entry -> (forkedIds.contains(entry.getKey()) ? second : first).add(entry.getKey()));
    return second.isEmpty() ? List.of() : List.of(first, second);
  }

  /**
   * Returns the members that a group without a leader waits for, or nothing. It waits if a majority
   * of its voters is up, but too few of them have proof, and members are missing for a unanimous
   * election.
   */
  static List<Integer> findAwaitedNodes(Map<Integer, ReplicaReport> replicas) {
    Configuration configuration = findLatestConfiguration(replicas);
    Map<Integer, EntryId> proofs = new HashMap<>();
    replicas.forEach((nodeId, replica) -> proofs.put(nodeId, replica.voterState().proof()));
    if (!configuration.hasQuorum(replicas::containsKey)
        || configuration.isElectedBy(proofs, Map.of(), List.of())) {
      return List.of();
    }
    return configuration.getElectorate().stream()
        .filter(id -> !replicas.containsKey(id))
        .sorted()
        .toList();
  }

  /**
   * Returns the members that have lost entries, to damage or a rollback, which no complete log may
   * have, or nothing if the group can elect a leader regardless, or has no log to continue from.
   */
  static List<Integer> findNodesLackingEntries(Map<Integer, ReplicaReport> replicas) {
    if (canElectLeader(replicas) || areAllEmpty(replicas)) {
      return List.of();
    } else if (needsNewHistory(replicas)) {
      return replicas.entrySet().stream()
          .filter(entry -> entry.getValue().voterState().diskLoss() != EntryLoss.NONE)
          .map(Map.Entry::getKey)
          .sorted()
          .toList();
    }
    EntryId bestEntry =
        replicas.values().stream()
            .filter(replica -> replica.voterState().isLogComplete())
            .map(ReplicaReport::getLastEntry)
            .max(Comparator.naturalOrder())
            .orElse(EntryId.NONE);
    // A log that is being repaired may yet replace another replica's lost tables.
    Predicate<ReplicaReport> isDamaged =
        replicas.values().stream().anyMatch(ReplicaReport::lacksEntries)
            ? ReplicaReport::lacksEntries
            : replica -> replica.voterState().hasLostEntries();
    return replicas.entrySet().stream()
        .filter(entry -> isDamaged.test(entry.getValue()))
        .filter(entry -> entry.getValue().voterState().getLossBeyond(bestEntry) == EntryLoss.DAMAGE)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  /** Returns whether no replica has an entry, even behind a damaged one. */
  static boolean areAllEmpty(Map<Integer, ReplicaReport> replicas) {
    return replicas.values().stream()
        .allMatch(replica -> replica.getLastEntry().index() == 0 && !replica.lacksEntries());
  }

  /** Returns the configuration in the most recent log. */
  public static Configuration findLatestConfiguration(Map<Integer, ReplicaReport> replicas) {
    return replicas.values().stream()
        .max(Comparator.comparing(ReplicaReport::getLastEntry))
        .map(ReplicaReport::configuration)
        .orElse(Configuration.EMPTY);
  }

  /** Returns whether only a fork or old disks prevent an election. */
  private static boolean needsNewHistory(Map<Integer, ReplicaReport> replicas) {
    return !canElectLeader(replicas)
        && canElectLeader(replicas, replica -> replica.voterState().withNewHistory());
  }

  private static boolean canElectLeader(
      Map<Integer, ReplicaReport> replicas, Function<ReplicaReport, VoterState> getState) {
    return replicas.entrySet().stream()
        .anyMatch(entry -> canWinElection(entry.getKey(), entry.getValue(), replicas, getState));
  }

  private static boolean canWinElection(
      int candidateId,
      ReplicaReport candidate,
      Map<Integer, ReplicaReport> replicas,
      Function<ReplicaReport, VoterState> getState) {
    Map<Integer, EntryId> proofs = new HashMap<>();
    Map<Integer, EntryLoss> losses = new HashMap<>();
    replicas.forEach(
        (nodeId, replica) -> {
          VoterState voter = getState.apply(replica);
          if (voter.canVoteFor(candidate.getLastEntry())) {
            proofs.put(nodeId, voter.proof());
            losses.put(nodeId, voter.getLossBeyond(candidate.getLastEntry()));
          }
        });
    return !candidate.isHalted()
        && candidate.configuration().isMember(candidateId)
        && candidate.voterState().isLogComplete()
        && candidate
            .configuration()
            .isElectedBy(proofs, losses, getState.apply(candidate).forkedMemberIds());
  }
}
