package io.tandemlog.server.control.balancing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.raft.Configuration;
import io.tandemlog.server.control.metadata.Placement;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MoveStepTest {
  /** Each digit is a node id. Node 1 leads, and every node that is not lost has caught up. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # case,                               target, arriving, voters, learners, lost, action, node
          a move starts,                        124,   4,  123,  '', '', ADD_LEARNER,         4
          the learner has caught up,            124,   4,  123,  4,  '', PROMOTE_LEARNER,     4
          the leader is leaving,                234,   4,  123,  4,  '', TRANSFER_LEADERSHIP, 0
          the only voter is leaving,            2,     2,  1,    2,  '', PROMOTE_LEARNER,     2
          the only voter has a successor,       2,     2,  12,   '', '', TRANSFER_LEADERSHIP, 0
          a surplus voter precedes a learner,   145,   45, 1234, 5,  '', REMOVE_MEMBER,       2
          the old voter has become a learner,   124,   4,  124,  3,  '', REMOVE_MEMBER,       3
          the move is complete,                 124,   4,  124,  '', '', FINISH,              0
          a lost voter has a replacement,       124,   4,  123,  '', 3,  REMOVE_MEMBER,       3
          a lost voter has no replacement,      123,   '', 123,  '', 3,  REMOVE_MEMBER,       3
          a lost voter has become a learner,    123,   '', 12,   3,  3,  REMOVE_MEMBER,       3
          a lost voter has been removed,        123,   '', 12,   '', 3,  FINISH,              0
          a lost voter has returned,            123,   '', 12,   '', '', ADD_LEARNER,         3
          a second of five voters is lost,      12345, '', 1234, '', 45, FINISH,              0
          one of four voters is lost,           1235,  5,  1234, 5,  4,  PROMOTE_LEARNER,     5
          the replacement is lost,              124,   4,  123,  '', 4,  WAIT,                0
          a move beside a lost node,            134,   4,  124,  '', 3,  REMOVE_MEMBER,       2
          """)
  void stepFollowsFromTheConfiguration(
      String description,
      String target,
      String addingReplicas,
      String voters,
      String learners,
      String lost,
      MoveStep.Action expectedAction,
      int expectedNodeId) {
    IntList lostIds = parseIds(lost);

    MoveStep step =
        MoveStep.chooseStep(
            new Placement(
                0, 1, parseIds(target), parseIds(addingReplicas), IntList.of(), IntList.of()),
            new Configuration(parseIds(voters), parseIds(learners)),
            new MoveStep.Members(
                1, id -> !lostIds.contains(id), lostIds::contains, id -> !lostIds.contains(id)));

    assertThat(step).as(description).isEqualTo(new MoveStep(expectedAction, expectedNodeId));
  }

  private static IntList parseIds(String digits) {
    return IntImmutableList.toList(digits.chars().map(digit -> digit - '0'));
  }
}
