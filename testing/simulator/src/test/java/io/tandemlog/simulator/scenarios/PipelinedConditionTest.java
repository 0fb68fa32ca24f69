package io.tandemlog.simulator.scenarios;

import static io.tandemlog.simulator.runtime.Scheduler.MILLISECOND;
import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static io.tandemlog.simulator.scenarios.Scenario.appendToAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A condition sees exactly the pending effects that sort before it, and cannot starve a set. */
class PipelinedConditionTest extends TwoPartitionFixture {
  private static final String EPOCH = "epoch";
  private static final String POSITION = "position";

  private Transaction.Builder createReply() {
    return appendToAll("reply", receiver).sender(sender);
  }

  private Transaction.Builder setEpoch(long value) {
    return Transaction.builder().setCursor(sender, EPOCH, value);
  }

  private void assertFailsOnEpoch(CompletableFuture<CommitResult> result, long actualValue) {
    assertThat(scenario.awaitError(result))
        .returns(ErrorCode.CONDITION_FAILED, TandemException::getCode)
        .returns("cursor:" + EPOCH, TandemException::getCondition)
        .returns(actualValue, TandemException::getActualValue);
  }

  @Test
  void chainOfConditionsCommitsWithoutAnAbortOrARoundTripEach() {
    long startNanos = scenario.getNanos();
    scenario.commit(client, createReply());
    long commitNanos = scenario.getNanos() - startNanos;
    List<CompletableFuture<CommitResult>> results = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      Transaction.Builder step = createReply().append(sender, "").expectOffset(i);
      results.add(
          client.commit(
              step.expectCursor(sender, POSITION, i).setCursor(sender, POSITION, i + 1).build()));
    }

    results.forEach(cluster::waitFor);
    assertThat(getAbortCount()).isZero();
    assertThat(scenario.getNanos() - startNanos).isLessThan(20 * commitNanos);
  }

  @Test
  void conditionSeesAnotherClientsSetAfterItsPredecessor() {
    scenario.holdMessages(coordinator, gateway);
    var _ = startCommit(client, setEpoch(1));
    var _ = startCommit(otherClient, setEpoch(7));
    var check = startCommit(client, createReply().expectCursor(sender, EPOCH, 1));
    scenario.network.heal();

    assertFailsOnEpoch(check, 7);
  }

  @Test
  void undecidedSetCausesARetryAndNotAFailure() {
    scenario.holdMessages(participant, coordinator);
    var _ = startCommit(otherClient, createReply().setCursor(sender, EPOCH, 1));
    assertThat(cluster.waitFor(client.stat(receiver)).nextOffset()).isEqualTo(1);
    var check = startCommit(client, appendToAll("checked", sender).expectCursor(sender, EPOCH, 1));
    scenario.network.heal();

    assertThat(cluster.waitFor(check).getOffsets()).containsExactly(0);
  }

  @Test
  void pendingSetsCountInTimestampOrderAndNotInLogOrder() {
    scenario.holdMessages(thirdLeader, coordinator);
    var _ = startCommit(otherClient, appendToAll("blocker", sender, thirdStream).ordered(false));
    scenario.holdMessages(gateway, participant);
    var loggedFirst =
        startCommit(otherClient, createReply().setCursor(sender, EPOCH, 1).ordered(false));
    var loggedSecond = startCommit(otherClient, setEpoch(2).ordered(false));
    scenario.network.heal();
    scenario.holdMessages(thirdLeader, coordinator);
    scenario.runFor(20 * MILLISECOND);

    var check = startCommit(client, Transaction.builder().expectCursor(sender, EPOCH, 2));
    assertThat(loggedSecond).isNotDone();
    scenario.network.heal();
    assertFailsOnEpoch(check, 1);
    assertThat(cluster.waitFor(loggedFirst).getTimestamp())
        .isGreaterThan(cluster.waitFor(loggedSecond).getTimestamp());
  }

  @Test
  void claimCommitsAgainstAPipelineThatAlwaysHasAnUndecidedCheck() {
    List<CompletableFuture<CommitResult>> replies = new ArrayList<>();
    Runnable replier =
        () -> {
          replies.add(client.commit(createReply().expectCursor(sender, EPOCH, 0).build()));
          scenario.runFor(MILLISECOND / 20);
        };
    IntStream.range(0, 200).forEach(_ -> replier.run());
    var claim = otherClient.commit(setEpoch(1).build());
    while (!claim.isDone() && replies.size() < 2000) {
      replier.run();
    }

    assertThat(claim).isCompleted();
    assertFailsOnEpoch(replies.getLast(), 1);
  }

  @Test
  void checksResumeAfterAConflictingSetIsAbandoned() {
    scenario.holdMessages(participant, coordinator);
    var _ = startCommit(client, createReply().expectCursor(sender, EPOCH, 0));
    var _ = startCommit(otherClient, setEpoch(1));
    otherClient.abort();
    scenario.runFor(20 * MILLISECOND);
    scenario.network.heal();

    var check = startCommit(client, createReply().expectCursor(sender, EPOCH, 0));
    assertThat(check).isNotDone();
    scenario.runFor(SECOND);
    assertThat(check).isCompleted();
  }

  @Test
  void conflictOnOneCursorDoesNotHideTheFailureOfAnother() {
    scenario.commit(otherClient, setEpoch(2));
    scenario.holdMessages(participant, coordinator);
    // "count" sorts before "epoch", so it is checked first.
    var undecided = startCommit(otherClient, createReply().setCursor(sender, "count", 1));

    assertFailsOnEpoch(
        startCommit(
            client,
            Transaction.builder().expectCursor(sender, "count", 0).expectCursor(sender, EPOCH, 1)),
        2);
    assertThat(undecided).isNotDone();
  }
}
