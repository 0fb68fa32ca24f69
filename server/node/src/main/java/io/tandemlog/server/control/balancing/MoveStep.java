package io.tandemlog.server.control.balancing;

import static io.tandemlog.server.kernel.ClusterView.NO_NODE;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.metadata.Placement;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * What a leader does next to bring its group's committed configuration to the placement. It depends
 * on no earlier step, so a new leader continues any move. See {@code
 * journal/decisions/replica-moves.md}.
 *
 * @param nodeId the member that the action changes, or no node
 */
record MoveStep(Action action, int nodeId) {
  enum Action {
    ADD_LEARNER,
    PROMOTE_LEARNER,
    /** Makes a voter a learner, or removes a learner. */
    REMOVE_MEMBER,
    /** The leader is the next voter to be removed. */
    TRANSFER_LEADERSHIP,
    /** A node of the target must first start or catch up. */
    WAIT,
    /** The configuration has no other member than the target, and every arriving node votes. */
    FINISH
  }

  /**
   * The leader's knowledge of the nodes.
   *
   * @param isLost whether a node is not alive, and its disk is lost or it has long been down
   */
  record Members(
      int leaderId, IntPredicate isAlive, IntPredicate isLost, IntPredicate isCaughtUp) {}

  static MoveStep chooseStep(Placement placement, Configuration configuration, Members members) {
    List<Integer> target = placement.target();
    List<Integer> voters = configuration.voters();
    // A lost voter goes before its replacement is built, because no election can be unanimous
    // while it is a member.
    for (int voterId : voters) {
      if (members.isLost().test(voterId) && voters.size() > placement.getMinVoterCount()) {
        return new MoveStep(Action.REMOVE_MEMBER, voterId);
      }
    }
    // A lost node that has no replacement stays in the target, and no move waits for it.
    List<Integer> requiredIds =
        target.stream()
            .filter(
                id -> !members.isLost().test(id) || placement.addingReplicas().contains((int) id))
            .toList();
    int requiredCount =
        Math.max(
            placement.getMinVoterCount(),
            (int)
                target.stream()
                    .filter(id -> requiredIds.contains(id) || voters.contains(id))
                    .count());
    int surplusId =
        voters.stream()
            .filter(id -> !target.contains(id))
            .min(
                Comparator.comparing((Integer id) -> members.isAlive().test(id))
                    .thenComparing(id -> id == members.leaderId()))
            .orElse(NO_NODE);
    if (surplusId != NO_NODE && voters.size() > requiredCount) {
      return surplusId == members.leaderId()
          ? new MoveStep(Action.TRANSFER_LEADERSHIP, NO_NODE)
          : new MoveStep(Action.REMOVE_MEMBER, surplusId);
    }
    for (int learnerId : configuration.learners()) {
      if (members.isLost().test(learnerId) || !target.contains(learnerId)) {
        return new MoveStep(Action.REMOVE_MEMBER, learnerId);
      }
    }
    for (int nodeId : target) {
      if (!configuration.isMember(nodeId) && members.isAlive().test(nodeId)) {
        return new MoveStep(Action.ADD_LEARNER, nodeId);
      }
    }
    for (int learnerId : configuration.learners()) {
      if (members.isCaughtUp().test(learnerId)) {
        // With the extra voter, one zone can hold half of the votes. A leader that stays removes
        // the surplus voter one commit later.
        boolean mustTransferFirst =
            surplusId == members.leaderId()
                && voters.size() >= requiredCount
                && requiredIds.stream().anyMatch(voters::contains);
        return mustTransferFirst
            ? new MoveStep(Action.TRANSFER_LEADERSHIP, NO_NODE)
            : new MoveStep(Action.PROMOTE_LEARNER, learnerId);
      }
    }
    boolean isFinished = surplusId == NO_NODE && voters.containsAll(requiredIds);
    return new MoveStep(isFinished ? Action.FINISH : Action.WAIT, NO_NODE);
  }
}
