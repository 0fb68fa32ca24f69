package io.tandemlog.simulator.client;

import static io.tandemlog.simulator.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tandemlog.client.CommitResult;
import io.tandemlog.client.TandemClient;
import io.tandemlog.client.TandemException;
import io.tandemlog.client.Transaction;
import io.tandemlog.client.TransactionSeries;
import io.tandemlog.protocol.CommitStatus;
import io.tandemlog.protocol.ErrorCode;
import io.tandemlog.protocol.ErrorDetail;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A sender whose transaction the client drops. Transmissions are "data:sequence<previous". */
@SuppressWarnings("FutureReturnValueIgnored")
class StoppedSenderTest extends ScriptedClientFixture {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private final TandemClient client = connect(createBuilder());
  private final Transaction first = createAppend("s", "a").build();
  private final Transaction second = createAppend("s", "b").build();
  private final Transaction third = createAppend("s", "c").build();

  /** Lets {@code first} time out unsent, while {@code second} has a long timeout. */
  private void dropFirstAndSecond() {
    setCommitWindow(0);
    client.commit(first, SHORT_TIMEOUT).cancel(false);
    assertThat(awaitError(client.commit(second)))
        .hasMessageContaining("an earlier transaction of its sender was dropped");
    setCommitWindow(1 << 20);
  }

  private void assertStopped(CompletableFuture<CommitResult> call) {
    assertThat(awaitError(call))
        .returns(ErrorCode.ABORTED, TandemException::getCode)
        .returns("s", TandemException::getStream)
        .returns(true, TandemException::isOutcomeKnown)
        .hasMessageContaining("discardFailed");
  }

  @Test
  void acceptsOnlyTheDroppedTransactionsInTheirOrder() {
    dropFirstAndSecond();
    assertThat(client.commit(third)).as("the first refusal").isCompletedExceptionally();
    assertStopped(client.commit(second));
    client.commit(first);
    assertStopped(client.commit(third));

    client.commit(second);
    client.commit(third);
    expectCommits("a:1<0", "b:2<1", "c:3<2");
  }

  @Test
  void keyedSuccessorIsDroppedWithATimeoutOfUnknownOutcome() {
    Transaction keyed = createAppend("s", "b").idempotencyKey("key").build();
    setCommitWindow(0);
    client.commit(first, SHORT_TIMEOUT);
    assertThat(awaitError(client.commit(keyed)))
        .returns(ErrorCode.TIMEOUT, TandemException::getCode)
        .returns(false, TandemException::isOutcomeKnown);
    assertThat(keyed.isPending()).isFalse();
    setCommitWindow(1 << 20);
    expectCommits();

    client.commit(first);
    assertStopped(client.commit(third));
    client.commit(keyed);
    expectCommits("a:1<0", "b:2<1");
  }

  @Test
  void discardResumesTheSender() {
    dropFirstAndSecond();
    client.discardFailed("s");
    client.commit(third);
    client.commit(second);
    expectCommits("c:1<0", "b:2<1");
  }

  @Test
  void discardDoesNotOvertakeEarlierCalls() {
    dropFirstAndSecond();
    var outOfOrder = client.commit(second);
    client.commit(first);
    client.discardFailed("s");
    client.commit(third);
    expectCommits("a:1<0", "c:2<1");
    assertStopped(outOfOrder);
  }

  @Test
  void callAfterADiscardStopsTheSenderIfItJoinsARefusedOne() {
    dropFirstAndSecond();
    client.commit(second);
    client.discardFailed("s");
    var joined = client.commit(second);
    var later = client.commit(third);
    assertStopped(joined);
    assertStopped(later);

    client.commit(second);
    client.commit(third);
    expectCommits("b:1<0", "c:2<1");
  }

  @Test
  void stopsTheSendersSeriesButNoUnorderedTransactionOrOtherSender() {
    dropFirstAndSecond();
    assertStopped(
        client.commit(new TransactionSeries("s").createBuilder().append("s", "x").build()));
    client.commit(createAppend("s", "y").ordered(false).build());
    client.commit(createAppend("other", "z").build());
    expectCommits("y:1<0", "z:2<0");
  }

  @Test
  void droppedTransactionOfASeriesDoesNotStopItsSender() {
    setCommitWindow(0);
    client.commit(
        new TransactionSeries("s").createBuilder().append("s", "x").build(), SHORT_TIMEOUT);
    client.commit(first);
    scheduler.runFor(SECOND);
    client.commit(second);
    setCommitWindow(1 << 20);
    expectCommits("a:1<0", "b:2<1");
  }

  @Test
  void callbackThatRetriesARefusalDoesNotRecurse() {
    dropFirstAndSecond();
    client.commit(third);
    var retry = client.commit(third);
    assertThat(retry).isNotDone();
    assertStopped(retry);
  }

  @Test
  void abortedTransactionIsNotDroppedWhileItsSuccessorIsInFlight() {
    var timedOut = client.commit(first, SHORT_TIMEOUT);
    client.commit(second);
    List<ReceivedCommit> sent = expectCommits("a:1<0", "b:2<1");
    sent.get(0).answerRefused(0);
    assertThat(awaitError(timedOut).isOutcomeKnown()).isFalse();

    sent.get(1).answer(CommitStatus.RESEND);
    expectCommits("b:2<1").getFirst().answerAborted(ErrorCode.ABORTED);
    expectCommits("a:3<0");
  }

  @Test
  void keyedTransactionThatExpiresAfterItsTimeoutStopsItsSender() {
    Transaction keyed = createAppend("s", "k").idempotencyKey("key").build();
    awaitError(client.commit(keyed, SHORT_TIMEOUT));
    var successor = client.commit(second);
    List<ReceivedCommit> sent = expectCommits("k:1<0", "b:2<1");
    ErrorDetail expiry = ErrorDetail.of(ErrorCode.EXPIRED, "too old");
    sent.get(0).answer(CommitStatus.REFUSED, expiry::write);
    sent.get(1).answerAborted(ErrorCode.ABORTED);
    expectCommits("k:3<0").getFirst().answer(CommitStatus.REFUSED, expiry::write);

    assertThat(awaitError(successor).getCode()).isEqualTo(ErrorCode.ABORTED);
    assertStopped(client.commit(third));
    client.commit(keyed);
    client.commit(second);
    expectCommits("k:4<0", "b:5<4");
  }

  @Test
  void retryFirstReportsAFinalFailureThatFollowedTheTimeout() {
    awaitError(client.commit(first, SHORT_TIMEOUT));
    expectCommits("a:1<0").getFirst().answerAborted(ErrorCode.CONDITION_FAILED);
    runUntilQuiet();

    assertThat(awaitError(client.commit(first)).getCode()).isEqualTo(ErrorCode.CONDITION_FAILED);
    client.commit(first);
    expectCommits("a:2<0");
  }
}
