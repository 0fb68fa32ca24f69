package io.tandemlog.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The members of a group. Member ids are positive.
 *
 * @param voters the members that form quorums, in order of preference as leader
 * @param learners the members that only receive entries
 */
public record Configuration(List<Integer> voters, List<Integer> learners) {
  /** The configuration of a replica that has received none yet. */
  public static final Configuration EMPTY = new Configuration(List.of(), List.of());

  public Configuration {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
    List<Integer> members = concatenate(voters, learners);
    if (members.stream().filter(id -> id > 0).distinct().count() != members.size()) {
      throw new IllegalArgumentException(
          "member ids must be positive and distinct: voters " + voters + ", learners " + learners);
    }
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

  Configuration withLearner(int memberId) {
    return new Configuration(voters, concatenate(learners, List.of(memberId)));
  }

  Configuration withVoter(int memberId) {
    return new Configuration(concatenate(voters, List.of(memberId)), exclude(learners, memberId));
  }

  Configuration withoutMember(int memberId) {
    return new Configuration(exclude(voters, memberId), exclude(learners, memberId));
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
