package io.tandemlog.server.control.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.server.kernel.MessageTargets;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProblemListTest {
  private static final Problem NO_LEADER = Problem.ofUnavailable("no leader", "start node 2");

  private final ProblemList problems = new ProblemList();

  @Test
  void isHealthyWithoutProblems() {
    JsonObject document = problems.writeTo(new JsonObject());

    assertThat(document.getBoolean("healthy")).isTrue();
    assertThat(document.getString("state")).isEqualTo("healthy");
  }

  @Test
  void controllerWithoutLeaderOnlyDegradesTheCluster() {
    problems.addForGroup(MessageTargets.CONTROLLER_GROUP, NO_LEADER);

    JsonObject document = problems.writeTo(new JsonObject());

    assertThat(document.getString("state")).isEqualTo("degraded");
    assertThat(document.getString("summary")).contains("the controller has no leader");
  }

  @Test
  void summaryNamesTheMostSevereCauseAndItsNextStep() {
    problems.addForNode(1, Problem.ofDegraded("a stalled disk", "replace it"));
    problems.addForGroup(4, NO_LEADER);
    problems.addForGroup(7, NO_LEADER);

    JsonObject document = problems.writeTo(new JsonObject());

    assertThat(document.getString("state")).isEqualTo("unavailable");
    assertThat(document.getString("summary"))
        .isEqualTo("Some reads or writes are refused (no leader: partitions 4, 7); start node 2.");
    assertThat(document.get("problems"))
        .isEqualTo(List.of("no leader: partitions 4, 7", "a stalled disk: node 1"));
  }
}
