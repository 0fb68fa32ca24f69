package io.tandemlog.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * The members of a group. Member ids are positive.
 *
 * @param voters the members that form quorums, in order of preference as leader
 * @param learners the members that receive entries, and count towards no majority
 * @param proofFloors by member id, the lowest proof that counts. A copy of a node that gets proof
 *     thus voids the proof of the original. The key {@link Raft#NO_MEMBER} holds the first entry of
 *     {@link #getUnprovenTerm}.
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
  public boolean hasQuorum(IntPredicate predicate) {
    int count = 0;
    for (int i = 0; i < voters.size(); i++) {
      count += predicate.test(voters.get(i)) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  /**
   * Returns whether the members that match {@code predicate} can have committed an entry without
   * the others, in this configuration or the next. Half of an even number of voters are a majority
   * after a demotion, or with a promoted learner. Two voters never shrink to one in a replicated
   * group.
   */
  public boolean canHaveCommitted(IntPredicate predicate) {
    boolean isHalfSufficient = voters.size() > 2 || learners.stream().anyMatch(predicate::test);
    return isHalfSufficient ? !hasQuorum(predicate.negate()) : hasQuorum(predicate);
  }

  /**
   * Returns the members whose votes together elect a leader without any proof. With an even number
   * of voters, a learner may be a voter of the next or the previous configuration, and part of its
   * only intact majority.
   */
  public List<Integer> getElectorate() {
    return voters.size() % 2 == 0 ? getMembers() : voters;
  }

  /**
   * Returns whether a candidate wins with the votes of the members that have reported these proofs
   * and losses. It does not if the members that may have lost an entry, by the {@link LossRule},
   * can have committed it.
   *
   * @param forkedMemberIds see {@link VoterState#forkedMemberIds}. A learner among them prevents
   *     the election, because it would depose the winner.
   */
  public boolean isElectedBy(
      Map<Integer, EntryId> grantedProofs,
      Map<Integer, EntryLoss> losses,
      List<Integer> forkedMemberIds) {
    Map<Integer, EntryId> proofs = new TreeMap<>(grantedProofs);
    forkedMemberIds.forEach(proofs::remove);
    IntFunction<EntryLoss> getLoss = id -> losses.getOrDefault(id, EntryLoss.NONE);
    // On machines that have booted since a restore, nothing shows that the latest copy is old.
    boolean isGroupRestored =
        voters.stream().allMatch(id -> getLoss.apply(id).isDiskOld())
            || voters.stream()
                .noneMatch(
                    id -> hasProof(id, proofs) || getLoss.apply(id) == EntryLoss.LOST_WRITES);
    LossRule rule =
        new LossRule(
            getElectorate().stream().anyMatch(id -> getLoss.apply(id) == EntryLoss.DAMAGE),
            isGroupRestored,
            voters.stream().anyMatch(id -> getLoss.apply(id).isDiskOld()));
    IntPredicate mayHaveLostEntry =
        id -> rule.mayHaveLostEntry(getLoss.apply(id), isVoter(id), hasProof(id, proofs));
    return (hasQuorumWithProof(proofs) || proofs.keySet().containsAll(getElectorate()))
        && !canHaveCommitted(mayHaveLostEntry)
        && learners.stream().noneMatch(forkedMemberIds::contains);
  }

  boolean hasQuorumWithProof(Map<Integer, EntryId> proofs) {
    return hasQuorum(voterId -> hasProof(voterId, proofs));
  }

  private boolean hasProof(int memberId, Map<Integer, EntryId> proofs) {
    return acceptsProof(memberId, proofs.getOrDefault(memberId, EntryId.NONE));
  }

  public boolean acceptsProof(int memberId, EntryId proof) {
    return proof.compareTo(proofFloors.getOrDefault(memberId, ReplicaProof.INITIAL_PROOF)) >= 0;
  }

  /**
   * Returns the term of the latest leader that no majority with granted proof has elected, or 0.
   * The disks that elected it may all have been restored from a backup.
   */
  public long getUnprovenTerm() {
    return proofFloors.getOrDefault(Raft.NO_MEMBER, EntryId.NONE).term();
  }

  Configuration withUnprovenTerm(EntryId firstEntry) {
    return withProofFloor(Raft.NO_MEMBER, firstEntry);
  }

  Configuration withLearner(int memberId) {
    return new Configuration(
        exclude(voters, memberId), concatenate(learners, List.of(memberId)), proofFloors);
  }

  public Configuration withVoter(int memberId) {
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
