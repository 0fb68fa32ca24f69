package io.tandemlog.server.control.status;

import io.tandemlog.raft.Configuration;
import io.tandemlog.raft.EntryId;
import io.tandemlog.raft.VoterState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Predicts a group's elections from the reports of its replicas, which are keyed by node id. */
public final class Electability {
  private Electability() {}

  /**
   * Returns whether some replica would win an election among {@code replicas}. A majority may
   * survive and elect no one, because a replica lacks proof, or has discarded a longer log.
   */
  public static boolean canElectLeader(Map<Integer, ReplicaReport> replicas) {
    return replicas.entrySet().stream()
        .anyMatch(entry -> canWinElection(entry.getKey(), entry.getValue(), replicas));
  }

  /**
   * Returns the members that a group without a leader waits for, or nothing. It waits if a majority
   * of its voters is up, but too few of them have proof, and members are missing for a unanimous
   * election.
   */
  static List<Integer> findAwaitedNodes(Map<Integer, ReplicaReport> replicas) {
    Configuration configuration =
        replicas.values().stream()
            .max(Comparator.comparing(ReplicaReport::lastEntry))
            .map(ReplicaReport::configuration)
            .orElse(Configuration.EMPTY);
    if (!configuration.hasQuorum(replicas::containsKey)
        || areVotesSufficient(configuration, replicas, _ -> true)) {
      return List.of();
    }
    return configuration.getElectorate().stream()
        .filter(id -> !replicas.containsKey(id))
        .sorted()
        .toList();
  }

  private static boolean canWinElection(
      int candidateId, ReplicaReport candidate, Map<Integer, ReplicaReport> replicas) {
    Predicate<VoterState> grantsVote = voter -> voter.canVoteFor(candidate.lastEntry());
    return candidate.configuration().isMember(candidateId)
        && grantsVote.test(candidate.voterState())
        // A majority that has lost all its state elects nobody.
        && !candidate
            .configuration()
            .canHaveCommitted(
                id ->
                    replicas.containsKey(id)
                        && replicas.get(id).voterState().canVoteFor(EntryId.NONE))
        && areVotesSufficient(candidate.configuration(), replicas, grantsVote);
  }

  private static boolean areVotesSufficient(
      Configuration configuration,
      Map<Integer, ReplicaReport> replicas,
      Predicate<VoterState> grantsVote) {
    Map<Integer, EntryId> proofs = new HashMap<>();
    replicas.forEach(
        (nodeId, replica) -> {
          if (grantsVote.test(replica.voterState())) {
            proofs.put(nodeId, replica.voterState().proof());
          }
        });
    return configuration.isElectedBy(proofs);
  }
}
