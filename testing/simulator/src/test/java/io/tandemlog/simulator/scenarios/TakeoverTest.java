package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.STEP_NANOS;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.FollowOptions;
import io.tandemlog.client.Position;
import io.tandemlog.client.StreamRecord;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.StreamState;
import io.tandemlog.simulator.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A new leader agrees with what its predecessor acknowledged but had not logged. */
class TakeoverTest extends TwoPartitionFixture {
  /** Leaves the participant with an acknowledged record that it cannot publish again yet. */
  private void loseUnloggedPublication() {
    scenario.commit(client, appendToAll("first", sender, receiver).setCursor(receiver, "count", 1));
    coordinator.getProcess().pause();
    restartAndInherit(participant);
  }

  private void restartAndInherit(SimulatedNode node) {
    scenario.restartNode(node);
    cluster.waitUntil("the takeover", () -> scenario.getCount("commit.inherited") > 0);
  }

  private void resumeCoordinatorLater() {
    scenario.runFor(5 * STEP_NANOS);
    coordinator.getProcess().resume();
  }

  @Test
  void statIncludesTheRecordAndTheCursor() {
    loseUnloggedPublication();
    var state = otherClient.stat(receiver);
    resumeCoordinatorLater();

    assertThat(cluster.waitFor(state)).isEqualTo(new StreamState(0, 1, false, Map.of("count", 1L)));
  }

  @Test
  void trimOfTheRecordIsNeitherRejectedNorClamped() {
    loseUnloggedPublication();
    var state = otherClient.trim(receiver, 1);
    resumeCoordinatorLater();
    assertThat(cluster.waitFor(state).firstOffset()).isEqualTo(1);

    scenario.restartNode(participant);
    assertThat(scenario.commit(client, appendToAll("second", receiver)).getOffsets())
        .containsExactly(1);
    assertThat(scenario.readTexts(receiver)).containsExactly("second");
  }

  @Test
  void deleteReportsTheFinalNextOffset() {
    loseUnloggedPublication();
    var state = otherClient.delete(receiver);
    resumeCoordinatorLater();

    assertThat(cluster.waitFor(state)).isEqualTo(new StreamState(1, 1, true, Map.of("count", 1L)));
  }

  @Test
  void followFromTheTailStartsAfterTheRecord() {
    loseUnloggedPublication();
    List<StreamRecord> records = new ArrayList<>();
    otherClient.follow(receiver, FollowOptions.from(Position.tail()), records::add);
    resumeCoordinatorLater();
    scenario.runFor(5 * SECOND);
    scenario.commit(client, appendToAll("second", receiver));
    scenario.runFor(STEP_NANOS);

    assertThat(Scenario.getTexts(records)).containsExactly("second");
  }

  @Test
  void newRecordAndConditionSortAfterTheRecord() {
    loseUnloggedPublication();
    var conditional =
        otherClient.commit(
            appendToAll("conditional", receiver).expectOffset(0).ordered(false).build());
    var plain = otherClient.commit(appendToAll("second", receiver).build());
    resumeCoordinatorLater();

    assertThat(cluster.waitFor(plain).getOffsets()).containsExactly(1);
    assertThat(scenario.awaitError(conditional).getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
  }

  @Test
  void participantKeepsItsOffsetsUntilTheCoordinatorHasLoggedTheKey() {
    scenario.commit(client, appendToAll("keyed", sender, receiver).idempotencyKey("key"));
    coordinator.kill();
    // This raises the client's watermark, so the participant no longer needs the id for the client.
    scenario.commit(client, appendToAll("later", receiver));
    scenario.runFor(3 * SECOND);
    coordinator.start();

    CommitResult repeat =
        scenario.commit(otherClient, appendToAll("keyed", sender, receiver).idempotencyKey("key"));
    assertThat(scenario.getCount("commit.inherited")).isPositive();
    assertThat(repeat.isDuplicate()).isTrue();
    assertThat(repeat.getOffsets()).containsExactly(0, 0);
  }

  @Test
  void repeatedPrepareKeepsItsVoteAfterTheStreamIsDeleted() {
    RawClient rawClient = new RawClient(scenario, gateway);
    RawClient.Commit commit = RawClient.Commit.of(1, "first", sender, receiver);
    rawClient.commit(commit);
    coordinator.kill();
    cluster.waitFor(client.delete(receiver));
    coordinator.start();

    assertThat(rawClient.commit(commit)).isEqualTo(RawClient.Result.ofCommitted(0L, 0L));
    assertThat(scenario.getCount("commit.inherited")).isPositive();
    assertThat(scenario.readTexts(sender)).containsExactly("first");
  }
}
