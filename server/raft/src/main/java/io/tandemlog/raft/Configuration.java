package io.tandemlog.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The members of a group. Member ids are positive.
 *
 * @param voters the members that form quorums, in order of preference as leader
 * @param learners the members that receive entries, and count towards no majority
 * @param proofFloors by member id, the lowest proof that counts. A copy of a node that gets proof
 *     thus voids the proof of the original.
 */
public record Configuration(
    List<Integer> voters, List<Integer> learners, Map<Integer, EntryId> proofFloors) {
  /** The configuration of a replica that has received none yet. */
  public static final Configuration EMPTY = new Configuration(List.of(), List.of());

  public Configuration {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    proofFloors = Collections.unmodifiableMap(new TreeMap<>(proofFloors));
    List<Integer> members = concatenate(voters, learners);
    if (members.stream().filter(id -> id > 0).distinct().count() != members.size()) {
      throw new IllegalArgumentException(
          "member ids must be positive and distinct: voters " + voters + ", learners " + learners);
    }
  }

  public Configuration(List<Integer> voters, List<Integer> learners) {
    this(voters, learners, Map.of());
  }

  public static Configuration ofVoters(int... voterIds) {
    return new Configuration(Arrays.stream(voterIds).boxed().toList(), List.of());
  }

  public boolean isVoter(int memberId) {
    return voters.contains(memberId);
  }

  public boolean isMember(int memberId) {
    return isVoter(memberId) || learners.contains(memberId);
  }

  /** Returns the voters, then the learners. */
  public List<Integer> getMembers() {
    return concatenate(voters, learners);
  }

  /** Returns whether {@code predicate} holds for a majority of the voters. */
  public boolean hasQuorum(java.util.function.IntPredicate predicate) {
    int count = 0;
    for (int voterId : voters) {
      count += predicate.test(voterId) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  /**
   * Returns whether the voters that match {@code predicate} can have committed an entry without the
   * others. Half of an even number of voters can be a majority of the next configuration. One of
   * two voters is none, because only an unreplicated group shrinks to a single voter.
   */
  public boolean canHaveCommitted(java.util.function.IntPredicate predicate) {
    return voters.size() > 2 ? !hasQuorum(predicate.negate()) : hasQuorum(predicate);
  }

  /**
   * Returns the members whose votes together elect a leader without any proof. With an even number
   * of voters, a learner may be a voter of the next or the previous configuration, and part of its
   * only intact majority.
   */
  public List<Integer> getElectorate() {
    return voters.size() % 2 == 0 ? getMembers() : voters;
  }

  /** Returns whether the votes of the members with these proofs elect a leader. */
  public boolean isElectedBy(Map<Integer, EntryId> proofs) {
    return hasQuorumWithProof(proofs) || proofs.keySet().containsAll(getElectorate());
  }

  boolean hasQuorumWithProof(Map<Integer, EntryId> proofs) {
    return hasQuorum(
        voterId -> {
          EntryId proof = proofs.get(voterId);
          return proof != null && acceptsProof(voterId, proof);
        });
  }

  public boolean acceptsProof(int memberId, EntryId proof) {
    return proof.compareTo(proofFloors.getOrDefault(memberId, ProofClaim.INITIAL_PROOF)) >= 0;
  }

  Configuration withLearner(int memberId) {
    return new Configuration(
        exclude(voters, memberId), concatenate(learners, List.of(memberId)), proofFloors);
  }

  Configuration withVoter(int memberId) {
    return new Configuration(
        concatenate(voters, List.of(memberId)), exclude(learners, memberId), proofFloors);
  }

  Configuration withoutLearner(int memberId) {
    Map<Integer, EntryId> floors = new TreeMap<>(proofFloors);
    floors.remove(memberId);
    return new Configuration(voters, exclude(learners, memberId), floors);
  }

  Configuration withProofFloor(int memberId, EntryId floor) {
    Map<Integer, EntryId> floors = new TreeMap<>(proofFloors);
    floors.put(memberId, floor);
    return new Configuration(voters, learners, floors);
  }

  private static List<Integer> concatenate(List<Integer> first, List<Integer> second) {
    List<Integer> result = new ArrayList<>(first);
    result.addAll(second);
    return result;
  }

  private static List<Integer> exclude(List<Integer> ids, int excludedId) {
    return ids.stream().filter(id -> id != excludedId).toList();
  }
}
